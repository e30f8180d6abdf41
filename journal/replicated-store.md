# The replicated store

Code: `cluster/store/`. Tests: `tests/integration/test_replicated_store.py`, `tests/unit/cluster/test_election.py`.
The client's side is in [postgres-transactions.md](postgres-transactions.md). A review then found three ways in which
this design lost commits: see [binding-votes.md](binding-votes.md), which also has the later measurements.

## Problem

An acknowledged upload must survive the loss of a machine. One machine may return on an old or empty disk, and all may
stop at once, without an operator. Uploads must resume within 30 s.

## The starting point

A prototype compared two stores on 2 shared cores, with payloads of 300 KB.

| | PostgreSQL under Patroni, strict quorum mode | etcd as the store |
|---|---|---|
| 16 writers | 93 to 123 commits/s (SQLite: 297) | 173 plain puts/s |
| Leader killed or paused | 19.9 to 27.6 s without acknowledgements | 1.1 to 2.1 s |
| Capacity | Publishing 10 MB: 0.13 to 0.35 s | Rejects 1.6 MB; full after 7,022 uploads |
| Leader returns on an old disk | **157 of 157 acknowledged uploads lost, on all nodes** | **20 of 20 lost**, with one follower behind and one paused |

PostgreSQL won, because tables fit and it shares its code with SQLite. Against the old disk, `primary_start_timeout: 0`
lost 0 of 52, but 52 of 52 when a standby lagged. A start guard, in which a former primary waits for another leader and
is then copied, lost 0 of 921. `pg_rewind` reported "no rewind required" and left that node broken. The default
`maximum_lag_on_failover` of 1 MiB prevented any failover after one unreplicated 10 MB table.

The prototype still needed an operator for: a stop of one node after another (the guard waits for a leader that nobody
can become), a standby older than the retained WAL, and an etcd member on an old or empty disk (`tocommit` panic).

## Why the start guard was not enough

The first plan was to extend the guard: start Patroni only once its `/sync` key no longer names this node, and leave
failover to quorum mode. Reading Patroni 4.1.6 ended that plan. These were found in the source, not reproduced in
quorum mode.

1. `QuorumStateResolver` removes a disconnected standby from the voters without waiting for the other to catch up. If
   the primary fails next, the lagging standby is promoted alone.
2. A standby votes with whatever WAL position it has, so one on an old disk confirms a lagging candidate.
3. Nothing detaches the second standby from the old primary before the promotion. If only that primary's Patroni is
   paused, the two keep acknowledging commits that the new primary never sees. The prototype paused whole nodes under
   load, so it could not observe this.
4. When `/sync` names only the candidate, `process_sync_replication_prepromote` empties `synchronous_standby_names`.

For the third, a watchdog that kills the primary before its lease ends was considered. It depends on timing, and fails
if the whole machine is frozen.

## Design

Patroni's synchronous mode is off. It configures replication and proposes a candidate. Safety follows Raft's rules:

- `synchronous_standby_names` is the constant `ANY 1` of all three, in `postgresql.auto.conf`, where Patroni does not
  change it. So each acknowledged commit is on two disks.
- A server that starts has no vote until it reaches the position that the primary had after that start. The vote is a
  session of its supervisor, so it ends with either process, and a disk swapped under a running Patroni has none.
- Patroni's `pre_promote` script allows a promotion only if two voters are not ahead of the candidate and the peer has
  left the old primary. It records the promotion in etcd by compare-and-set.
- Without such a quorum, all three servers stop, read their last WAL record with `pg_waldump`, and the highest
  (timeline, LSN) wins. A majority is not enough here: an old disk and a lagging standby are a majority.
- Only the supervisor discards data, after a complete copy of the recorded primary is on disk. It copies a former
  primary, and a standby that is behind and has not moved for 10 s. That one rule covers missing WAL and a diverged
  history.

Since safety no longer depends on the leader's lease, the supervisors end the lease after 10 s without renewal instead
of Patroni's minimum of 20 s. That is the whole gain in failover time.

The price: with one machine gone for good, a restart of a second one waits for an operator. Two nodes cannot tell
whether the restarted disk is current, so any automatic answer could lose data.

## etcd: the first design failed

First version: a starting member is removed and added again if the other two have a quorum, and otherwise starts on its
own disk once all three are present. The remaining case, two members restarting with one on an old disk, looked rare
and harmless. The first test of it left the member that had kept running without a quorum until the tests timed out 3 minutes later,
while the two restarted ones reported that they had joined.

Now a member never reuses its disk. Without a quorum, all three form a new cluster whose token is a hash of their
nonces, and the databases hold an election, which rebuilds everything that etcd held. No old-disk case is left.

## Surprises

- A new etcd cluster reports version 3.0.0 until its leader has reached every member. Patroni then selects the
  `/v3alpha` API and crashes, which took a first start to 19 s. The supervisor waits for the version.
