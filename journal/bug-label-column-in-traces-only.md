# A Langfuse export was refused if only its traces had the client column

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `columns.client = "user_id"`, the read stopped because the observations had no such column.

**Cause.** Every entry of `[columns]` was required of the observations.

**Fix.** A label column that is one of the preset's own, such as `user_id`, is optional there. Any other name is still required, so a misspelling is refused.

**Cost.** None.

**Test.** `test_langfuse_client_column_may_be_in_the_traces_only` in `tests/unit/logs/test_labels.py`.
