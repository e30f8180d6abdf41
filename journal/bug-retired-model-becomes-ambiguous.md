# Retiring a model made `blend` and `evaluate` refuse a log

**Found by** an independent tester (a model), on real processes.

**How it showed.** With the alias `"gpt-4o*" = "gpt-4o"`, the operator retired `gpt-4o-mini`. Uploads went on, but every new blend failed with "the model is ambiguous".

**Cause.** An upload resolves names against all models of the ledger. The other readers knew only the table's, so the retired name fell to the wildcard.

**Fix.** Every log that is opened with a state directory knows the ledger's models, and skips the rows of those outside the pool.

**Cost.** None. Without a state directory the name is still refused, with the alias to add.

**Test.** `test_retired_model_does_not_fall_to_the_alias_of_another` in `tests/unit/logs/test_erasure.py`.
