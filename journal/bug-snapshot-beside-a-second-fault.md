# A primary's memory snapshot loses a commit beside a second fault (open)

**Found by** a review of the docs and the tests (by a model). Reproduced in [the election's model](election-model.md), which runs the product's rules. The case
with a restart also loses acknowledged records on real servers, after which the store reports itself healthy. The case with a connected standby needs a
rollback of a process's memory, which copied files cannot imitate.

**How it showed.** The docs allowed a loss if forgotten WAL had reached one standby and that standby was unreachable. The model skipped every state in which
the standbys held different parts of that WAL, reachable or not, and every restart after the resume.

**The exemption now.** The model explores those states, with the sole holder reachable. With 2 writes and 2 lock acquisitions it visits 383,432 states, against
293,882, and loses no commit. Three cases do lose one:

| Case | Shortest history | State |
|---|---|---|
| The sole holder is unreachable | A and B commit x. A resumes. C connects, and A and C commit y | No fix exists |
| The other standby is still connected | The same, without a new connection, and before any supervisor polls | Open |
| A node restarts around the resume | B holds x and stops. A resumes. B starts on a copy of A | Open |

In the first, A and C see exactly what they would see if B had died before x was written. There they must continue, so they continue here, and x and y conflict.

**Attempts**, each as a change to the model:

| Change | Result |
|---|---|
| A commit waits for every standby that is connected or has a permit | Inconclusive: the remaining losses use a connection that is younger than the snapshot, which a real resume would break, and the model has no ages. Every paused standby would also stop all commits until it is disconnected, against the promise that one standby's fault stops nothing |
| A standby without a vote also counts as evidence against the primary | Still loses one, because a stopped node is copied without any comparison |
| That, and no copy over WAL of the same timeline that the primary lacks | Still loses one: the holder is down while the other standby connects, which is the first case |

None was built. The last narrows the third case, but a disk from an earlier installation would then depose a healthy primary, and could win the election.

**Both open cases reduce to the first.** A node that restarts is unreachable meanwhile. With a connected laggard, A and C resume in exactly the state that they had at the snapshot. Compare the history in which B died at that moment: until a message from B arrives, A and C see the same in both, and there they must commit y. The model may delay any message, so no rule passes its test. Real servers could wait a fixed time for B before each commit, which covers a B that answers in time. PostgreSQL has no such mode: the supervisor would have to switch `synchronous_standby_names` between one and two standbys, every fault of a standby would stop commits for that time, and a paused supervisor would stop them for good. That was not built.

**Detection, which was built.** The coordinator that acknowledged an upload is a witness outside the three servers. It keeps its receipts until their round ends, and looks them up once a second and whenever the round's state changes. A missing one raises the restore alarm, so the round is refused instead of being published without that upload. This also covers a managed PostgreSQL's failover. It does not bring the upload back, and a coordinator that is reverted or restarted too knows nothing. The cost is one read transaction a second for each worker during a round.

**Tests.** `test_coordinator_raises_the_alarm_when_its_running_store_loses_an_acknowledged_upload` in `tests/faults/test_restores.py`. `test_primary_that_resumes_from_a_memory_snapshot_while_a_standby_restarts_loses_no_commit` in `tests/integration/test_store_promotion.py` is a strict `xfail`. So is `test_memory_snapshot_beside_a_lag_or_a_restart_loses_no_commit` in `tests/election_model/test_election_model.py`, for each open case.
