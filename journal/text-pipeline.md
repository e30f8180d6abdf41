# The two passes over a text log

## Problem

After [the last work on it](first-round.md), a first upload and blend of 2 million legal texts took 23 to 26 µs per row on one core. The limit, which
`benchmarks.client.first_round` measures in each run, was 2.0 to 2.4 µs. Everything before the ledger took 16 to 19 µs.

All figures are CPU time on an AMD EPYC (Zen 5) virtual machine with a load average of 15 to 115. The same code varied by 25% between runs.

## Where the time went

µs per row, for both passes. "Before" is from cProfile, which inflates Python, and "after" from py-spy, before the larger batches.

| Part | Before | After | Why it was slow |
|---|---|---|---|
| Labels, and their words | 6.5 | 1.1 | A Python call for each distinct cell of each batch, and a dozen patterns for each new label |
| Text digests and hashes | 2.7 | 0.5 | A Python object and a library call for each text. Any text outside ASCII was folded in Python |
| Splitting words and applying the word list | 2.9 | 1.7 | The second pass split each text twice |
| Counting words | 0.7 | 0.4 | Three cache misses for each word |
| Question, tokens and pooling | 1.6 | 1.3 | |
| Finding the text in a cell | 1.0 | 0.3 | A pattern, a trim and a validation for each string |
| Parquet | 1.2 | 1.1 | |
| The blend's sample, without its kernels | 0.8 | 0.4 | Each candidate was embedded at once |
| The rest | 3.7 | 1.6 | |
| **In all** | **21.1** | **8.4** | |

## Changes

`python -m benchmarks.logs.text_passes` on the 2 million rows. Each row adds to the one above. Three cores each ran all versions in turn.

| Version | µs per row | Its own gain elsewhere |
|---|---|---|
| Before | 15.6, 16.1, 19.5 | |
| A table of label cells; kernels fold, hash and classify texts | 10.6, 10.6, 11.9 | |
| One split per pass; scans in whole vectors; two counts per word | 8.9, 8.4, 10.1 | |
| Candidates wait for their vectors; the lexicon is built with `map` | 7.6, 8.2, 8.5 | RouterBench with ascending timestamps: 39 to 43 became 31 to 34 |
| Kernels for JSON members and CSV quotes | 7.9, 9.7, 8.1 | JSON Lines: 18 to 19 became 13 to 15. Decoding CSV once: 2.3 became 1.4 |
| No context or fingerprint for a text that is all question; fewer label normalizations | 8.2, 8.5, 7.6 | 0.2 when both shared one core. It is within the noise here |
| Batches of 16,384 rows | 6.3, 7.3, 6.5 | |

| Other logs | Before | After |
|---|---|---|
| 250,000 legal texts: Parquet | 20 to 22 | 8.8 to 9.6 |
| CSV | 20 to 25 | 10 to 12 |
| JSON Lines | 26 to 31 | 12 to 16 |
| Typographic quotes in most texts | 28 to 30 | 8.2 to 11 |
| Each text inside JSON messages (one run) | 32 | 19 |
| 150,000 RouterBench texts | 47 to 50 | 30 to 33 |
| 59,000 untidy rows: controls, JSON, lists of labels, nulls | 38 to 50 | 22 to 28 |
| 20,000 rows in a new process, in seconds without imports | 2.0 to 2.3 | 1.4 to 1.7 |
| 20 million rows with up to 660,000 labels (one run) | Not run | 7.9, in 777 MiB |

The whole first round went from 46.0, 48.7 and 51.2 s to 23.3, 24.3 and 25.5 s, with the ledger's changes of the same time. The summary and the blend
had the same bytes for the 2 million rows, RouterBench, and the untidy rows in all three formats. So did the output of the JSON and CSV readers for 23,000
small random files. The node's embedding, excerpt and digest cost the same for single texts, and about 9% less in groups of 64.

Code generated for AVX2 alone gave the same rows, in 10.1 µs instead of 22.9 for the 250,000.

**Labels.** A cell's XXH3 leads to its digests, in a table that lasts for the process. A table of 262,144 cells that kept their texts started anew several times in the 20 million
rows, which took 13.8 µs per row. It now has up to a million cells and no texts.

**Hashes.** XXH3 is written out in Numba, because the library needs a Python object for each text: 0.35 µs for a text and its ID, against under 0.2. A test compares both
for each size up to 3,199 bytes.

**The sample.** Candidates wait as text, up to 48 MiB or eight times the sample. Then the first rows of each stratum are embedded, until the others lie behind a dropped row.

**Batches.** An earlier trial of 16,384 rows was within the noise, because the cost per distinct label hid it. With 2,048, 4,096, 8,192 and 16,384 rows the passes
now took about 10.3, 8.6, 7.6 and 6.6 µs. The first figure is scaled from a run on a shared core. Three things depended on a batch's bounds:

- The order of label copies changed the summary, so the ledger still gets them after every 4,096 rows.
- Whether `1.500` is ambiguous depends on the other cells. So the second pass has large batches only for Parquet with typed numbers.
- Three threads took 300 MiB more. The threads now share 24,576 rows.

## Costs

A fresh installation compiles about 4.7 s longer: the text kernels take 15.6 s instead of 10.9, and a first summary of 20,000 rows 24.4 s instead of 19.4. The peak memory of the two passes is 100 to 160 MiB higher.

## What failed

- LLVM intrinsics for 64-byte masks. With them the first change took 15.1 µs per row for 250,000 rows, and in plain Numba also 15.1. They are not Python, and were not kept.
- A loop that copies 64 single bytes. LLVM unrolls it before it vectorizes, which canceled all other gains of the scans. Eight integers are copied instead.
- Hashing and looking up a word in one loop. The load from the table had 58% of that loop's samples. A separate short loop overlaps more cache misses.
- Huge pages for the word table changed nothing.
- Reading labels as Parquet dictionaries would save 0.02 µs per row and pass.
- Inlining XXH3 in the folding kernel compiled it twice, for over a second.

## What stands in the way

- The two passes take three times the limit of the whole round. No loop has over a third of its kernel's samples.
- The second pass repeats about 1.7 µs: Parquet 0.55, the lookup of words 0.6, and digests, labels and classification. Keeping the texts and their words
  would take over 500 bytes per row.
- A cell with JSON messages is decoded in Python in each pass, for about 4 µs. So are labels in metadata.
- RouterBench's texts have 100 words from a large vocabulary, and the lookups and counts miss the L2 cache: 4.0 and 2.9 µs per row.
