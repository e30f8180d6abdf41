# The cost of a firm's first round

## Problem

On [400 machines](full-size-run.md) the first round took 358 s against a limit of 11 s. The largest firm's first upload cost 75 µs
per text, and its first blend read and embedded the whole log again, which delayed its next upload by 103 s.

## Where the time went

`python -m benchmarks.client.first_round` with 1 million legal texts of 236 bytes, 19,000 matters and 14,000 clients, in one Parquet
file, on one core of an AMD EPYC virtual machine. The process computed for over 96% of the time, and the rest was `fsync`. The
machine's load average was 30 to 140, and the same code varied by up to 30% between runs. The limit is 2.3 to 3 CPU s, measured in each
run: decoding the file once, adding a vector for each token, and one product with 256 centroids.

The figures are seconds of py-spy's samples, and so µs per row. They include a warm-up on 20,000 rows, of 1.7 s before and 2.9 s
after. "Before" already reads without threads, because a second thread on the same core distorts the samples.

| Part | Before: word counts | Upload | Blend | After: word counts | Upload | Blend |
|---|---|---|---|---|---|---|
| Parquet, and the file's digest | 0.7 | 0.7 | 0.6 | 0.5 | 0.7 | |
| Labels | 4.2 | 2.6 | 2.2 | 3.0 | 1.3 | |
| Finding the text in a cell | 1.2 | 1.5 | 1.4 | 0.6 | 0.6 | |
| Text digests and hashes | 1.4 | 1.8 | | 1.0 | 1.6 | |
| Counting words | 5.6 | | | 2.4 | | |
| Applying the word list | 0.4 | 4.7 | | 0.1 | 2.8 | |
| Embedding | | 2.9 | 3.1 | | 2.7 | |
| Selecting the blend's rows | | | 1.1 | | 0.9 | 0.1 |
| Other columns | 0.3 | 1.5 | 0.8 | 0.1 | 1.4 | |
| The ledger, which this work did not change | | 4.6 | | | 6.3 | 0.1 |
| Loading the embedder, the lexicon and the kernels | 0.3 | 0.3 | 0.1 | 1.1 | 0.7 | 0.1 |
| **In all** | | | **44.1** | | | **27.9** |

The ledger's row shows that the machine was about a third slower in the second profile.

## Changes

Each row adds to the one above. The first and the last alternated three times, and the others ran once between them.

| Version | Summary, CPU s | Blend | In all |
|---|---|---|---|
| Before | 32.2, 42.3, 42.8 | 15.4, 13.6, 12.0 | 47.6, 55.9, 54.8 |
| No reader thread on one core | 43.4 | 14.3 | 57.7 |
| Kernels count and remove words; each label is looked up once per batch | 32.7 | 12.4 | 45.1 |
| A batch's texts stay in one Arrow array | 24.4 | 12.4 | 36.7 |
| The upload's pass fills the sample; the count reads fewer columns and has rows only for used words | 23.5, 25.1, 24.2 | 0.13, 0.14, 0.12 | 23.6, 25.2, 24.3 |

All five versions released the same bytes for this log.

**Words.** A text was split into words seven times: twice for the counts, three times for the word list, and by the embedder's filter in
the upload and in the blend. Now it is split once for the counts and twice for the word list, whose output goes straight to the
tokenizer. Without the second filter, a text that loses no word to the list has exactly the vector on which a node routes.

**Arrays.** One anchored pattern finds the cells that may be JSON, Python text or empty, and only those become Python strings. A
property test compares each array operation with the function for one text.

**The sample.** It kept the rows with the lowest hashes of their vectors, so every row had to be embedded. It now orders texts by the
hash of the text, and remembers the first dropped key of each stratum. Only rows before that key are embedded. Repeats are still
found by their vectors. So a question that recurs with other names is now more likely to be in the sample, once. A log of vectors is
ordered as before. A blend that must read the log itself takes 6.2 µs per row instead of 13. For 8 firms of 100,000 legal texts (seed 5),
regret x 1,000 with the blend was 50.2 with the old order and 50.5 with the new, a difference of 0.22 with a standard error of 0.12.

