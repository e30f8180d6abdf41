# After a change of the embedder, calibration reported unusable grades as done

**Found by** an independent tester (a model), on real processes.

**How it showed.** `client calibrate` exited 0 with nothing graded and nothing remaining, while an upload could use none of its 600 rows.

**Cause.** A job counted as finished whatever the embedding space of its row.

**Fix.** The sample leaves out the queries that have a row of another space, and takes others. If none is left, the error says so. Grading the same queries again was rejected: the ledger withholds a query
that was released in the old space and absent at the change, so the money would buy nothing.

**Cost.** A firm needs further queries, and pays for their grades.

**Test.** `test_queries_that_were_graded_under_another_embedder_are_replaced` in `tests/integration/gateway/test_calibration.py`.
