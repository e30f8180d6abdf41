# Logged costs that followed a price change retired cells (partly open)

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** The operator backdated a price, and the firm recomputed its costs: 365 of 400 evaluations stayed. After a
test set was run again at a new input price and replaced the old results, 79 stayed. Release 0.3.0 kept all.

**Cause.** The new factor and the edit cancel, but each was judged alone.

**Fix.** An evaluation whose divided cost is unchanged only has its logged cost updated. The first case now keeps 400,
and the second 395.

**Still open.** A row's factor is limited to twice or half that of a typical request, so that it cannot dominate a sum.
For a row beyond that limit the two changes do not cancel, and a cell that consists mostly of such rows is left out. No
fix was tried, for lack of time.

**Test.** `test_logged_costs_that_follow_a_backdated_price_keep_every_cell` in
`tests/unit/client/test_reweighted_sums.py`, and `test_costs_that_are_recomputed_at_a_new_input_price_keep_their_cell`
in `test_crafted_prices.py`, of which one case is expected to fail.
