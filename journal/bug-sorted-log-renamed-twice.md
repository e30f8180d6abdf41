# A renamed and regraded log was released again if it was sorted by cost

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** 4,000 rows were credited to another model, and 8% were regraded. All kept their costs, and all were cut
into new cells.

**Cause.** The chance that costs agree was estimated from the neighboring row, which in a sorted log has about the same
cost.

**Fix.** It is estimated from a random other row, with a fixed seed.

**Test.** `test_renamed_and_regraded_log_that_is_sorted_by_cost_is_not_cut_again` in
`tests/unit/client/test_renamed_models.py`.
