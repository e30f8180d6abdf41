# Grades in the firm store

**Problem.** A grade was a line in one node's file. Behind a load balancer, 96 of 200 grades got 404, because the cost was in the other gateway's database. A lost disk took acknowledged grades with it,
and the client needed a link or a copy of every node's directory.

## Where a grade lives

| Option | Verdict |
|---|---|
| The local file first, then the store in batches | A grade may only be acknowledged after the commit, so the file protects nothing. It would also keep rows that the store refuses as conflicts |
| The store for one machine too | `feedback/` is a documented log that programs read, and SQLite is on the same disk |
| **Files for one machine, and only the store if it is shared** | Chosen. One function decides what is new, a repeat, a conflict or erased, for both |

The store holds each row as its JSON line, so a new column needs no migration. It also holds the keys of decision IDs, because each gateway creates its own token by default.

## How the client reads them

Wrong first idea: a serial number and a cursor. PostgreSQL commits serial numbers out of order, a cursor sees no erasure or expiry, and after a restore it skips rows.

Rows are instead appended to chunks of about 1,024, and each change gives a chunk a random revision. The client compares revisions, and keeps each chunk as a file in its state directory.
That one rule covers new rows, deletions and a restored store. The log reader's cache of unchanged files does the rest.

| CPU seconds, on a busy machine | Fetch | Summarize |
|---|---|---|
| 100,000 grades, first round | 0.86 | 7.9 |
| 100 more, three later rounds | 0.027 to 0.028 | 0.37 to 0.43 |

While the store is down, an upload uses the last copy. Without any, it is refused, since the ledger would retire the missing rows for good.

## A grade right after an outage

The first version answered 404 if the store had no usage for a decision. A client that retries 503s arrives just as the store returns, up to a second before the other gateway has sent its log, and no client retries a 404.
A timeout would have been a guess. Each writer now records when it last had nothing left to send, and 404 requires that every recent writer has done so since the grade arrived. Otherwise the answer is 503.

## A lone `record_feedback`

The hand-off to the log's thread had made it up to twice as slow as in 0.3.4. Letting the caller write would remove its timeout on a stalled disk, so the write became cheaper instead.
In a profile, 26% was the check of the clock offset, mostly building `Path` objects, and 4% a query of an index that is empty until a day has 16,384 rows.
Against 0.3.4, its CPU time was 1.15, 1.33 and 1.52 times before, and a median of 1.05 times (0.81 to 1.24) in seven alternating runs after, on a busy machine.
