# Making a client's round cost what is new

## Problem

A firm uploads in every round, perhaps every 5 minutes, and its log barely changes in between. Each round still cost time in
proportion to the whole log. The targets for 2 million texts are 1 s for an unchanged log, a new model, a new price or 30 late
grades, and 3 s for 1% new rows. For 20 million they are 2 s and 20 s, in 2 GiB.

## Where the time went

`python -m benchmarks.client.rounds` with 2 million texts of 570 characters, a PostgreSQL store and every default. The client
had 3 cores of an AMD EPYC virtual machine whose load average was 40 to 150. One run, a new process for each round, imports
excluded. Times are seconds. The last four columns are timed calls within the elapsed time, and the blend includes its store calls.

| Before | Elapsed | CPU | Blend | Store | fsync | Coordinator | What it repeated |
|---|---|---|---|---|---|---|---|
| First upload | 90.3 | 132.1 | 0 | 10.7 | 1.9 | 0.04 | |
| Unchanged | 23.2 | 41.8 | 20.1 | 0.7 | 0.02 | 0.06 | The blend embedded the whole log. The log was hashed and the ledger loaded. |
| 1% new | 48.3 | 63.5 | 21.0 | 6.0 | 0.7 | 0.07 | Also the word counts, from the first row |
| New model | 68.8 | 130.7 | 20.6 | 1.0 | 0.4 | 0.07 | The pool was part of every segment's fingerprint, so everything was read. |
| New price | 26.4 | 47.5 | 22.9 | 0.8 | 0.03 | 0.08 | As unchanged |
| 30 late grades | 70.1 | 102.2 | 21.9 | 1.1 | 0.06 | 0.08 | Also the word counts, and each of the 30 files whole |

The table below is from one process, as in `client run`, with medians of 3 rounds. Other work shared the client's cores for part
of it, which is why some rounds take longer than their CPU time and their waits together.

| After | Elapsed | CPU | Blend | Store | fsync | Coordinator | 20 million rows without a store: elapsed, CPU |
|---|---|---|---|---|---|---|---|
| First upload | 133.6 | 125.4 | 0 | 3.6 | 2.1 | 0.05 | 1,013, 1,335 |
| Unchanged | 0.98 | 0.32 | 0.39 | 0.35 | 0.06 | 0.07 | 0.45, 0.34 |
| 1% new | 5.13 | 4.10 | 1.27 | 0.61 | 0.13 | 0.08 | 30.8, 45.3 |
| New model | 0.86 | 0.35 | 0.49 | 0.54 | 0.03 | 0.08 | 0.37, 0.28 |
| New price | 0.80 | 0.34 | 0.30 | 0.24 | 0.10 | 0.10 | 0.40, 0.31 |
| 30 late grades | 2.01 | 1.64 | 0.53 | 0.37 | 0.06 | 0.08 | 4.25, 5.13 |

The last column predates most changes under "Wrong guesses". The rounds without new rows meet their targets, and the two with new
rows miss theirs. With a new process for each round, as in the first table, all miss: in two rounds each, an unchanged log, a new
model or a new price took 1.3 to 1.6 s, 30 late grades 3.4 to 3.5 s, and 1% new rows 5.5 to 5.7 s. That run's first upload took
102 s and 132 CPU s.

The limit of an unchanged round is one `stat` for each file and a few round trips, about 10 ms. That of a first upload is to read
the bytes, embed them and take one assignment product, about 4 µs of CPU for each row. The first upload takes 65 µs for each row,
as before this work. Its profile on one core is flat:

| Part of a first upload | Share |
|---|---|
| The pass that counts words, which must end before any row is embedded | 40% |
| The second pass: the word list 15%, embedding 10%, other conversion 10% | 34% |
| The ledger: identity, clusters, groups and blocks | 10% |
| Within both passes: text digests 11%, three runs of the name filter 11%, Parquet 5% | |

## Design

