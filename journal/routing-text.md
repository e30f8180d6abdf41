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

## Batches in slices

A batch is a generator that yields between steps, and all batches together get one slice per loop iteration. Its records
are written at the end, so its IDs stay consecutive. If the table changes before that, it starts again.

| Slices | Result beside 15,000 single queries/s |
| --- | --- |
| 50 µs | On a busy machine, iterations took milliseconds and batches starved: 342 ms for 512 vectors. |
| Half of the previous iteration, in steps of 128 rows | p99 of bursty texts beside 50 vector batches/s: 2.4 to 6.9 ms, against 1.3 to 2.4 alone. |
| **A quarter, in steps of 32 rows while single queries arrive** | p99 of Poisson vectors beside 10 batches/s: 0.68 ms, against 0.40 alone. |

The last two rows used different loads, so they do not isolate the step size. A thread would not help on one core, because
the scheduler's slices are longer than ours. The price is that a batch of 512 takes 10 ms on a busy worker, and that
pipelined batches need [their own rule for shedding](routing-regressions.md).

Slicing broke the exploration cap, which the fault campaign found: the schedule counted rows of batches that were restarted.
It now follows the audit log's sequence numbers.

A JSON batch is cut into rows by regular expressions, because msgspec checks a list's length only after building it. The
120 MB batch is refused at its first row, and the worker peaks at 320 MiB.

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
