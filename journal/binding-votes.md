# Binding votes

Code: `cluster/store/{election,server_tracker,server_monitor,postgres_supervisor,data_directory}.py`.
Tests: `tests/integration/test_store_promotion.py`, `tests/unit/cluster/test_election.py`.

## Problem

The [replicated store](replicated-store.md) copied Raft's vote count, but a Raft vote is also a promise. Here the
candidate only *observed* its peer, and the peer promised nothing. 32 episodes of random faults had lost nothing, so the
following came from reading the protocol against Patroni 4.1.6 and PostgreSQL's recovery loop. Each test pauses single
processes to force one interleaving, and ran on the code before and after the change.

A is the primary, B the candidate and C the other standby.

| | Interleaving | Before | After |
|---|---|---|---|
| 1 | C leaves A, and B is authorized but pauses before its new timeline starts. A, still a primary, takes the free lock. Patroni follows any holder of the lock, so C acknowledges A again. B's timeline then wins. | The one commit that was tried is acknowledged and **lost** | Not lost |
| 2 | A child process of C crashes. PostgreSQL restarts its children under the same postmaster start time, so C gets its vote back at once. It accepts connections while it replays, and reports the replayed position, not the acknowledged one. It votes for a lagging B. | **Lost**: the commits that B had not received | 0 lost |
| 3 | All machines crash, and A's disk is gone. Without a file name, `pg_waldump` takes the segment size from the first file in directory order, and fails if that one is preallocated with zeros. The error looked like the end of the WAL, so C reported its last checkpoint and lost the election. | **Lost**: the commits that B had not received | 0 lost |
| 4 | An election's winner has its directory erased under a running Patroni. The election has deleted the `initialize` key, so Patroni runs `initdb` and becomes a primary without `pre_promote`. | An empty database is created | Patroni exits, 0 lost |
| 5 | A winner takes more than 24 polls to start. Recording its promotion ends the longer limit of an election, so its supervisor stops it before the promotion completes, and the next election repeats that. | 6 of 6 stores did not start in 120 s on 4 overloaded cores | The count restarts with each recorded promotion (unit test) |

The third needs no race, only a preallocated segment that is listed first. The test adds 198 of them to be independent
of the directory order. `pg_waldump` now gets the first and the last segment by name.

Four more were found by reading. Their rules have tests, but the losses were not reproduced.

- The promotion compared the lock's *value*, which B can lose and regain between the vote and the record. It now compares
  the lock's revision, the *term*.
- An announcement of a stopped disk that had timed out could be applied after the server had started. Each announcement
  is now a compare-and-set on the previous one.
- An election's permission named a node but no position, so it also covered a disk swapped afterwards.
- `IDENTIFY_SYSTEM` on a standby ignores received WAL while the replay is still on the previous timeline. A voter now has
  to be on the candidate's timeline.

## Options for the first

Only the last was built.

| Option | Why not |
|---|---|
| Rely on A's supervisor, which stops a deposed primary within 0.5 s | That was the design. It depends on timing. |
| Write Patroni's `history` key with the promotion, so that A stays out of the leader race | Patroni checks it and takes the lock in two steps, and C can act on an older read. |
| The candidate pins C's `primary_conninfo` with `ALTER SYSTEM` | Patroni removes recovery parameters from `postgresql.auto.conf`. |
| Count a timeline only once two nodes are on it | After a rollback of C, a timeline with commits looks like one without. |
| C votes by stopping its server | It costs C's vote and a restart in each failover, and Patroni could still follow A afterwards. |
| Subclass Patroni's `Ha` | Private interface. |
| **The supervisor names the upstream through Patroni's `replicatefrom` and `nostream` tags** | Chosen. |

The supervisor lets its standby follow the lock's holder only if that is the last promoted node or is itself a standby.
It writes the term beside the tags, as the PostgreSQL setting `fedrouter.term`, and Patroni loads both in one reload. A
peer's vote counts only if it shows the candidate's term. The supervisor's later reads are linearizable, so each finds
the same term, or the recorded promotion, or a later term in which the record of this one can no longer succeed. None of
them leads back to A.

## Options for the second

`restart_after_crash = off` would change the start time, but turns each crashed child into a lost vote. Instead a voter
must either stream from the candidate, or have its startup process in the wait event `RecoveryRetrieveRetryInterval`.
In `WaitForWALToBecomeAvailable`, that wait comes after the receiver has been shut down and before the configuration is
reloaded. So the same check also covers a receiver that is still connecting to A, which `pg_stat_wal_receiver` omits.

The first version of this test passed on the faulty code. It held the replay with `pg_wal_replay_pause()`, and Patroni
resumed it ("Resuming paused WAL replay for PostgreSQL 14+"). It now pauses the startup process.

## Not closed

Neither was reproduced at first. [store-assumptions.md](store-assumptions.md) later reproduced and fixed both.

- A machine resumed from a memory snapshot looks like one that was paused.
- Under a running Patroni, a rolled-back primary can get a single-user crash recovery. Its two checkpoint records of 120
  bytes each then count in an election. Patroni has no setting that turns this recovery off.

## Cost

`python -m benchmarks.replication.failover`, 3 trials, PostgreSQL 15. The code before and after ran at the same time,
each on 2 cores of a machine with a load average of 21 to 48. The last column is an earlier run of the new code, which
started at a load average of 90.

| Time without acknowledgements | Before | After | After, overloaded |
|---|---|---|---|
| Primary's machine killed | 10.3 to 12.9 s | 11.5 to 14.7 s | 14.3 to 17.1 s |
| Primary's machine paused | 16.1 to 18.3 s | 16.1 to 18.2 s | 16.7 to 19.0 s |
| Primary's machine restarted at once | 3.4 to 4.9 s | 4.2 to 5.1 s | 6.1 to 8.9 s |
| Standby's machine killed | 0.2 s | 0.2 s | 0.2 to 0.3 s |
| All machines killed and started | 13.9 to 15.5 s | 11.5 to 14.9 s | 13.3 to 19.4 s |

A vote now waits for one poll of the supervisor and one reload of Patroni, about 1 s. In the same change, the candidate
stopped querying the previous primary, which has no vote and cost a timeout of 2 s when paused. The two were not measured
separately.

`python -m benchmarks.replication.random_faults --seed S --episodes 8` for seeds 1 to 4: all 32 episodes recovered
unattended within 22.7 s, and none of 32,428 acknowledged commits was lost. The five integration tests also pass on
PostgreSQL 18.6.
