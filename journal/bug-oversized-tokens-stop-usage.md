# One request stopped usage recording for good

**Found by** an independent tester (a model).

**How it showed.** A request stated 2^63 input tokens and timed out. Every later batch failed with its record, also after a restart.

**Cause.** Nothing bounded a record, and every error counted as an outage.

**Fix.** The writer bounds counts, amounts and names before the log has them, and old logs are bounded when read. The store raises `RejectedValueError` for a value that
it cannot hold. The batch is then halved until one record is left, which is stored with its cost, but without its counts and if need be its labels. Setting it aside in a
file would have lost its cost from the budget, and its labels from erasures.

The generated test also found that sums of large finite amounts became NULL in PostgreSQL.

**Cost.** 0.35 microseconds for each record, and a call has two or three.

**Test.** `test_every_accepted_record_is_stored_with_its_cost` and the next two tests in `tests/unit/integrations/test_usage_recovery.py`.
