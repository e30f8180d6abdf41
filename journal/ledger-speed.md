# The ledger's share of a first round

## Problem

Identity, clusters, groups, cells and blocks took 6.8 of the 26 µs per row of a first upload of 2 million legal texts on one core. The aim was 3.

The limit is about 1.3 µs: two int8 products of 256 by 256 at a measured 0.18 µs each, ten random accesses to the query index at 30 ns, and 283 bytes to fault in and to write.

## Measurement

The batches of `benchmarks.client.first_round --rows 2000000` were recorded once and replayed from memory, so the reader is in no figure. The core was one of a shared AMD EPYC virtual machine
with a load average of 15 to 30. The three versions alternated, and all gave the same summary and the same ledger arrays.

| Version | User s | System s | µs per row, median |
|---|---|---|---|
| Before | 12.3, 10.9, 10.5 | 1.9, 2.8, 2.6 | 6.9 |
| Hash tables in place of sorts in each window, running row counts, no search for feedback copies without a routed row | 9.7, 10.2, 9.3 | 2.2, 2.7, 1.6 | 6.0 |
| `take` and `put` for records, no price work for a model without a change, early exits | 8.2, 8.8, 8.4 | 2.2, 2.2, 1.3 | 5.2 |

| Part, in seconds of one profile each | Before | After |
|---|---|---|
| Identity | 3.5 | 2.3 |
| Signatures | 1.3 | 1.0 |
| Clusters | 1.5 | 1.4 |
| Groups and registration | 1.2 | 1.1 |
| Freezing cells, summing and settling | 4.7 | 2.9 |

**Windows.** Each window counted the rows of all earlier ones, which was quadratic, and sorted its keys five times.

**Records.** NumPy indexes, copies and concatenates structured records field by field. An evaluation takes 188 ns by index and 18 ns by `take`.

**Scans.** A later round tests each stored half word, identifier and run of values against the new rows' keys. `KeySet` puts a Bloom filter without branches before its hash table, and replaces the binary
search of the neighbor filter.

160 rounds of generated histories in CSV, JSON Lines and Parquet, and 20 rounds of up to 90,000 vectors with missing values, repeats, tags, routed rows and price changes, gave the same summaries and
ledger arrays as before.

## What failed

| Attempt | Result |
|---|---|
| Each window's keys in the order of their slots, for fewer TLB misses (`benchmarks/alternatives/sorted_key_search.py`) | 0.82 to 0.84 s with the sort, against 0.83 to 0.90 s |
| Two 32-bit minima in place of one 64-bit minimum for the nearest center | 114 against 68 ns per row |
| 32-bit lanes in the quantization | 10 ns per row |
| Tiles of 256 or 512 rows | No gain: ONNX Runtime packs the weights on each call |
| No `fsync` of the directory for each block, or 16 threads | 0.19 to 0.28 s for 320 MB either way |
| Higher thresholds for glibc's `mmap` and trimming, or no `malloc_trim` | Within the noise |
| No huge pages | 0.5 s more |

## What stands in the way

- The profile is flat. NumPy has 34% of `perf`'s samples, the kernels 16% and ONNX Runtime 7%.
- The operating system has 29%, half of it for zeroing about 2 GB of new pages. The virtual machine returns free pages to its host, so this varied from 1.3 to 3.4 s.
- An evaluation has 112 bytes, so reading one field of all takes 12 ms, and freezing does so over 100 times. A column for each field would save an estimated 0.6 µs per row. It would change every
  user of the records, and was not built.
- The query index takes 0.45 µs per row for two passes of random accesses to 114 MB.
- A summary with 1% new rows in 2 million RouterBench texts takes 1.0 to 1.2 CPU s, against 1.5 to 2.0 before, in three alternating runs that include the reader's gains. The whole command with its blend and
  30 feedback files takes 1.8 to 2.7 CPU s, against 2.1 to 2.7 and a target of 1 s. The ledger has about 0.7 s of that, half of it for scans that grow with the log. The word list and the blend have most of the rest.
