# Winning back the cost of text, slices and long decision IDs

## Problem

[Text and batch slices](routing-text.md) and [self-contained IDs](self-contained-decision-ids.md) made four paths slower
than in release 0.2.1: pipelined batches under overload, raw batches, `Router.route` and a restart. Four new figures had
no headroom: texts and feedback per second, single texts beside batches, and a 150 KB prompt.

Unless a section says otherwise, the figures are from one core of a Zen 5 machine with a load average of 20 to 75, and the
variants alternate. That machine had no instruction counters, and its CPU times varied by a factor of two.

## Profiles

These are shares of a worker's time, from `perf` and `py-spy`.

| Load | Where the time went |
| --- | --- |
| Raw batches of 256 | Region search 29%, building one string per ID 15%, encoding those as JSON 7.5%, model choice 5.5%. |
| Texts | Writing replies 30%, the embedder's kernels 27%, polling and reading 10%, the decision's kernels 7%. |
| Feedback | The operating system 39% and the interpreter 38%. `fsync` is 3.5% and SQLite 2.5%. |

We expected feedback to lose time in handing the interpreter lock between threads. It has only 0.11 context switches per
row. Neither it nor the text path has one large avoidable cost.

## Pipelined batches

A worker reads one batch of a connection at a time. So the limit on waiting batches never saw a pipelined backlog, which
was in the senders' buffers. A lower limit for everyone would refuse a bulk job with many connections, although its
connections bound its backlog.

During a deferred reply, a connection already reads the start of its next request. That tells the two cases apart. A batch
is now refused if another request is behind it, other batches of over 2 MiB are unfinished, and 32 MiB have arrived since
none was. The last batch of a pipeline, which has waited least, is served.

| Twice the peak for 1.5 s, five runs | p99, ms | Goodput, of the peak |
| --- | --- | --- |
| Batches wait | 1,370 (1,180 to 2,180) | 0.97 (0.68 to 0.97) |
| **Batches are shed** | 103 (84 to 140) | 0.66 (0.54 to 1.17) |

The second row also has the ID kernel below, and so a higher peak. The goodput falls because a refused body must still be
received. A backlog on few connections stays below 2 MiB and is not shed; TCP slows its sender.

## Other changes, each by itself

| Change | Result | Kept |
| --- | --- | --- |
| A kernel writes a batch's IDs as JSON. | CPU time per raw row fell from 9.1 µs (5.2 to 9.5) to 4.4 (3.6 to 7.5), together with the next change. The profile explains a quarter, and 2.5% for the next change; the rest may be noise. | Yes |
| A kernel applies OCB's masks, instead of four NumPy operations. | One ID takes 1.6 µs instead of 2.8. Unchanged steps were 12% faster in that run too. | Yes |
| A long prompt's task writes its own reply, without a callback in the next iteration. | The prompt's p50 fell from 3.4 ms (2.1 to 7.1) to 3.1 (1.3 to 7.3), which is within the noise. It saves one iteration by construction. | Yes |
| A threshold of 50,000 for garbage collection. | Collection fell from 1.4% of the feedback profile to no samples. | Yes |
| Feedback groups of 256 instead of 128. | 61 µs (49 to 65) per row, against 55 (47 to 71). | No |
| Batch steps of 16 rows and 3 KiB of text, instead of 32 and 8 KiB. | The p99 of single texts was 13.3 ms (1.9 to 21), against 13.6 (1.4 to 19), in 11 pairs. The core was saturated, so this needs a quiet machine. | No |

A later change copies a batch's IDs once instead of three times, decides each step in place, and uses slices of 1 ms while no single
queries arrive. Together, those took a raw row from 2.85 µs (2.67 to 3.84) to 2.06 (1.76 to 2.31), in five runs in which 0.2.1 took
1.38 (1.25 to 2.09). They were not timed separately.

## What remains against 0.2.1

| Path, in three alternating runs on an idle Zen 3 machine | 0.2.1 | Now |
| --- | --- | --- |
| `Router.route` on one vector, µs | 15.8 (15.7 to 16.2) | 24.7 (22.9 to 37.7) |
| Restart, seconds | 0.84 (0.72 to 0.92) | 1.07 (1.05 to 1.09) |
| Raw batches of 256, µs per row | 1.90 (1.80 to 1.90) | 2.55 (2.54 to 2.88) |

Single vectors over HTTP reached 0.93, 0.93 and 1.11 times the rate of 0.2.1 in three alternating pairs, the first two on a busy host.

A raw row now has 540 more bytes to encrypt and send. `Router.route` has no large part to remove: of 12 µs in a loop on Zen 5, the
audit record and counters take 4.6, the decision 3.4 and the ID 2.5.

## Restart

With garbage collection off, as in the command, start-up took 1.18 s of CPU time: 0.78 s for imports, 0.31 s for the first
kernel, under 1 ms for each further one, 33 ms for ONNX Runtime and 26 ms for the key. So the number of kernels is not the
cause, as we had thought. Before it reads its cache, Numba imports all of its implementations, and with them `scipy.linalg`.
Release 0.2.1 skipped that by patching Numba's private cache. SciPy is optional for Numba, so the server now makes that one import
fail while it loads its kernels. That step takes 0.31 s (0.27 to 0.33) instead of 0.46 (0.41 to 0.50), in four alternating runs.
