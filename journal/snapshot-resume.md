# A primary that resumes from a memory snapshot

Code: `cluster/store/wal_matching.py`. Tests: `test_primary_that_resumes_from_a_memory_snapshot_loses_no_commit`,
`tests/unit/cluster/test_wal_matching.py`.

## Problem

The store recognized a snapshot only as a pause of over 20 s, and [store-assumptions.md](store-assumptions.md) argued
that no design could do better. That argument is about a standby, and needs two more faults: the other standby lacks the
commit, and the primary fails. Nobody had followed the primary's case, which needs no other fault:

1. The primary resumes within the 10 s of its lease, so it is still the primary, on the same timeline.
2. Both WAL receivers reconnect by themselves. A receiver asks for the start of its current segment, so PostgreSQL's
   check for a start beyond the primary's WAL passes.
3. The standbys cannot replay the new history, and stall. After 10 s their supervisors replace them by copies.

The test needs no hypervisor. The paused supervisor and a copy of the files are the snapshot. The test writes 20 records,
puts the files back, and kills the server's children, so that the same postmaster resumes on them. **The records were
lost on all three nodes in 4 of 4 runs**, and the store then reported itself healthy.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A pause limit of 2 s | It narrows the window and does not close it, and a busy machine would lose its vote. |
| The supervisors compare positions, and stop a primary that is behind | The primary can write past the standbys before the next poll, and the standbys' WAL is overwritten by then. |
| A primary steps down when it has lost both standbys | With one machine gone, any network fault would stop the store for good. |
| Coordinators remember the highest acknowledged position | They are stateless, and may be on the resumed machine. |
| `restore_command` as a hook before each reconnect | Blocking there also blocks votes and promotions. |
| The primary rejects replication in `pg_hba.conf` until it has checked | Patroni owns that file and needs such connections itself. |
| **Raft's log matching, before each new connection** | Chosen. |

A rollback breaks every TLS connection that has carried the lost WAL, so an open connection needs no check. For a new
one, the server runs with `PGSERVICEFILE` set, and libpq refuses to connect while that file is absent. The supervisor
renames it into place when the primary holds the last 8 KB of WAL of every reachable voter, and away once the receiver
streams. Patroni does not have the variable, so its own connections are not affected.

A primary that fails the comparison stops, and the standbys treat it as absent, so they are not copied from it. If an
election among the stopped nodes follows, it announces position 0 of its timeline: it may have written more WAL after its
rollback than it lost.

Only voters count as evidence. They have caught up with this primary, whereas an old disk may hold another history.

## What no design closes

A commit is on W of N nodes, and a new primary reads R. If one node may forget without knowing it, the two sets must
share two nodes: W + R >= N + 2. With three nodes, either every commit or every failover needs all three, so the loss of
one machine would stop the store. The remaining loss thus needs the commit's only other holder to be unreachable.

## The window after a comparison

The first gate was a file that stayed in place for one or two polls after a comparison, about 1 s. A receiver could
connect, acknowledge commits, and connect again to a primary that had resumed meanwhile.

| Option | Result |
|---|---|
| `restore_command` consumes a permit before each attempt | Not built: PostgreSQL runs it several times per attempt, also for history files. |
| The supervisor relays the replication connection | Not built: all WAL would pass through Python, and stop with a paused supervisor. |
| **The service file is a FIFO**, answered by a thread. A permit is used once, and is valid only if no connection was open since before the comparison | Built. It closes the second connection. While the supervisor is paused, a receiver that reconnects waits for it. |
| **The permit names a role that the supervisor creates on the primary after the comparison** | Built, after [the model](election-model.md) showed that the FIFO alone still loses a commit: the primary can resume between the comparison and the *first* connection. |

The receiver connects with `-c role=NAME`, which a server without that role refuses. The role is created in the session
that made the comparison. A snapshot that has the role therefore has the compared WAL, and an earlier one refuses the
connection. The role is renamed for each permit, so there are at most three.

The FIFOs were first in the data directory, where they broke `shutil.copytree` in five tests, as they would break a
user's copy. They are in a temporary directory.
