# Batches wrote audit records faster than the store took them

**Found by** an independent tester (a model).

**How it showed.** After 25 s of batches at full speed, a lost disk took 15 s of records instead of at most 5.

**Cause.** Nothing slowed the writers, and PostgreSQL spent half of its time on trying to compress the vectors.

**Fix.** See [the design](audit-backpressure.md). The same load now loses 0.9 s.

**Cost.** With a shared store, one worker's batches ran at 166,000 decisions a second on a loaded machine.

**Test.** `test_batches_wait_for_a_store_that_takes_their_records_slowly`.
