# A node's state in the firm store

Code: `firm_store/`, `database/`, `router/shared_store/`. Tests: `tests/unit/firm_store/`, `tests/integration/router/test_shared_store.py`, `test_firm_cluster.py`.

**Problem.** A node's table, blocks, erasures and audit log had one disk. A node that rebooted during a coordinator outage answered 503 while its sibling served. An erasure on
one of two gateways exited 0 and left 24 rows on the other. [lone-node-limits.md](lone-node-limits.md) shows that no rule on the node can fix this: it needs a fifth source.

## The core

The coordinator's transactions already had the cures for PostgreSQL's lost commits ([postgres-transactions.md](postgres-transactions.md)), so they moved to `database/` and serve both
stores. A *topic* is a module with its own tables and advisory lock, created at its first transaction. That transaction reads first and takes the schema lock only if something is
missing, so a process can start on a full disk.

A gateway forks after it has opened its store. A child inherits SQLite's record of POSIX locks that it does not hold, so every connection is closed before a fork.

## Decisions

These were chosen by argument, unless a number is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose floor? | The firm's highest recorded version is the floor of every starting node | One floor per node needs an identity that survives an empty disk and a new host name, which is the weakness of the coordinator's copy of the blocks. The firm's maximum is at least each node's, and its table is the only one that must be kept |
| When to record | Before the table is written to the data directory | After it, a crash in between leaves a file that a restart serves during an outage of the store, unrecorded |
| A start that finds its second floor | Tries the store once, then goes on without it | Serving at once would skip a block from while it was stopped, and would miss a snapshot that holds both directories |
| A lone node's table, blocks and audit log | Stay files | A SQLite file on the same disk proves nothing more, doubles each audit write, and gives up the files' behavior on a full or stalled disk |
| How a command knows that nodes have applied it | It raises a revision, which each node reports for three steps: applied, redacted, audit sent | Sleeping for a poll interval is wrong for a paused node, and says nothing of a redaction that takes a minute |
| A node that does not report | Is listed, and the command exits 0 | It cannot be told from a stopped one, so exit 75 would make every command fail after a node's retirement |
| Erased text and a paused or cut-off gateway | Its judge needs a lease of 3 s from its last poll, and a command waits 4 s for a silent node | Decisions cannot take such a lease, because they must go on while the store is down |
| Merging the nodes' block lists | A node adds blocks, and never lifts one | With "the latest entry wins", a node that once blocked and unblocked a model would lift another node's block when both joined |
| What replay needs of a blend | The blended table | The blend is larger, and holds rows, so each erasure would have to rewrite a month of them. Neither is signed |
| Reading stored segments | They become memory files, and the existing reader, replay and redaction run on those | A second implementation over rows; or an export to a temporary directory, which puts queries on the auditor's disk |
| An upload that races an erasure | It carries the count of erasures that it has applied, and redacts its bytes in memory until the file is redacted | Waiting for the file's redaction would stop uploads for the length of a scan, and break the 5 s bound |
| Who applies an erasure to the store | The holder of a lease: the command, or one node after the command was killed | At first every node joined in after 5 s. That was safe, but a large store made each gateway scan all of it inside a serving worker |
| The follower's priority | Normal with a shared store | In idle time it cannot promise 5 s on saturated cores. A reply can now wait for a scheduler tick while a table is prepared ([routing-latency.md](routing-latency.md)) |

## Entries that multiplied

An independent tester (a model) erased three matters on three nodes under traffic, and found 254 entries. The commands took 16, 28 and 85 s. A node answered each incomplete entry with a copy that
added its own decisions. The other nodes searched that copy's identifiers again, found newer records, and added theirs. My tests had no traffic during an erasure. An entry now records that it
`is_link`: it holds only the new decisions, and its identifiers are never searched. So an erasure adds at most one entry for each node and one for the store, and a node applies all incomplete entries in one pass.

## Measurements

