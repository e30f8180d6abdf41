# An unused binary column made a Parquet log "damaged"

**Found by** an independent tester (a model), with the real client. The fault was never released.

**How it showed.** A log named its client in `[columns]`, and also had a `client_id` of 16-byte UUIDs. `client check` called the file truncated or damaged.

**Cause.** Another fix began to read every column that may name a client, also without exclusions, and Arrow refuses to cast bytes that are not UTF-8.

**Fix.** Such a column is decoded with replacement characters. Skipping it was rejected, because some writers store text as bytes. Other columns cost no more.

**Test.** `test_binary_column_that_may_name_a_client_does_not_stop_the_read` in `tests/unit/logs/test_withheld_text.py`.
