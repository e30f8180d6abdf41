# A join paired the scores' own `id` with the log's `query_id`

**Found by** an independent tester (a model), with the real client.

**How it showed.** `scores.csv` was a table export with `id` and `query_id`. Models whose true means were 0.1 and 0.9 got 0.51 and 0.49, and `client check` was ready.

**Cause.** Each file took the first ID column that it had, and fell back to the next one row by row.

**Fix.** The joined file prefers `request_id` and `query_id` to `id`, and the log uses the column of the same name. Different names are paired only if each file has
exactly one ID column. Otherwise the read asks for `key` and `log_key`. The embeddings join shares the rule.

**Cost.** A config that relied on a guess among several columns needs those two settings.

**Tests.** `test_join_uses_the_id_column_that_both_files_have` and `test_join_refuses_to_guess_among_id_columns` in `tests/unit/logs/test_misreads.py`.
