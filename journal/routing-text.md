# Text, batches and probes on one event loop

## Problem

With a static embedder a text costs microseconds, so the node can embed on its event loop. Anything slow on that loop
then delays every query: a batch of 512 raised the p99 of single queries to between 2.7 and 4.1 ms, 50 connections that
pipelined `/metrics` stalled a worker for 15.6 s, and a 120 MB batch took 2.8 GiB before it was refused.

## Text

The first version decoded each text request with msgspec and packed its options in Python. `perf` gave the interpreter 23%
of a worker's time with text, which is three times as long per request as with vectors. The parsing kernel now cuts the
text and `input_tokens` out of a body, as it did the embedding, so both reuse the cached options. One library call decodes
all texts of a group. Texts also have thousands of different lengths, so the cache of request heads grew from 2,048 to
16,384. We did not time these two changes by themselves on a quiet machine.

The roofline is nginx's 10 µs per request, plus 8.8 µs to embed and 2.8 µs to decide, or about 46,000/s on Zen 3. The
node reaches a median of 0.81 of it.

At the peak rate, writing replies takes 31% of a worker, polling and reading 10%, tokens 12%, pooling 10% and finding the question
5%. We guessed that the embedder waits for memory. These attempts, in µs per text on Zen 5 with a cold L2 cache, show that it
hardly does:

| Kernel | Change | In groups of 64 | In groups of 2 |
| --- | --- | --- | --- |
| Tokens | None | 3.4 | 4.7 |
| | Load each word's slot in a separate pass | 3.6 | 4.9 |
| | Also try the longest piece first | 3.6 | 4.8 |
| Pooling | None | 1.4 | 3.0 |
| | Load each vector's cache lines in a separate pass | 1.8 | 3.2 |
| | `llvm.prefetch` through a Numba intrinsic | 1.4 | 2.3 |

The last one would save 1% of a request at moderate load, and was not kept.

In a long text, half of the time went to scoring every run of sentences. An exact upper bound now ends most runs early. Finding the
question after a page of prose fell from 79 to 41 µs, and after the benchmark's documents, which consist of other questions, from
143 to 132 µs. The results were identical on 34,684 questions and 30,000 random mixtures of questions, prose and code.

A body above 48 KiB went through the general decoder. It now uses the parsing kernel too. A prompt of 150 KB on an otherwise idle
node took 1.7 ms (1.6 to 1.8) instead of 1.9 (1.5 to 2.0), in five runs on a busy machine.

## Batches in slices

A batch is a generator that yields between steps, and all batches together get at most one slice per loop iteration. Its records
are written at the end, so its IDs stay consecutive. If the table changes before that, it starts again.

| Slices | Result beside 15,000 single queries/s |
| --- | --- |
| 50 µs | On a busy machine, iterations took milliseconds and batches starved: 342 ms for 512 vectors. |
| Half of the previous iteration, in steps of 128 rows | p99 of bursty texts beside 50 vector batches/s: 2.4 to 6.9 ms, against 1.3 to 2.4 alone. |
| A quarter, in steps of 32 rows while single queries arrive | p99 of Poisson vectors beside 10 batches/s: 0.68 ms, against 0.40 alone. |

The last two rows used different loads, so they do not isolate the step size. A thread would not help on one core, because
the scheduler's slices are longer than ours. The price is that a batch of 512 takes 10 ms on a busy worker, and that
pipelined batches need [their own rule for shedding](routing-regressions.md).

With texts, a step took 80 to 480 µs and followed every iteration, also in a burst of single queries. Now the quarter is credit,
which a batch may spend only after an iteration that is short relative to that credit. So slices fall into the gaps between bursts,
and still cannot starve. These are medians of 12 runs on Zen 3, at 15,000 texts/s beside 10 batches of 512 texts/s. Four such nodes
ran at once, and the p99 of texts alone was about 1.4 ms.

| Rule | p99 of single texts, ms | p50 of a batch in three sets of runs, ms |
| --- | --- | --- |
| A slice in every iteration; steps of 32 rows or 8 KiB | 3.4 (1.1 to 8.4) | 53; 75; 128 |
| Twice the share, and steps of 16 rows or 3 KiB (`unconditional_slices` of `node_variants`) | 6.5 (1.8 to 13) | 38; 58; 61 |
| Credit; steps of 32 rows or 8 KiB | 2.6 (1.2 to 8.8) | 75; 114; 141 |
| **Credit; steps of 16 rows or 3 KiB** | 2.3 (1.2 to 4.9) | 121; 145; 277 |
| The same with a share of 0.15 | 2.0 (1.0 to 3.8) | 340; 579; 626 |

So the rule only moves delay from single queries to batches. The batches add a third to the number of texts, on a core that the single
ones already keep about 90% busy. No rule reached 1 ms there, and the last one lets batches pile up.

Slicing broke the exploration cap, which the fault campaign found: the schedule counted rows of batches that were restarted.
It now follows the audit log's sequence numbers.

A JSON batch is cut into rows by regular expressions, because msgspec checks a list's length only after building it. The
120 MB batch is refused at its first row, and the worker peaks at 320 MiB. Cutting and decoding one text took 3.8 µs, against 0.7 µs
for msgspec alone, so one match now takes up to 16 texts.

## Probes

Caching `/metrics` would make it stale right after an action, and would not bound the cost of writing replies. Probes wait
in one queue instead, which answers 16 every 20 ms with one rendering. Under the flood above, the slowest of 2,000
decisions took 9 ms on a busy machine.

## A new machine

Compiling takes about 30 s. Loading kernels in each worker would lose the memory that forked workers share, so the
supervisor still loads cached kernels, and Numba's `numba:compile` event tells it about a miss. Workers then run the kernels'
Python sources and compile in a thread. That thread waits for the first table, because the follower has a low priority and
would get a tenth of a shared core. The first decision takes 1.6 s instead of 16. A restart takes 1.3 s instead of 0.7; the
node no longer patches Numba's cache to skip its imports.
