# Erased evidence stayed in later tables

**Found by** a review of the docs (by a model), and reproduced on a real cluster. **Fixed for erased topics; one case stays open.** Clients now [state their erasures](bug-erasures-were-inferred.md), and the comparison below remains only for earlier clients.

**How it showed.** Three firms erased a client whose questions made up one topic, and the next table still had the topic's region.

**Cause.** The builder took any region that had lost half of its evidence for one of absent firms, and carried it for 3 rounds. A sequential table kept every
region for good.

**Fix.**

- If no firm of the round is absent, nothing is carried over.
- Otherwise the coordinator compares each upload with that firm's upload behind the previous table. A firm has erased rows if its ledger has skipped a sequence
  number and one model's count up to some period has decreased. No region in which such a firm has fewer samples is carried, even if it lost only one cell.
- A sequential table drops such a region at once if no centroid is left in it, and any other region after 3 rounds without a centroid. The second rule also
  reaches a topic that had left the uploads before its erasure.

Neither sign suffices alone. A failed upload skips a number too, and centroids move between regions as a log grows. A log that drops old rows has lower counts in
every round. Acting on either would end the protection of absent firms.

**Not built.** Building from the absent firms' last uploads would count an upload in a second round, outside that round's manifest. Discarding the previous table
after each erasure would end the protection of absent firms, because among 400 firms one may erase in every round.

**Still open.**

- In a sequential region that other queries still support, erased scores stay in the estimate and fade. A Kalman update cannot give back one firm's part. The only
  other estimate is a new fit to routed rows alone, whose regret was 2.4 to 3.4 times as high ([expiring logs](expiring-logs.md)).

**Cost.** A build with absent firms, or a sequential one, reads the previous round's uploads too, 32 at a time. After `reset-ledger`, a firm's regions are not carried.
With logs of 2 rounds and `--expired-rounds 0` (seed 1, 60 firms, no blend), the mean regret of rounds 6 to 10 went from 14.0 to 14.1 thousandths in `default`, and
from 22.3 to 23.4 in `rare-topics`. Tables of rounds without an erasure are otherwise unchanged.

**Tests.** `test_erased_topic_leaves_the_next_table` (real processes), `test_erased_topic_leaves_a_sequential_table`,
`test_topic_without_centroids_expires_from_a_sequential_table`, and those on erasure in `tests/unit/policy/test_carry_over.py`. Expected to fail:
`test_erased_scores_leave_a_sequential_region_that_other_firms_share`.
