# A late price undid another model's cut

**Found by** an independent tester (a model), on real processes.

**How it showed.** A round was sealed under a slow clock, so the nodes' clocks dated it, with 5 minutes of tolerance added. An undated cut to a quarter within those minutes applied. Another
model's price with `--since` and `--confirm` then returned the first model to its old cost. A seal under a fast clock had the same effect, for as long as that clock was ahead.

**Cause.** The seal counted as no later than the present. At the second command, the cut lay between the two, and was taken for a late price.

**Fix.** The seal is also no later than any undated price that the change log has after the round's build.

**Cost.** One read of those changes for each table that no round has built.

**Test.** `test_late_price_of_another_model_keeps_a_cut_that_followed_a_seal_with_a_fast_clock`.
