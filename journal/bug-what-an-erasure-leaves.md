# What an erasure still leaves

**Found by** a review. These three cases are open, and each has a strict `xfail` in `tests/unit/router/test_known_erasure_gaps.py`.

## The ledger keeps an erased row's score and cost

**Cause.** The client recognizes a rewritten copy of a row by its values.

**Attempt.** I zeroed the values of 200 erased and deleted rows. The firm then added new rows, and answered their hold with `--new`. When copies of the erased rows arrived with other vectors and IDs and no label,
141 of them were uploaded. With the values, all 200 were held as `repeated_values`. So the fix would trade a copy inside the firm for a leak out of it. A keyed hash of a score is no better, because the ledger has the key and a score has few bits.

**Second attempt,** now that an undeclared log holds every added row: `benchmarks/alternatives/held_copies_and_erased_values.py`. Of 200 such copies, these were in a group after one pass:

| The firm has stated | With the values | Without |
|---|---|---|
| Nothing | 0 | 0, until it answers the hold |
| `append_only`, wrongly | 0 | 68 |
| `row_identity = "query_id"`, wrongly | 68 | 68 |

So the values still prevent a leak under `append_only`, which most growing logs state. A firm can move to it from either other row, and cleared values would not return.

## PostgreSQL's files keep an erased label

**Cause.** An update leaves the old row in its page and in the WAL.

**Attempt.** After `VACUUM FULL`, which also blocks every gateway's usage while it runs, the label was still in the WAL. The store's role, which owns only its database as on a managed service, may not even force a checkpoint.

**Second attempt.** `python -m benchmarks.alternatives.purge_postgres_files` runs each statement as a superuser, on PostgreSQL 15, and then searches all files.

| After | Default settings | `wal_recycle = off` | That, and the replicated store's `wal_keep_size = 1GB` |
|---|---|---|---|
| `CHECKPOINT`, or `VACUUM` | Tables and WAL | Tables and WAL | Tables and WAL |
| `VACUUM FULL` | WAL | WAL | WAL |
| Then two WAL switches and checkpoints | WAL | No file | WAL |

So a single server's administrator can remove it. The command cannot: it lacks those rights, and the replicated store keeps its WAL for the standbys.

**Not built.** Encrypting each label under a key of its own would move the problem to that key, which needs a durable place outside PostgreSQL.

## An erasure misses a lone node that nothing names

**Cause.** Without a firm store, nothing in the firm lists its nodes. A firm with one lone node, and one with a second node on another machine, give the command the same files.

**Attempt.** Each node leaves a version floor outside its data directory, so I counted the floors of directories that the command was not given. That found a second node with the same floor directory.
It missed one with another floor directory, as on another machine, and it reported a single node whose directory had moved. A floor's name is a hash, so the command could not say which directory to add. I did not keep it.

**What a fix needs.** The coordinator sees both nodes, so the limit is not inherent. But a node's credential need not name a firm, no call of a firm lists nodes, and a lone node does not report its erasures.
That would also tell the operator when a firm erases. A shared store closes the gap.
