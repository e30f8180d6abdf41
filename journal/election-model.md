# Checking the store's election exhaustively

Code: `tests/election_model/`. The protocol: [replicated-store.md](replicated-store.md),
[binding-votes.md](binding-votes.md), [snapshot-resume.md](snapshot-resume.md).

## Problem

The election is our own protocol. Random faults lost none of over 30,000 commits in each of three versions, and reading
then found six ways to lose one. Each needed a particular order of steps.

## Keep our protocol?

| Option | Evidence | Verdict |
|---|---|---|
| Stock Patroni in strict quorum mode | The prototype lost 157 of 157 uploads when the leader returned on an old disk, and 52 of 52 with `primary_start_timeout: 0` and a lagging standby. It lacks the rules `voter_has_caught_up` and `voter_has_left_the_primary`, and the model loses a commit without either | No |
| etcd as the store | Lost 20 of 20 on an old disk, rejects values of 1.6 MB, and was full after 7,022 uploads | No |
| Another Raft engine | Not run. Raft assumes that a disk never goes back, which is the fault that matters here | No |
| **A managed PostgreSQL first, and ours for those without one** | No election code of ours runs with the former | Chosen |

## The model

TLA+ would check a second description of the rules. This model is a breadth-first search in Python that calls the
product's: `decide_poll` with `ServerTracker`, `match_primaries`, `PauseDetector`, `find_promotion_obstacle`,
`select_winner`, and the etcd transactions of `Coordination`. The supervisor's loop was split for that, and
`poll_rules.py` now holds its decisions without I/O.

A state has three WALs, each server's role, vote, upstream and connection, the lock, the last promotion and the
acknowledged commits. Any step can be delayed for ever and any poll can miss any peer, which covers pauses and partitions.
The lock can end at any time and any running node can take it. A promotion is three steps: count, record, promote.

Not modelled: etcd itself, delayed announcements of a stopped disk, an old disk whose history is no prefix of the node's
own, a poll whose reads straddle other steps, and liveness. The tests on real servers cover some of these.

`python -m tests.election_model.search FAULT --writes W --crashes C --lock-acquisitions L`, with one storage fault. A
crash stops one node or all three. No state loses a commit.

| Storage fault | W | C | L | States | CPU time |
|---|---|---|---|---|---|
| `old_disk` (old or empty, also under a running Patroni) | 1 | 1 | 2 | 1,674,946 | 292 s |
| | 2 | 1 | 1 | 707,064 | 124 s |
| | 1 | 2 | 1 | 296,666 | 34 s |
| `child_crash` | 1 | 1 | 2 | 613,020 | 129 s |
| `standby_snapshot`, older than the pause limit | 1 | 1 | 2 | 655,213 | 125 s |
| `primary_snapshot`, within the documented limits | 2 | 0 | 2 | 293,882 | 78 s |

CI searches smaller budgets. The first version did not finish W=1, C=1, L=2 in 100 s. Two reductions helped: all past
terms became one value, and outside `primary_snapshot` a receiver connects at once without a permit.

## Does it find the known losses?

Each test removes one rule from the product's source, or breaks one assumption about PostgreSQL, and expects a loss.

| Loss found earlier by reading | Test |
|---|---|
| A standby follows a deposed primary that took the lock | `follow_only_a_current_leader` |
| A standby votes while it replays after a child's crash | `UnnoticedReplayModel` |
| `pg_waldump` fails, and a node announces its checkpoint | `CheckpointPositionModel` |
| Patroni creates an empty database | `BootstrapModel` |
| Single-user recovery appends WAL to an old disk | `SingleUserRecoveryModel` |
| A resumed standby keeps its vote | `pause_ends_the_vote`, `term_needs_a_clock` |
| A resumed primary overwrites the standbys | `wal_matching` |
| The one-second window | `ReusablePermitModel` |

Seven further rules each lose a commit when removed. The fixes of the second to fifth rows are in SQL, command lines and
Patroni's settings, so the model shows that they are needed, and only the tests on real servers show that they work.

## What it found

1. **A permit that is used once is not enough.** The first fix of the window lost a commit in nine steps: the primary
   resumed after the comparison and before the connection. The permit now names a role on the primary.
2. **The documented limit was too narrow.** It spoke of a *commit* that only one standby holds. In 24 steps, the primary
   forgot *unacknowledged* WAL that only one standby held, committed other WAL through the second, and the first was then
   promoted. No rule can choose between the two histories, since either may have been acknowledged. The docs and the
   model's `is_tolerable` now say "forgotten WAL". `SingleHolderModel` keeps the loss visible.

Writing the model also made a second limit explicit: a standby that restarts before the resumed primary has stepped
down is no evidence against it. `primary_snapshot` therefore allows no crash after the resume. [A later review](bug-snapshot-beside-a-second-fault.md)
found `is_tolerable` wider than the documented limit, and replaced it.