`python -m benchmarks.routing.firm_store`, on 32 cores with a load average of 45 to 65 from other work. The first run of the lone node compiled kernels, and is left out.

| | Lone node | With the store | Largest lag |
|---|---|---|---|
| 300 decisions/s | 0.072, 0.073 cores | 0.092 to 0.102 | 1.06 s |
| 30,000 decisions/s | 0.175 to 0.182 | 0.252 to 0.260 | 1.99 s |

Erasing 9,090 of 909,000 records took 113 s under the profiler, of which 54 s compared every record with every erased query in the search for unattributed ones. An audit record with
another client's label can never be one, so it is now skipped, and the command takes 26 s. The rest is six passes over the store: loading, hashing each decision ID, and converting the
queries. An index of labels per chunk was not built. A chunk holds a second of mixed traffic, so a client with 1% of 100 requests a second is in 63% of them, and one unlabeled request makes a chunk a
candidate for every erasure. At 35,000 records a second, ten million decisions a day for 30 days take over two hours, so [indexes were built after all](erasure-index.md).

Importing SQLAlchemy adds 0.27 s to the 1.3 s that a node's imports took under that load, also on a lone node.

## A stalled disk

SQLite holds its write lock through the flush. With every `fsync` delayed to the end of a stall of 8 s, a transaction that only waited for that lock, or opened a connection, gave up after its 3 s, so a command exited 75.
A test's set-up had got a longer timeout for that, which hid it. The 3 s exist so that a caller moves to PostgreSQL's next primary, and SQLite has none. A blocking call there now waits for 60 s. A request keeps its short timeout.

## What the store made needless

| Deleted | Replaced by |
|---|---|
| `usage.sqlite3`, the spend snapshot and the budget's state | The topics `usage`, `leases` and `budget`, on either store |
| The file of conversations' IDs | The topic `conversations` |
| With a shared store, the coordinator's copy of the blocks | The topic `controls`. Nodes went on sending that copy, although nothing of the store may go to the coordinator |
| Links, `rsync`, a command for each node, and moving the state directory for an erasure | `--store-url` |

The plan was to delete the copies in `/dev/shm` too. Each exists for a history in which the store is no witness: SQLite is restored, full or stalled together with the data directory, and PostgreSQL may be down.

| Stays | Lone node | With a shared store |
|---|---|---|
| Second floor and its table | A restart during a coordinator outage; a full data disk | A restart while the store is down; a full data disk |
| Second block list and erasure log | A restored data directory | The same, while the store is down |
| Third floor, only with `--floor-directory` | A snapshot that holds both directories | The same, while the store is down |
| The coordinator's copy of the blocks; the client's delivery of erasures | A reboot on an old disk | Not used |
| Table of conversations | Keeps hashes of prompts off the disk | The machine's own turns while the store is down |
| Table of circuits | Read for every request, and true only of this machine's network | The same |
| Second usage log | Written only while the data disk is full or stalled | The same |
| Ledger checkpoint | The state directory and the coordinator are both restored | The store is restored too |
| `keys.json`, in the data directory | `firm.sqlite` alone is restored, and lacks a revocation | A restart while the store is down |
| A lone node's table, blocks, audit log and grades as files | SQLite on the same disk proves nothing more, and doubles each write | They are the local log from which the store is filled |

## The cost in release 0.4.0

A decision makes no call to the store. `python -m benchmarks.routing.firm_store` measures a node with one worker and a PostgreSQL on loopback, on a
32-core virtual machine under other load, in three runs of 10 s:

| Decisions a second, in batches | Cores without the store | With it | Oldest record that the store lacked |
|---|---|---|---|
| 300 | 0.06 to 0.07 | 0.09 | 1.1 s |
| 30,000 | 0.16 | 0.23 to 0.24 | 1.9 s |

`router block` took 2.5 s. `audit replay` reads every stored record, and took 6.5 s for 909,000. Erasures use indexes.
