# `client evaluate --budget` cancelled entered prices

**Found by** an independent tester (a model).

**How it showed.** After a model's price had tripled, a log without timestamps got a `cost_weight` that spent 2.3 times the budget. With `--prices`, one spent 170% of it, and a reachable budget was refused.

**Cause.** The recommendation scaled all predicted costs by the ratio of the logged costs to the table's. That included rows at an earlier price, and of models with own prices, so the ratio undid
the new price. Rows from before a detected change in cost or quality did the same.

**Fix.** Rows from before a detected change no longer count. With own prices, a cost that equals the row's tokens at a list price is converted. An undated row counts at the one of its model's prices, or a mix of them, that best agrees with the
other rows. Leaving undated rows out was rejected: once every model has had a new price, a firm with longer requests would get no correction at all.

**Failed attempt.** The first version dropped all rows of models with own prices. A second tester (a model) showed that nothing then measured the firm's answer lengths, and a firm with long answers spent 2.5 times its budget.
The second computed every such cost from the token counts, and a third tester showed that it lost reasoning tokens. That tester also found that a cut of the list price was applied to costs at own prices,
as in 0.3.2. `tests/unit/evaluation/test_own_prices.py` has those cases.

**Cost.** If no row is dated and every logged model has had a new price, old rows of an ordinary firm and new rows of a firm with another level of costs are the same log.
After a price cut the logged costs then count, so the weight can be higher than needed.

**Tests.** `test_undated_rows_do_not_cancel_a_price_change`, `test_logged_costs_do_not_cancel_own_prices` and `test_earlier_rows_do_not_cancel_a_detected_change`.
