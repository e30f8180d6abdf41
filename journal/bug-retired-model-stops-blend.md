# Retiring a model in `--prices` stopped the firm's blend

**Found by** a review of the code (by a model).

**How it showed.** After the operator retired a model, every blend refresh of a firm that had an own price for it failed, and its nodes kept the old blend.

**Cause.** A name outside the pool is refused, to catch misspellings.

**Fix.** The refresh skips the names that the firm's ledger knows from an earlier pool. Other names are still refused.

**Cost.** None.

**Test.** `test_blend_is_refreshed_after_a_model_with_an_own_price_is_retired`, in `tests/integration/test_client_operation.py`.