The upload's vectors cannot serve the blend, because they lack the firm's own words. Embedding a second time only the texts that lost
a word would have kept the old sample, at an estimated 2 to 3 µs per row. That was not built.

**Requests.** `client run` has one connection. A poll that reports a new round or table leads straight to the upload or the blend, and each
asks for the status once, under the ledger's lock. A round took five status requests and now takes two. This was not timed apart.

## Later rounds

With 2 million RouterBench texts of 570 characters on one core and no store, medians of 3, in seconds:

| Round | [Before](round-cost.md), 3 cores and a store | The changes above, but for the counts' rows | Final |
|---|---|---|---|
| Unchanged, a new model or a new price | 0.8 to 1.0 | 0.3 | 0.3 |
| 30 late grades | 2.0 | 1.1 to 1.6 | 1.2 |
| 1% new rows | 5.1 | 2.5 to 3.9 | 2.7 |

The store took 0.2 to 0.6 s of the first column. The counts were 95 MB of mostly zeros, and now have a row for each word that occurs.
The test for concentration runs a further step only for the words that passed the earlier ones. Their gain in time is within the noise,
and the peak memory of such a round fell from 1,190 to 840 MiB.

## Small logs

Whole commands of `client upload` on one core, with imports, before the two changes below:

| Log | Seconds |
|---|---|
| The README's 300 rows; with no compiled kernel | 4.6; 23 |
| 20,000 legal texts: Parquet, CSV, JSON Lines | 5.2, 6.3, 6.2 |
| 250,000 | 10.5, 10.2, 16.5 |

The worst gap of every run was the garbage collector: 1.4 s at the interpreter's exit, and about 0.5 s before. With `gc.freeze` at the exit and a higher
threshold, the 300 rows took 2.7 and 3.2 s, alternating with 4.7 and 4.6. JSON strings without an escape now only lose their quotes, which
took a read from 5.9 to 7.7 µs per row down to 4.0 to 6.1. Parquet takes 0.6.

## Wrong guesses

- One pass. A word's verdict needs the counts of the whole log, and keeping the texts between the passes would take 5 GB of memory for
  20 million rows, or put them on disk. The second decode costs only 0.6 µs. The repeated work around it was the cost.
- Python at 0.1 µs per operation on a text. On this machine one test of three conditions took 0.6 µs.
- Batches of 16,384 rows instead of 4,096 halve the distinct labels per row. They took 22.0 against 23.9 s in one run each, which is within the noise, for four times the
  memory per thread. Reverted.
- Higher thresholds for glibc's `mmap` and trimming changed nothing: 6.9 s for 250,000 rows either way.

## What stands in the way

[text-pipeline.md](text-pipeline.md) continues from here, for everything before the ledger.

- The first round is at 9 times its limit, and no line has over 7% of the samples. The text kernels take about 7 µs per row, and the ledger 5 to 6.
  Labels and digests are still computed in both passes.
- A log with ascending timestamps and under 30,000 rows per month makes every row a candidate, so each is embedded twice.
- After a rotation or an erasure the blend reads the log itself, and a round that opens meanwhile waits for it: 12 s for 2 million rows.
- Any new text derives the word list again, which takes 0.5 of the 1.2 s of late grades. A stale list would keep a new party's name.
- The first command of an installation compiles kernels for 18 s. Interpreting them would not help a small log, because the lexicon's table has
  to hash every form of the allowlist.

## 20 million rows

One run of `benchmarks.client.rounds --rows 20000000 --one-process`, on a core that it shared at load averages of 50 to 165. So only the CPU seconds mean anything, and they are high too.

| Round | CPU seconds | Peak MiB | Target |
|---|---|---|---|
| First upload | 947 | 9,867 | |
| Unchanged, a new model or a new price | 0.3 to 0.4 | 1,142 | 2 s |
| 30 late grades | 2.5 to 3.2 | 1,111 | 2 s, missed |
| 1% new | 35 to 42 | 1,782 | 20 s in 2 GiB, missed in time |