- With `use_proxies`, Patroni exits at start if the first etcd host is down. Only the test of a recovery from two nodes
  showed it; every node would have been unable to restart while machine 0 was down. The supervisor now lists first a
  host that has just answered.
- A primary with a full disk does not crash: it overwrites recycled WAL segments and fails each insert with "could not
  extend file". On a filled tmpfs it acknowledged nothing for the whole 40 s while all nodes looked healthy. It now
  steps down below 16 MiB of free space, and the gap was 2.2 s (one run each).
- etcd's graceful stop blocks when all members stop together. It gets 1 s.

## Each cure by itself

Each was removed in a copy of the source, and its test run.

| Removed | Result |
|---|---|
| The raised lag limit | No failover in 80 s |
| The copy of a stalled standby | It does not rejoin in 80 s |
| The vote count in `pre_promote` | A lagging standby is promoted while only the dead primary holds the commits |
| The checks of the peer's upstream and position | Acknowledged commits are lost while the old primary keeps running |
| All three nodes for an election, instead of two | Acknowledged commits are lost after a crash of all machines |
| The empty start of etcd | The old leader and the lagging follower form a quorum |
| The start guard and the vote count | **The test still passes**, and so does the one that swaps a disk under Patroni |
| The same, and `primary_start_timeout: 0` | Acknowledged commits are lost, and the disk swap test fails too |

So `primary_start_timeout: 0` with the raised lag limit handles a single old disk, as long as a standby is reachable
at that moment. The guard and the votes are for when none is.

## Measurements

`python -m benchmarks.replication.failover`, 3 trials, all processes on 2 cores of a machine with a load average of
90 to 120, PostgreSQL 15. The prototype had no TLS.

| | Prototype | This design |
|---|---|---|
| Primary's machine killed | 19.9 to 24.8 s | 9.7 to 13.3 s |
| Primary's machine paused | 22.4 to 27.6 s | 16.3 to 18.4 s |
| Primary's machine restarted at once | 20 to 24 s | 3.5 to 3.8 s |
| Standby's machine killed | under 0.7 s | 0.3 s |
| All machines killed and started | 23 s | 16.8 to 21.9 s |
| 16 writers | 95 to 121 commits/s | 84 to 92 commits/s |

A pause costs more than a kill, because each request to the paused machine waits for its timeout.

`python -m benchmarks.replication.random_faults --seed S --episodes 8` for seeds 1 to 4 ran 192 overlapping steps
(kills, pauses, restarts, and one old or empty disk per episode). All 32 episodes recovered unattended, at most 21.2 s
after the last process was back, and none of 30,415 acknowledged commits was lost.

## The figures of release 0.4.0

All three nodes and the writer share 2 cores and one disk of a busy AMD EPYC virtual machine, with PostgreSQL 15 and TLS.
The times are those of the store; guarantees has those of whole uploads.

`python -m benchmarks.replication.failover`, two runs of 3 trials, with commits of 300 KB:

| Fault | Time without acknowledgements | From restart to three votes |
|---|---|---|
| Primary's machine killed | 11.9 to 15.2 s | 5.6 to 7.2 s |
| Primary's machine paused | 13.9 to 16.4 s | 5.0 to 7.3 s |
| Primary's machine restarted at once | 4.3 to 6.1 s | 8.2 to 12.2 s |
| Standby's machine killed | 0.2 to 0.3 s | 5.4 to 6.7 s |
| All machines killed and started | 12.8 to 16.3 s | 13.7 to 16.3 s |

16 writers commit 91 to 126 times per second, with a p99 of 0.30 to 0.38 s.

`unshare --net python -m benchmarks.replication.partitions`, as root, 3 trials. Each partition lasts 20 s, and a crashed
machine starts again after 3 s. Nothing can commit while all nodes are apart.

| Fault | Longest time without acknowledgements | Of that, after the last repair |
|---|---|---|
| Primary cut off | 13.0 to 13.3 s | none |
| All three apart | 22.2 to 23.1 s | 2.2 to 3.0 s |
| Primary cut off, and all apart 9 s later | 22.2 to 22.9 s | 2.2 to 2.8 s |
| All apart, then a standby crashes | 32.7 to 33.6 s | 9.1 to 9.6 s |
| All apart, then the candidate crashes during its promotion | 22.1 to 33.7 s | 3.6 to 8.5 s |

`python -m benchmarks.replication.random_faults` overlaps random kills, pauses and one old or empty disk, and
`python -m benchmarks.replication.rolling_upgrade PATH/src` upgrades a running cluster from the checkout at `PATH`. Both
fail if an acknowledged commit is lost.

`python -m tests.election_model.search FAULT` checks the supervisors' rules on every state of a model of three nodes.
The journal describes the model and its bounds.
