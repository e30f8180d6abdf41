# A restored store loses later usage and grades (open)

**Found by** a review.

**How it showed.** After a restore, the report lacked the calls since the backup without a gap, and budgets could spend that amount again.

**Cause.** A writer drops a record from its log once the store has confirmed it, and grades are only in the store.

**Fix.** Only the silence is fixed. After a failed or late heartbeat, a writer compares the store's sequence with the one that the store had confirmed, and records a gap
if that has fallen. A writer that has ended since the backup is open in the restored store, and so a gap too.

Sending the records again was not built. Each node would have to keep all usage for as long as a backup can be old, 26 million records a day at 300 requests a second, and every
erasure would have to rewrite it. A node that was replaced meanwhile would still lose its part. PostgreSQL's WAL archive keeps the same data once.

**Cost.** One read after an outage.

**Test.** `test_usage_that_a_restored_store_has_lost_is_a_gap_or_sent_again`: the gap passes, and the resending is expected to fail.
