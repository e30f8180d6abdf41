# Rounded dollar sums all moved the same way

**Found by** an independent tester.

**How it showed.** With prompts of one length, a model's uploaded mean cost was up to 28% off.

**Cause.** Cells that overlap another model's are rounded to steps of four rows. On one fixed grid, similar sums round in one direction.

**Fix.** Each cell's grid is shifted by a hash of its members' signatures, and the result is divided by the mean factor. The step, and so what a sum reveals, is unchanged.

**Cost.** Cells that 0.4.0 froze keep their rounding.

**Test.** `test_rounded_dollar_sums_of_overlapping_cells_have_the_mean_of_the_log`.
