# With rotated logs, backdated prices of all models still applied twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every price doubled, a round learned that from logs with only the latest rows, and the operator entered each price with `--since`. Expected costs were twice the true ones.

**Cause.** Without earlier periods, the round detects no cost change. Each other model then passed for an unchanged reference, although it had a backdated price too.

**Fix.** A model with a backdated price is never an exact reference. If only such models are left, their factors bound the drift of the requests, as they do after detected changes.

**Cost.** Another tester (a model) showed the opposite case: if the requests grew, and all prices changed after the last logged row, the growth is taken for the price. Without token
counts, both give the same tables. The fix stays, because that case needs two coincidences.

**Later.** With token counts that case is [now fixed](bug-backdated-prices-depend-on-order.md), as is a change of only some models.

**Test.** `test_backdated_prices_of_all_models_apply_once` in `tests/unit/coordinator/test_common_price_change.py`.
