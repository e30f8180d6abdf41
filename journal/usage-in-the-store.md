# Usage in the firm store

**Problem.** Each data directory had its own SQLite file, spool files and a snapshot of the spend. A lost disk took the month's spend with it, and no report covered two gateways.
Every entry also blocked the event loop on a hand-off to a writer thread, twice for each request. A prototype with group commits had reached 2.7 times the rate, with 2.2 context switches per request instead of 29.

## Design

A process is a *writer*. Its entries go to a local log and to a queue for the store, each with a thread of `RecordLog`. With a shared store, a reply waits for the commit, and with SQLite or during an outage for the log.

| Question | Rejected | Chosen |
|---|---|---|
| Exactly once | A cursor alone: a cloned directory would have two writers behind one cursor | The decision ID is the key, and only new rows add to the sums. The cursor skips what may have expired, and shows that a log was restored |
| Waiting for SQLite too | A transaction for each reply, with all workers behind one lock | Readers add the logs' records that the store lacks, so the report also works on a full disk |
| Sums | Grouping 31 days of rows for each report | Monthly and daily totals in the same transaction. Rows without labels have 8 shards, since every writer would wait for their locks |
| A call that was not billed | An entry that cancels the estimate. An old log would revive the estimate | A record with the outcome `refused` or `unsent`. It also shows which providers received a text |
| Calls without an answer | The suffix " overhead" on the model's name | The column `outcome` |
| A long outage | A limit on the queue, and then refusals | Beyond 200,000 entries the oldest leave the memory, and are read from the log later |

A writer whose heartbeat stops is a gap until it returns or its log is read. A log that is older than the store's cursor closes nothing, and its open calls are dropped, because they may have ended unbilled.

Migration moves the totals first, in one transaction, so that a budget applies while millions of rows follow. An earlier backup of a migrated database is recognized by its latest record.

## CPU time

`python -m benchmarks.gateway.cpu_per_request` ran the commit before this change beside the same commit with it, in turns. The load average was 65 on 32 cores, which made everything about four times slower, so trust the ratios.
Cells are medians of three runs in µs. The runs of a cell were within 10% of its median.

| | Before | SQLite | PostgreSQL | Before, budget | SQLite, budget | PostgreSQL, budget |
|---|---|---|---|---|---|---|
| 128 callers | 1,622 | 1,154 | 1,361 | 2,056 | 1,293 | 1,547 |
| The same, later turns | 1,760 | 1,230 | 1,545 | 2,298 | 1,363 | 1,827 |
| One caller | 2,597 | 2,580 | 6,960 | 5,623 | 2,676 | 7,461 |

A lone request on PostgreSQL pays for a whole transaction: 8 statements and a timer thread, 3.4 ms on that machine. In a batch of 2,000, a record takes 10 µs. [A pipeline](gateway-profile.md#postgresql) has since replaced that.

| Change | Gain by itself |
|---|---|
| Group commit, as first built | 0.80 of the earlier time with 128 callers, 0.72 with a budget |
| One hand-off to the log for each event loop iteration, and cached prices for reservations | 0.80 to 0.71, and 0.72 to 0.63. The log's thread had woken for nearly every entry, because each read of the shared hash table releases the interpreter's lock |
| In SQLite, bound parameters instead of `json_extract` for 28 columns | 50 to 26 µs per record |
| Flushing the estimates too, so that `fsync` would pace that thread | None: 135 and 155 µs. It stayed, because a power loss now leaves no call uncounted |

`RETURNING` was dropped in SQLite. The driver releases the interpreter's lock for each row of a result, and a busy event loop can then keep it for 5 ms.

What remains is spread evenly: in a profile, no function of this path has over 3%. The target of 5,000 requests a second needs the rest of the request path to become cheaper.

## Gaps in the report

A worker that has been silent for 6 s is listed as a *gap*, until it is heard again or another worker reads its log. The report lacks that worker's open calls, and those that it finished while the store was down.

## When a record is durable

A worker logs a call's estimate in `DATA_DIRECTORY/usage/` before it sends the call, or under `/dev/shm` while that disk is full or stalled. The store counts each record once.

| Store | A reply ends once its record is | Lost |
|---|---|---|
| SQLite | Flushed to the log | With the disk, everything |
| Shared | Committed in the store | With a machine, its open calls |
| Shared, but down | Flushed to the log | With a machine, also the calls since the outage began |
