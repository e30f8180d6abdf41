# A first log in steps

## Problem

The first upload of 20 million rows peaked at 9.9 GiB, against a target of 2 GiB. The peak was 1.6 GiB for 2 million rows and 2.6 GiB for 4 million, so about 490 bytes grew with each row.

| Part | Bytes per row |
|---|---|
| The ledger: evaluations 112, signatures 32, rows 32, identifiers 48, group means 26, queries 20, cells 13 | 283 |
| While the log is read: the query index and the index of text digests | 73 |
| Afterwards: the temporary arrays of freezing and summing | About 200 |

The pass that counts words stayed at 0.7 GiB for all 20 million rows.

## Options

| Option | Verdict |
|---|---|
| Narrower records | The whole allowance is about 50 bytes per row, and the query index alone takes 57. Not built. |
| Map the arrays from files | Freezing makes over 100 strided passes over 2.2 GB of evaluations. Under a real limit each would read the disk again, and the temporary arrays would remain. Not built. |
| Rewrite each rule for parts of the arrays | About 35 functions, most of them privacy rules. Not built. |
| Commit several rounds | The later ones would hold rows as suspected rewrites of earlier ones and give them the table's period, and a kill would leave half a first log. |
| **Steps on a partial ledger, with one commit (chosen)** | It reuses the [partial ledger](round-cost.md), so each rule still exists once. |

## Design

The first 2,097,152 rows are one pass over the whole ledger, so a log of up to that size has the bytes that it had before. If the log goes on, the records are written to blocks and
freed. Each further step buffers 786,432 rows as int16 vectors, loads the stored queries that they may be, and runs the same code on a partial ledger. Steps end at windows, so the
result depends on neither the files nor the threads. Every step has the ledger sizes from before the pass, so no row counts as an earlier one. The steps share one hold for each cause.

**One commit.** No manifest names a step's blocks until the pass has ended. A failed pass or a preview deletes them when it releases the lock. After a kill, the next holder of the lock
does, as does an erasure, because the blocks hold signatures and label hashes. A killed first upload starts again from its first row.

**What a step loads.** A later round loads every stored query within 12 bits of a new row. In 500,000 RouterBench texts, 3.6% are that near to one of 500,000 others. No row of a first log is
missing or rewritten, so a step needs only what the query index would hold: the first 8 queries under each key. Only a row whose source differs from an earlier step's, such as a node's
feedback, gets the wide search.

**Fallback.** Where a partial ledger raises `PartialLedgerError`, the pass starts again on the whole ledger, with the old memory. That happens if a declared key has two different queries, a file is
replaced during the read, or a step needs over 786,432 stored queries, as in a log that has every query once for each model, sorted by model. A first log after an erasure takes one pass from the
start: an erased row withholds its near copies anywhere in the log.

**What differs from one pass.** Groups and cells end at the steps. A query that a later step repeats on the same model keeps its frozen mean, as it does in a later round. For 8 million generated vectors:

| | One pass | Steps |
|---|---|---|
| Signatures, rows and text digests | | The same bytes |
| Released queries; evaluations | 7,744,971; 7,765,844 | 7,744,971; 7,765,845 |
| Inertia | 0.32276 | 0.32272 |
| CPU seconds; peak MiB, one run each | 77; 4,497 | 68; 1,670 |

One pass held one row more. The likely cause, which was not traced, is a collision of two IDs in the index's 36-bit keys: a step compares all 64 bits.

## Results

`benchmarks.client.rounds --rows 20000000 --one-process` on one core of a shared AMD EPYC virtual machine with a load average of 20 to 30. Two runs, of which the first
lacked the last `malloc_trim`. They include the reader's gains of the same release. "Before" is from [an earlier run](first-round.md#20-million-rows) under a higher load.

| Round | Before: CPU s, peak MiB | Seconds | Peak MiB | Target |
|---|---|---|---|---|
| First upload | 947, 9,867 | 583, 574 | 1,835, 1,768 | 2 GiB |
| First feedback | | 5.1, 4.3 | 1,295, 1,179 | |
| Unchanged, a new model or a new price | 0.3 to 0.4, 1,142 | 0.3 to 0.5 | Up to 1,337 | 2 s |
| 30 late grades | 2.5 to 3.2, 1,111 | 2.4 to 2.7 | Up to 1,120 | 2 s, missed |
| 1% new | 35 to 42, 1,782 | 15.4, 18.2, 18.2, 19.3 | Up to 1,588 | 20 s in 2 GiB |

| Change | Gain by itself |
|---|---|
| Steps of 1,048,576 rows | 20 million rows: from 9,867 to 2,206 MiB, rising by 35 MiB with each step |
| Steps of 786,432 rows, `malloc_trim` between the phases, and untouched zeros for the means of loaded groups | 1,835 MiB, which was the peak of the first step. The last two alone took the seventh step of generated vectors from 1,545 to 1,333 MiB |
| `malloc_trim` before the first step's freezing | 1,768 MiB |
| In a later round, one copy of all rows' values in place of three | Not measured apart |

`tests/unit/client/test_first_log_steps.py` compares generated first logs with one pass, continues them for later rounds, and fills the disk at every fifth write. A real process with 3.4 million vectors
was killed with SIGKILL while it wrote each of its three steps, and then released the bytes of an undisturbed one. With 3.5 million texts, 1 and 8 threads released the same bytes, at 1,710 and 1,732 MiB.

## Wrong guesses

- That the freed windows would make room for a step's records. They stayed in glibc's heap, while the records got new mappings.
- That a loaded query costs twice its 283 bytes. It cost 1,100, because its group got a mean of zeros that was then copied.
- That the benchmark's log has few near copies. Texts that share their longer half are held as similar rows: 1% of 2 million and 3% of 20 million, also in one pass. Its check of the released share now counts them apart.
- That a round after the first had become slow. Another run had made hard links to the log's files during the read. That sets their change time, so they were read again.

## What stands in the way

- Each step scans the stored signatures and identifiers and reads most blocks, so a part of the time is quadratic. The early steps took 14 s and the late ones 19 s, so that part is about 60 of the 574 s. A row takes 29 µs, against 23 in a log of 2 million.
  An index on disk would remove it.
- A rotation, an erasure, an edit and the answer to a hold still load the whole ledger, which takes over 5.7 GB for 20 million rows, now [in temporary files](whole-ledger-memory.md). `test_rotation_erasure_or_edit_does_not_load_the_whole_ledger` is an expected failure.
- The wide search of a later round falls back to the whole ledger above 524,288 affected queries.
