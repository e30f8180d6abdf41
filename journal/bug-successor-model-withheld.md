# A successor model at the same price was taken for a rename

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** A test set with long prompts was run on a new model, and the old results were deleted. None of the 400 new
evaluations was released. With binary scores and one cost, 0.3.0 withheld just the rows that agreed, which biased the
rest.

**Cause.** The [new rule for renames](bug-renamed-rows-released-twice.md) took costs within 2% for equal, however often
that happens by chance.

**Fix.** Costs must agree to 0.1%, and far more often than those of neighboring rows. Single rows are withheld only if
scores seldom agree by chance; otherwise all rows are, or none. The price is that rows with one flat cost are released
again if they are renamed and regraded at once.

**Test.** `test_successor_with_about_the_same_costs_is_released` in `tests/unit/client/test_renamed_models.py`.
