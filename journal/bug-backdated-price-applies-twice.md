# A backdated price applied twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A provider cut a price to a fifth, and a round learned that from the logs. The operator then entered the price with `--since`. The table multiplied the learned cost by a fifth again, so `max_cost` admitted a model above it until the next round.

**Cause.** Clients restate costs at the registered price with the history that they know. A table built before the operator's entry holds an unknown share of rows at the new price, but was treated as wholly at the old one. A round that is unfinished at the entry has the same uploads.

**Fix.** Publishing compares the price history that the uploads could know with the present one. If they differ before the round's seal, the model's cost level comes from the last table sealed before the change, moved as the other models have moved, or else from its list prices. The correction is limited to what the change can explain. Clients restate their rows in the next round.

**Cost.** Nodes download that table whole, not as a delta. Without list prices and without an earlier table, nothing shows the share: logs wholly at an old price of 1 and logs wholly at a new price of 1 give the same uploads. The table assumes the first until the next round.

**Review.** A second tester (a model) showed that the first fix also took an ordinary change in an open round for a backdated one, and so undid it for a new model with long answers. For a round's own table, only a change dated before the opening counts now. The estimate from list prices can still be wrong for such a model, by at most the change's factor, until the next round.

A third tester (a model) showed that this estimate cancelled a threefold increase for a model with long answers, so that `max_cost=0.05` admitted a request of 0.12 USD. It may now only raise a cost (`test_backdated_increase_without_an_earlier_table_applies_to_a_model_with_long_answers`). **Open:** without an earlier table, the cost can be wrong by the change's factor until the next round. The table holds no times of rows, so it cannot tell long answers from a higher price. That case of the test below is a strict `xfail`.

**Also open,** found by a fourth tester (a model): a change that is backdated into the open round applies twice to the rows that were uploaded in between, until the next round. Telling it from an ordinary change needs the time of its entry, which the price history lacks (`test_price_that_is_backdated_into_the_open_round_applies_once`).

**Test.** `test_backdated_price_applies_once`, in `tests/unit/coordinator/test_published_costs.py`.
