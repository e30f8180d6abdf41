# Logged costs that followed a price change retired cells

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** The operator backdated a price, and the firm recomputed its costs: 365 of 400 evaluations stayed. After a
test set was run again at a new input price and replaced the old results, 79 stayed. Release 0.3.0 kept all.

**Cause.** The new factor and the edit cancel, but each was judged alone.

**Fix.** An edited evaluation whose divided cost is within 2% of the frozen one only has its logged cost updated. A row's factor is
limited to twice or half that of a typical request, and beyond that limit the two changes do not cancel. So the ledger also keeps each
row's cost divided by the unlimited factor, only for this comparison. The cell's sum stays the same, so nothing new is transmitted.

**First attempt.** It allowed 0.1% and knew only the limited factor. In 12 seeded histories with 19,200 rows, where one input price
fell to a tenth, the last uploads lacked 5,142 rows. The unlimited factor alone made that 5,001, because half the logs had costs with
4 decimals. With 2% it is 2,822, about as many as wait for a floor anyway (0.3.0: 3,056). If the costs follow a round after the price,
it went from 5,341 to 3,187 (0.3.0: 5,707).

**Cost.** 4 bytes per row.

**Test.** `test_logged_costs_that_follow_a_backdated_price_keep_every_cell` in `tests/unit/client/test_reweighted_sums.py`, and
`test_costs_that_are_recomputed_at_a_new_input_price_keep_their_cell` in `test_crafted_prices.py`.
