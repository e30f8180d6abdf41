# A power loss emptied the kernel cache, and the node never started again

**Found by** an independent tester (a model), with a copy of a mounted ext4 image as the power loss.

**How it showed.** After a power loss within about 30 s of a first start, all 30 cache files were empty. Every later start printed `Aborted.` and exited 1.

**Cause.** Numba renames its cache files without syncing them. Reading an empty one raises `EOFError`, and only `OSError` counted as a miss.

**Fix.** A file that does not unpickle is a miss too, and its index is emptied, because saving reads the index again. Syncing the files was rejected: it repairs no cache that is already damaged.

**Cost.** One more compilation after such a power loss.

**Test.** `test_cache_file_that_a_power_loss_cut_short_is_replaced`.
