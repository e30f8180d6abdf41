# A model with list prices of 0 is never adopted (open)

**Found by** an independent tester (a model), on real processes.

**How it shows.** The operator adds the best model at 0/0. Nodes explore it and get grades with the true cost of 0. Each upload skips them as `unknown_cost`, so the model never gets evidence.

**Cause.** Gateways write a cost of 0 when they do not know it, so the reader takes 0 for unknown unless `[default_costs]` names the model. It does not know the pool's prices.

**Not fixed yet.** Passing the prices to the reader would make such rows the default. They then [lower the model's cost](bug-free-model-stays-free.md) once it has a price, which today only firms with `[default_costs]` can cause. The two need one fix, in which the ledger leaves out the cells of a free period when it ends. That was not built.

**What users can do.** Give the model a cost of 0 in `[default_costs]`, or list it at a small price.

**Test.** `test_model_with_list_prices_of_0_needs_no_default_cost` in `tests/unit/logs/test_misreads.py`, a strict `xfail`.
