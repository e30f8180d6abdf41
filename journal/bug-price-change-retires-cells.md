# A price change retired uploaded evidence

**Found by** an independent tester (a model). The failure at a factor near 0 came from a review of the code (by a model).

**Symptom.** The operator entered a new input price with `--since`, and 201 of a model's 800 evaluations left every later upload. A
client of 0.2.1 that was upgraded after such a change lost 570 of 800. With a factor near 0, one model's costs passed the format's
limit and the whole upload failed.

**Cause.** The client compared costs after dividing them by their price factors, so a new factor looked like an edit of the log. The
factors differ with each row's token counts, and such an edit is refused if it could isolate a row. Release 0.2.1 used other factors.

**Fix.** The ledger keeps the logged cost from which each frozen cost was computed, so the two causes are handled apart:

- Changed factors scale a cell by one rounded ratio, at first their median and [now their geometric mean](bug-backdated-price-shows-token-ratio.md). That adds no equation on its costs. The cell is left out only if the
  ratio would misstate a member by more than a factor of 1.5.
- An edit is a change of the logged cost, and keeps the row's factor. So prices can no longer probe the tolerance for small costs.

A cell whose mean cost passes the limit is left out alone. Scaling by the ratio of the two sums was rejected, because that is the
equation which isolates a row.

**Repair.** In a stored ledger, a difference after a price change is attributed to the price, so cells that were retired this way
return.

**Cost.** The median ratio is approximate: one cell of 5 with widely varying token counts was 4.2% too high. When both prices halve,
cells that span the change still leave, 55 of 800 evaluations in the tester's case.

**Test.** `test_backdated_change_of_one_list_price_keeps_the_cell` and the test after it in `tests/unit/client/test_crafted_prices.py`,
and `test_backdated_factor_that_makes_costs_invalid_does_not_fail_the_upload` in `test_reweighted_sums.py`.
