# One damaged blend made every erasure fail

**Found by** a fault campaign, in which a power loss cut a node's stored copy of a blend.

**How it showed.** `client erase --data-directory` exited 1 with "blend of 20480 bytes is truncated or damaged", named no file, and erased nothing from the node.

**Cause.** The erasure opened each stored blend to see whether it held a matching row.

**Fix.** A damaged copy may hold any row, so it is deleted, as is a damaged `firm.blend`. Skipping the file was rejected, because its
intact part still holds embeddings. A damaged `--blend` of another name is still refused, since a mistyped path must not delete a file.

The first version emptied the copy like a matching one. An independent tester (a model) showed that this passed for a match of a misspelled label, and that the
node never stored its intact blend again, so no later decision replayed.

**Cost.** Each blend is decoded once more.

**Test.** `test_erasure_discards_the_damaged_blends_of_a_data_directory` in `tests/unit/router/test_erasure.py`.
