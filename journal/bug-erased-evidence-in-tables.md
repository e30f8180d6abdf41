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

**Attempt.** We replaced each sequential region that held an erased centroid with the new fit's. One random firm of 24 erased from 10 centroids in each round, which
replaced about 8 of 106 regions (`benchmarks.year --size tiny --seeds 311 312 313 --rounds 14 --events expiry --expired-rounds 0`). The mean regret of rounds 7 to 14 rose
from 18.5, 15.1 and 15.1 to 22.6, 19.3 and 23.5, for all firms, and 400 firms erase more often. The scores also stayed in the slopes that regions share and in the
cooperative-wide estimate. We did not keep it.

**Second attempt.** After a stated erasure, we restarted only the estimates of the models that had a sum in a withdrawn centroid, in its region and in the cooperative-wide row. In the same
experiment, regret rose by 1%, 1% and 10%. But an erasure of unrouted rows [ruined the table](bug-erasure-restarts-sequential-estimates.md), so we reverted it. Restarting after a ledger
reset or an inferred erasure too raised the regret of a test in which every firm resets to 0.022, against a limit of 0.015.

**Third attempt.** `benchmarks/alternatives/prior_without_a_firm.py` fits the prior again to the uploads of the last full fit, without those of each firm that has since erased a row. That removes the scores by construction.
Mean regret x 1,000 over three rounds was 2.6 with all 12 firms, and 1.5, 8.4, 13.3 and 31.9 without 1, 6, 11 and 12 of them. It was not built: the coordinator would have to keep those uploads, with the erased sums, for as long as the table is sequential,
and once every firm has erased a row it is as poor as `table refit`.

**Why only discarding removes them.** Let a region's mean be 0.5 from two firms with equal counts, whose sums have expired. In one history they scored 0.3 and 0.7, and in
another 0.7 and 0.3. After the first firm's erasure, the coordinator has the same table and the same uploads in both, and needs 0.7 in one and 0.3 in the other. Either
firm could tell them apart only by sending a sum that it has withdrawn. So the estimate must stay or go whole, and `firm remove` does the latter.

**Cost.** A build with absent firms, or a sequential one, reads the previous round's uploads too, 32 at a time. After `reset-ledger`, a firm's regions are not carried.
With logs of 2 rounds and `--expired-rounds 0` (seed 1, 60 firms, no blend), the mean regret of rounds 6 to 10 went from 14.0 to 14.1 thousandths in `default`, and
from 22.3 to 23.4 in `rare-topics`. Tables of rounds without an erasure are otherwise unchanged.

**Tests.** `test_erased_topic_leaves_the_next_table` (real processes), `test_erased_topic_leaves_a_sequential_table`,
`test_topic_without_centroids_expires_from_a_sequential_table`, and those on erasure in `tests/unit/policy/test_carry_over.py`. Expected to fail:
`test_erased_scores_of_the_last_full_fit_leave_a_sequential_table`.
