# What the store assumes about other programs

The store was read against the source of SQLite (`wal.c`), PostgreSQL (`syncrep.c`, and descriptions of `walsender.c`),
etcd (`lessor.go`, the transaction and membership code) and the installed Patroni 4.1.6. Each fault below has a test.

| Assumption | Source | Verdict |
|---|---|---|
| SQLite syncs the WAL before a commit is visible | `walWriteToLog` | Holds with `synchronous = FULL`. |
| `secure_delete` removes a deleted upload from the disk | `walCheckpoint` | **False in WAL mode.** The zeros go to the WAL, so the bytes stayed in the files. A deletion now ends with `wal_checkpoint(TRUNCATE)`. |
| An fsync of a recovered WAL makes it durable | Rebello et al., "Can Applications Recover from fsync Failures?": Linux marks the pages clean | **False after a failed fsync.** The first write transaction now copies the WAL to the database. The test checks that copy; no failing disk was simulated. |
| A failed checkpoint is repeated in full | `walCheckpoint` | Not if an earlier, partial one had written pages without a sync. SQLite offers no remedy, so a disk that loses writes counts as a lost disk. |
| Checkpoints of two processes do not overlap a commit | Reports of the WAL-reset bug, up to 3.51.2 | Holds: the new checkpoint also runs under the file lock. It waits at most 50 ms for readers, and is repeated by the next write. |
| A cancelled wait for a standby gives only a warning | `SyncRepWaitForLSN` | Holds, and is handled. |
| `IDENTIFY_SYSTEM` on a standby includes received WAL | `GetStandbyFlushRecPtr` | Only on the replayed timeline, which a vote requires. |
| In etcd, a missing key fails a value comparison and has revision 0 | `applyCompare` | Holds. |
| A lease's age is the time since its holder renewed it | `lessor.Promote` | A new etcd leader refreshes all leases. That delays a failover by one etcd election, and safety does not depend on it. |
| `strict-reconfig-check` only delays a replacement | `mayRemoveMember` | Holds. |
| Patroni writes no WAL on a node that has not been promoted | `Ha.recover`, `Rewind.ensure_clean_shutdown` | **False**; see below. |
| `pre_promote` ends with Patroni | `Postgresql._pre_promote` | **False**; see below. |
| PostgreSQL ends the sessions of a machine that lost its power | `tcp_keepalives_idle` defaults to the kernel's 7,200 s | **Only after two hours**, and each coordinator pools up to 16 of the 200 connections. It is now 30 s. The exhaustion was not reproduced. |
| Coordinators' clocks are roughly right | | **False after a step.** A lease, deadline or schedule from the future stopped the rounds, and a restore reused versions that were ahead of the clock. |

## Two commit losses that had only been documented

**A primary rolled back by one commit record.** Patroni's single-user crash recovery appended checkpoint records, the node
outranked its standbys, and the acknowledged commit was lost on all three. [binding-votes.md](binding-votes.md) says that
Patroni has no setting against this. But `bin_name` lets it run a two-line script as `postgres`, which ignores `--single`.
A start as a standby recovers too, and appends nothing. Ignoring trailing checkpoints in an election was rejected, because
the node can also win an ordinary vote.

**A standby resumed from a memory snapshot.** It kept its vote, and a failover lost the acknowledged records that the other
standby lacked. The test needs no hypervisor: the paused node is the snapshot, and `pg_receivewal` under its name is the
discarded execution.

| Option | Why not |
|---|---|
| A counter in etcd that the resumed supervisor would find ahead | The machine's etcd member is rolled back too. |
| The other standby remembers the highest position that it has seen | The loss needs that standby to be cut off, and it then sees nothing. |
| A vote ends when the standbys lose contact | Every long partition would cost both votes. |
| The VM generation ID | Only some hypervisors have it, and it cannot be tested here. |
| **A pause of over 20 s counts as a restart** | Chosen. Either the machine's own clock jumps, or it now lags its peers' clocks. Partitions cost nothing. |

A supervisor publishes the term, which is its vote, only after it has read a peer's clock. No design closes the rest: a
snapshot that resumes at once is the same, to every node, as a short delay, and a store that fails over after a delay must
fail over then. That argument is right for a standby and wrong for the primary: see
[snapshot-resume.md](snapshot-resume.md).

## The 48 s without uploads

On separate machines, a partition of all three nodes and a later power loss had stopped uploads for 48 s. The logs were
gone, so `benchmarks/replication/partitions.py` repeats such schedules with a network namespace per node. Its logs showed
four causes:

| Cause | Cost | Fix |
|---|---|---|
| Patroni restarted a cut-off primary as a standby that could not follow. It was copied only after stalling, so it still had no vote at the next fault. | 11 s | A deposed primary is copied at once. |
| With fewer than two votes, the nodes still waited 24 polls for a promotion. | 12 s | They stop for an election after 4 polls if no promotion can succeed. |
| The `pre_promote` script outlived its killed Patroni, and used up the permission of the election that followed. | 20 s | It exits unless its grandparent is the supervisor. |
| Each poll waited 2 s for an unreachable server. | Every limit in polls stretched | A server that did not answer is probed in the background. |

The costs are read from single traces; the fixes were not timed one by one. Two of them were wrong at first. The script
compared its parent with the one it saw at its start, but Patroni can die during Python's imports. And the early election
also stopped the winner of the very first election, which the tests survived with about 15 s more per start.

Seconds from the last repair to the next commit, 3 trials each. The old and the new code ran one after the other on the
same 2 cores. In one old trial, commits resumed after 3.8 s; its log was not examined.

| After a partition of all nodes for 20 s | Before | After |
|---|---|---|
| The former primary was still rejoining | 21.2 to 21.5 | 2.5 to 2.7 |
| A standby crashes | 16.7 to 19.0 | 8.6 to 9.1 |
| The candidate crashes during its promotion | 18.7, 18.7 and 3.8 | 7.1 to 11.1 |

With both versions sharing the cores, the first schedule gave the old code gaps of 48 and 52 s, including the partition.
What remains is an election: Patroni and PostgreSQL start on the winner, and then on a standby.

## A peer's source address

etcd also requires the *source* address of a peer's connection to be in its certificate. With nodes named 127.0.0.11 to
127.0.0.13, whose packets leave from 127.0.0.1, no quorum formed, and etcd's warning was below its log level. NAT, a
floating address or a second interface do the same. The check is now off: the CA is private, and only the three nodes have
certificates for client authentication.