**Segments.** The ledger, the word counts and the blend's sample each record the segments that they have read, and compare them
with one listing (`client/segments.py`). A text file whose recorded prefix is intact continues at its offset. A digest is reused
while the file's inode, size and change time are the same, unless the change time was under 2 s old when it was hashed. The
modification time would not do, since a program can set it. A segment records the model names in it, and is read again only if
one of those gets another meaning. So a new model or price invalidates nothing.

**Running totals.** Word counts are sums, and the blend's sample is the first rows of a fixed order, so both can take more
rows. Neither can give rows back: when a segment leaves the log, both are computed again. They are caches, without fsync, and an
erasure deletes them.

**A partial ledger.** Released sums are frozen, so nearly all of a summary is the same in every round. The ledger stores these as
totals by cluster, model and period. A pass loads only the waiting queries and those that a new row may repeat, copy or
contradict, renumbers them, and runs the same code as a whole pass. Changed records are stored as patches. Wherever that code
would need another record, or has changed one that a total depends on, it raises `PartialLedgerError`, and the pass is repeated
on the whole ledger. Nothing is saved before then.

The alternative was an incremental version of each rule: withdrawal, holds, edits, erasure, ageing, price changes. It was not
built, because each privacy rule would then exist twice. The fallback keeps one copy and makes the rare cases slow. A partial pass
no longer verifies every block, so each one verifies another 32 MiB.

**Upload by digest.** The client names the receipt of an upload with the same content and the digest of the new bytes. The
coordinator rebuilds the bytes from its copy, compares the digest, and passes them to the ordinary accepting transaction. So that
transaction, the manifest and the receipts are unchanged. A reference to the old row would also save the write, but retention and
erasure would then need reference counts. The request takes 372 bytes, in place of 560 to 690 KB.

**History.** The coordinator deletes rounds, manifests, receipts and tables after `history_days`. A migrated store gets the maximum, because the
default would delete its old rounds at the first start, before the operator could change it. The client keeps the bytes of
its last 100 uploads and of the last 24 hours, and one record for each earlier day.

## The invariant

`tests/unit/client/test_incremental_rounds.py` generates histories of appends, rotations, edits, erasures, changes of prices and
pools, and crashes. After each step it compares the incremental client with one that reads and loads everything. Sums may differ
by 1e-12, from the order of addition. 60 histories of 24 steps pass (`FEDROUTER_HISTORY_COUNT=60`).
The 6 histories in CI fail without the check of settled records, without the search by signature, or without the rows that
duplicates are compared with.

## Wrong guesses

After the redesign, a round with few new rows was all fixed costs, and none was where the plan expected it.

| Change | Gain by itself |
|---|---|
| No compression of ledger blocks and blends in PostgreSQL, and appends of up to 64 KiB in the manifest | Store time from 1.2 to 1.8 s down to 0.4 to 0.65 s |
| No threads for a tiny batch, and word counts saved only after 5,000 new texts | 30 late grades from 2.8 to 1.8 CPU s |
| Sorting and hash filters in place of `np.unique` and `np.isin` | 1% new rows in 20 million from 47 to 41 CPU s, one run each, the first under py-spy |
| One listing of each directory, and one `realpath` for each file | An unchanged log of 3,000 files from 1.1 CPU s to 0.4 to 0.8 |

## What stands in the way

[first-round.md](first-round.md) continues from here.

- Any new text derives the word list again from 73 MB of counts, which takes 0.5 s, and changes the blend, whose 11 MB go to the
  store whole. Most words' verdicts cannot change, but each depends on the number of texts in every bucket.
- New rows are compared with the stored signatures and identifiers in one sequential scan, so that part grows with the log. With
  200,000 new rows in 20 million, py-spy's samples of all threads were 20% in that scan and 16% in the search for repeated runs
  of values, against 20% in converting and embedding the new rows.
- A rotation takes the whole ledger into memory, and counts and samples the whole log. Counts and samples for each segment would
  avoid the read, but a text counts once across segments.
- The design added about 1,400 lines to `client/`, because the whole pass remains as the fallback.
