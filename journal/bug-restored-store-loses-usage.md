# A restored store lost later usage and grades

**Found by** a review.

**How it showed.** After a restore, the report lacked the calls since the backup without a gap, and budgets could spend that amount again.

**Cause.** A writer dropped a record from its log once the store had confirmed it, and grades were only in the store.

**Fix.** After a failed or late heartbeat, a writer compares the store's sequence with the one that the store had confirmed, and records a gap if that has fallen.
That ended only the silence. Nodes now also keep what the store has confirmed, and [send it again](resending-after-a-restore.md), which ends the gap.

That had been rejected for the cost of rewriting the copy at each erasure. The guess was wrong: a full log takes under 2 s.

**Cost.** About 1 µs for each call, and up to 2 GiB on each node.

**Tests.** `test_restores_at_any_time_lose_no_record_and_count_none_twice`, `test_usage_that_a_restored_store_has_lost_is_a_gap_until_it_is_sent_again`, and
`test_restored_store_gets_back_its_usage_and_grades_but_no_erased_one` on real gateways.

**Later.** [Conversations, calibration rows, a join and a killed worker](bug-restored-store-loses-later-rows.md) needed more.
