# A store on an old disk answered before its members were heard

**Found by** a review of the docs (by a model), which admitted it.

**How it showed.** A coordinator came back on a disk from before a revocation. The revoked token downloaded tables until a node that held the revocation reported. Only starting nodes waited, and only for 2.5 s, so a slower node did not keep a retired model out either. Without a reboot, the coordinator's floor confirmed the latest table but said nothing about a revocation, which publishes none.

**Cause.** The coordinator trusted its store for everything but the version given to a starting node.

**Fix** (`coordinator/catch_up.py`).

- The coordinator keeps the change log beside its floor in memory-backed storage, and returns it to the store at a start. A restart needs no other witness.
- Without that copy it waits until each node that polled in the store's last 30 s has polled again, for at least 2.5 s and at most 25 s, which is longer than a node takes to give up a dead connection. Until then it answers 503 `catching_up` to everything that grants access, publishes or hands out a table. The requests that return lost state still work, and `admin recover` ends the wait.

**Cost.** After a reboot, and at the first start of this release or of a new coordinator, uploads and new tables wait 2.5 to 25 s on that coordinator. Running nodes keep serving.

**The operator's copy** holds every change that was made from that account, but `round open`, `round close` and `table republish` did not present it. An operator who did not know of the old disk thus opened a round to a revoked firm. These commands now return the copy first, at the cost of one request; `test_command_that_publishes_first_returns_a_revocation_that_only_the_operator_holds` covers each. Commands that only read do not, because they must change nothing.

**What no fix can reach.** In one history the machine has rebooted on its current disk, and its nodes are gone for good. In another it has an old disk, and the only holders of a revocation are cut off. The coordinator reads the same disk and gets the same requests in both. The first must resume without an operator, and the second must not, so every finite wait is wrong for one of them. The two histories are `test_rebooted_coordinator_resumes_without_an_operator_although_a_node_is_gone` and the strict `xfail` `test_revocation_holds_while_its_only_holder_stays_unreachable`. An unlimited wait would let any one of 400 firms stop all rounds after each reboot, by switching a node off. Waiting for a majority of the nodes does not help if the only holder is in the minority, and acknowledging a revocation only once a majority holds it would make revocations fail during outages.

The same holds for versions. If every copy of the latest version is lost and the clock is behind it too, the process sees exactly what it would if that version had never been published, and must issue a number. Likewise, a node whose block was lost with its only copy sees what it would without a block, and one on a snapshot of both its directories sees an ordinary restart, after which it must serve. `tests/faults/test_restores.py` has a strict `xfail` for each of the three.

**Review.** A second tester (a model) showed that on PostgreSQL the copy can be outdated, because other coordinators make changes while this one is down. Every start on PostgreSQL now waits. On SQLite the first fix also required the floor, which is absent until the next table, so each restart after one reboot waited again. `tests/unit/coordinator/test_catch_up.py` covers both.

A third tester (a model) showed that a process which started a few seconds after the first did not wait. It counted the 30 s back from the latest poll, which a fast node had just renewed. The store now keeps that time for the 25 s of the wait, at the cost of one write (`test_later_process_joins_the_wait_for_a_slow_node`).

**Tests.** `test_rebooted_store_waits_for_a_slow_node_that_holds_a_revocation`, `test_restarted_coordinator_returns_a_revocation_that_no_member_holds` and the two named above, in `tests/faults/test_restores.py`.

**A further cost,** shown by an independent tester (a model): a sole coordinator on PostgreSQL was restarted 24 s before a deadline, while one node was down. It waited 25 s, and the round was sealed without the three firms that it had turned away. No acknowledged upload was lost. The deadline was not extended, because a restarted coordinator must seal an overdue round.
