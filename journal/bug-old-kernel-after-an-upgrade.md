# An interrupted cache write could run the previous release's kernel

**Found by** an independent tester (a model), from reading. A developer reproduced it with a small kernel and the files that such a write leaves.

**How it showed.** After a change of its source, the kernel still returned the old result, on every later start.

**Cause.** Numba saves its index first and then the machine code, under the same name as before if the function is still on its line. A kill or a full disk between the two
leaves a current index that points to old code. The name had a hash of the imported modules, but not of the kernel's own.

**Fix.** The name covers the kernel's own source too.

**Cost.** An upgrade leaves the old cache files of changed modules behind.

**Test.** `test_interrupted_cache_write_after_an_upgrade_does_not_load_the_old_kernel`.
