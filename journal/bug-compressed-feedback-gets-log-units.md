# Compressed feedback got the main log's units

**Found by** an independent tester.

**How it showed.** After `gzip` of a node's feedback file, `score_range = [0, 10]` divided its scores by 10.

**Cause.** A feedback file was recognized only by a name that ends in `.jsonl`.

**Fix.** The name may end in `.gz`, `.zst` or `.bz2`, and the first row is read through the same decompression as the log.

**Cost.** None measured.

**Test.** `test_compressed_feedback_keeps_the_standard_units`.
