# A model with list prices of 0 was never adopted

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator added the best model at 0/0. Nodes explored it and got grades with the true cost of 0. Each upload skipped them as `unknown_cost`, so the model never got evidence.

**Cause.** Gateways write a cost of 0 when they do not know it, so the reader took 0 for unknown unless `[default_costs]` named the model. It did not know the pool's prices.

**Fix.** The reader gets the pool. A cost of 0, or an empty one, is 0 if both list prices were 0 at the row's time. The price history is part of each file's
fingerprint, so unchanged files are read again. This had to wait until such rows no longer [lowered a later price](bug-free-model-stays-free.md). The blend
already ignored costs of 0, and `client evaluate` leaves the rows out once the model has a price.

**Cost.** Free rows are skipped again if they have no timestamp and the model gets a price, or if the model is retired. Which rows of unknown cost count now depends
on the times of price changes, which the operator sets; they still leave only in whole cells and groups.

**Tests.** In `tests/unit/logs/test_misreads.py`: `test_model_with_list_prices_of_0_needs_no_default_cost`,
`test_unchanged_log_is_read_again_when_its_model_gets_list_prices_of_0` and `test_cost_of_0_is_known_only_within_a_free_period`.
