# A large ledger in temporary files

## Problem

A rotation, an edit, an erasure or an answered hold loads the whole ledger. By `tracemalloc`, on 2 million rows, the records take about 280 bytes per row and the temporary arrays about 100.
No single function sets the peak: 28 call sites are within a tenth of it.

## Options

| Option | Result |
|---|---|
| Shorten the largest temporary arrays | At most a quarter of the peak, spread over those sites. Not built |
| Load only some arrays for `erase` and `holds resolve` | The next upload loads all of them, so the peak stays. Not built |
| Subtract retired sums from the totals in a partial pass | The only bounded design. The point of a rotation and each cell's majority depend on all evaluations, so most rules of retirement would need a second form. Not built |
| Stay in the partial pass, and skip the fall-back to the whole ledger | Tried on four generated histories each, against a whole pass. After a rotation, all four uploads still had the sums of about 290 deleted rows, because those are in the totals. After an edit, one of four kept a cell that must retire. So the subtraction is needed |
| **Map the records from unnamed files (chosen)** | No rule changes, and the summaries have the same bytes |

## Results

6 million generated rows of dimension 32, a ledger of 1.5 GB, one thread of a busy machine, two runs each. Anonymous memory is `RssAnon`, sampled every 10 ms.

| Change | Anonymous MiB, before | After | CPU seconds, before | After |
|---|---|---|---|---|
| A twentieth of the log is rotated | 2,365, 2,366 | 1,086, 1,086 | 16.2, 17.8 | 15.8, 15.9 |
| An erasure, and the next upload | 2,261, 2,261 | 795, 795 | 17.2, 17.7 | 17.4, 17.9 |

The peak resident size is the same, 2.4 to 2.5 GiB, because the kernel evicts pages only under pressure. The time under a real memory limit was not measured, and each pass over the evaluations may then read the disk.
The files take 1.5 times the ledger's size while the pass runs.

## What remains

The rest still grows with the log, so `test_rotation_erasure_or_edit_does_not_load_the_whole_ledger` stays a strict `xfail`. `test_large_ledger_is_loaded_into_temporary_files_and_gives_the_same_summaries` covers the files.
