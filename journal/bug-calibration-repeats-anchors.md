# A resumed calibration paid for graded anchors again

**Found by** an independent tester (a model), on real processes.

**How it showed.** After some anchors had failed, the next run repeated 18 of 82 graded ones.

**Cause.** The number of successes served as the index of the next anchor.

**Fix.** Version 2 of `calibration.json` keeps 16 bits of a hash of each graded anchor. Anchors of version 1 are still skipped by their count.

**Cost.** 0.3.0 cannot read the new file.

**Test.** `test_resumed_run_repeats_only_the_anchor_that_failed` in `tests/integration/gateway/test_calibration.py`.
