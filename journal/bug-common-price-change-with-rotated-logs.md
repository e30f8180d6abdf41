# With rotated logs, backdated prices of all models still applied twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every price doubled, a round learned that from logs with only the latest rows, and the operator entered each price with `--since`. Expected costs were twice the true ones.

**Cause.** Without earlier periods, the round detects no cost change. Each other model then passed for an unchanged reference, although it had a backdated price too.

**Fix.** A model with a backdated price is never an exact reference. If only such models are left, their factors bound the drift of the requests, as they do after detected changes.

**Cost.** None was measured.

**Test.** `test_backdated_prices_of_all_models_apply_once` in `tests/unit/coordinator/test_common_price_change.py`.
