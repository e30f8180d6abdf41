# A model with list prices of 0 was never adopted

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator added the best model at 0/0. Nodes explored it and got grades with the true cost of 0. Each upload skipped them as `unknown_cost`, so the model never got evidence.

**Cause.** Gateways write a cost of 0 when they do not know it, so the reader took 0 for unknown unless `[default_costs]` named the model. It did not know the pool's prices.

**Fix.** The reader gets the pool. A cost of 0, or an empty one, is 0 if the model has ever had list prices of 0. The names of those models are part of each file's
fingerprint, so unchanged files are read again. This had to wait until such rows no longer [lowered a later price](bug-free-model-stays-free.md). The blend
already ignored costs of 0, and `client evaluate` leaves the rows out once the model has a price.

The first version accepted only rows dated within a free period of a model in the pool. An independent tester (a model) retired the model: its rows seemed deleted, their groups
retired, and the other models' evaluations fell from 498 to 41. The rule now ignores times, and the ledger remembers the names.

**Cost.** A cost that is really unknown also counts as 0 for such a model. Its cell is then uploaded at the mean cost of the other cells.

**Tests.** In `tests/unit/logs/test_misreads.py`: `test_model_with_list_prices_of_0_needs_no_default_cost`,
`test_unchanged_log_is_read_again_when_its_model_gets_list_prices_of_0` and `test_end_of_a_free_period_keeps_the_other_evidence`.
