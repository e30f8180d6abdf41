# Speeding up the client's first round

The C API, the reads inside kernels and the mapped blocks were later removed; see [client-libraries.md](client-libraries.md).

## Problem

The target is twice the speed of faiss on 2 million rows and 4 cores. The client took 1.7 times as long as faiss, with 2.5
cores busy. Identifying queries, clustering and grouping ran in turn on one thread, so the first guess was that they were
the limit.

## What the profile showed

That guess was wrong. Running the stages as a pipeline gained nothing. `getrusage` showed 80,000 to 95,000 voluntary
context switches per round, and counting calls of `PyEval_SaveThread` by Python line found 100,000 releases of the GIL: about
45,000 in the reader (180 per batch, mostly small NumPy and Arrow calls), 17,000 in hashing, and most of the rest in the
small k-means that probes each window for a new topic. Each release wakes a waiting thread, which is slow in a virtual
machine. The kernel took a third of the CPU time, most of it to clear fresh pages and to copy from the page cache.

## Each change by itself

4 cores of a Zen 5 virtual machine on a busy host, medians of 3 alternating runs. The baseline's range is 5.15 to 6.89 s, so
only the last row, and barely the reader, lie outside it. Context switches and memory are stable. Every variant gives the
same summary, byte for byte, in the first and the next round.

| Change | Seconds | Context switches | Peak MiB |
|---|---|---|---|
| None | 5.59 | 85,000 | 963 |
| Reader: one `preadv` per run, 16 MB batches, 1 MiB reads for hashing | 5.08 | 48,000 | 985 |
| Tiles of 4,096 rows in place of 1,024, products into a buffer per thread, fused sign packing | 5.28 | 46,000 | 914 |
| Query index: buckets of one cache line, and a Bloom filter for small increments | 6.26 | 89,000 | 973 |
| Pipeline of four stages, and grouping in one kernel | 5.70 | 104,000 | 1,065 |
| All, and no-op Arrow casts skipped | 4.02 | 36,000 | 1,014 |

The index is invisible here, but on its own 2 million insertions take 0.35 s in place of 0.57 s. The pipeline by itself costs
100 MiB and gains nothing. It was kept because the whole gains more than the other rows add up to, but all changes without
the pipeline were not measured; that is the first thing to try if memory matters. Tiles were then halved to 2,048 rows, which
saves 30 MiB.

On an idle AMD EPYC machine without VNNI the gain is smaller: 4.92 s (4.73 to 5.89) before and 4.42 s (3.73 to 4.69) after,
and 0.59 s against 0.48 s for the next round. The later figure includes the check for near copies, added meanwhile.

The stages advance in lockstep, each part of the ledger has one writer, and the barred flags and the cluster mapping are
passed on as snapshots. So the result does not depend on timing, and a test compares it with one thread.

## Tried without gain

| Attempt | Result |
|---|---|
| Assign the next window to the current centers in advance, on a fifth thread | 4.2 s against 4.5 s on one machine, 5.3 against 4.5 on another; 20 MiB more |
| Batches of 32 MB | 24,000 context switches, the same time, 75 MiB more than with 8 MB |
| NumPy's allocator, or the system's, in place of Arrow's | Up to 40 MiB less, more page faults, no faster |
| No huge pages | Six times the page faults, no faster |
| No directory sync after each ledger block | 0.33 s against 0.31 s for the save |
| Numba kernels without reference counting | 0.1 s before the bucket scan, nothing after |

## Is the peer fair?

On Zen 5 the client first seemed level with faiss, which took 5.5 s. The OpenBLAS 0.3.15 in its wheel had selected the
Barcelona kernel. With Haswell it took 3.2 s and with SkylakeX 2.4 s, so the benchmark now selects the kernel. Passive OpenMP
waits, batches of 2,048 rows (440 MiB) and assigning with NumPy did not make it faster.

## What is left

The target is 1.25 s, which is 5 CPU seconds on 4 fully busy cores. The client needs 8 to 11, in a dozen parts of 0.2 to
1.3 s each, and hashing and saving the ledger add 0.5 s outside the pipeline. Not tried: hashing during the read, saving
full blocks during the pass, the probe as one kernel, and worker processes in place of threads.

# Second redesign: one thread per window

The pipeline above is gone. It ended at 0.57 times the speed of faiss, and this design at 1.1 to 1.3. The target of 2 is
still missed.

## What the profile showed

A preloaded library counted calls of `PyEval_SaveThread` by Python line, and timed how long each line held the GIL and
waited for it. Three causes came out:

- Each row passed through memory about five times as floats, int16 or int8, and one core of these machines copies only 5
  to 8 GB/s.
- A thread that finds the GIL taken sleeps, and waking its virtual CPU took about 0.6 ms on a busy host. Even after the
  first step below, threads held the GIL for 1.6 s and waited for it for 6.2 s.
- Seven fits of six Lloyd iterations each multiplied nearly as many rows as the log has.

## Design

A thread takes a window of 32,768 rows from the file to its groups. One kernel reads 256 rows with `pread`, validates,
normalizes and quantizes them, computes both products and adds the rows to their clusters, all in the second-level cache.
Registering, accepting the assignment and grouping are three sections that windows enter in log order. The assignment is
speculative: if a fit changed the centers meanwhile, it is repeated, so the result is the same for any thread count.

A window is a fixed number of usable rows, and whether a row is usable depends on its embedding, which is not read yet. A
ring of row slots and a copy per batch were both designed and dropped. By default an invalid embedding ends the pass
anyway, so the reader may defer embeddings exactly when `max_invalid_rows` is 0.

## Each step

Medians and ranges of alternating runs on 4 cores, each step on top of the last: 5 runs on a Zen 5 host that was busy, and
3 on a Zen 3 machine that slowed by a third during the series.

| Step | Zen 5, seconds | Zen 3, seconds | Context switches |
|---|---|---|---|
| The stage pipeline | 4.05 (3.69 to 5.21) | 5.35 (4.16 to 6.08) | 50,000 |
| Thread per window, deferred reads, the probe as a kernel, 3 fits, hashing and writing during the pass | 3.16 (2.15 to 3.86) | 3.54 (3.11 to 4.03) | 21,000 |
| Products through ONNX Runtime's C API inside the kernel, and hashing in reads of 4 MiB | 2.93 (2.27 to 3.08) | 2.75 (2.45 to 3.13) | 12,000 |
| One iteration in later fits, and threads share the first window | 2.61 (2.42 to 2.98) | 2.78 (2.68 to 3.19) | 14,000 |
| `pread` inside the kernel, and the sections as kernels | 2.53 (2.07 to 2.64) | | 7,300 |
| Signatures gathered before they are compared, and one hashing thread | 2.08 (1.91 to 2.65) | 2.53 (2.17 to 2.83) | 6,500 |

The parts that were measured alone, on Zen 5 unless stated:

| Change | Effect by itself |
|---|---|
| C API in place of the Python binding, with nothing else running (`benchmarks.alternatives.client_encoding`) | 0.55 to 0.51 s, and no gain on Zen 3 (1.07 s). The binding with tiles of 256 rows takes 2.25 s. The gain in the table comes from the other threads, which also need the GIL: it was held for 1.05 s in place of 1.6 s. |
| Gather a group's signatures in one loop | Grouping 0.82 to 0.47 CPU seconds. One load, serialized behind the comparisons, had 42% of the samples. |
| One hashing thread in a first pass in place of 4 | 2.19 to 1.74 s. The hashers delayed the first fit, which every window waits for. |
| Fewer fits | Inertia 0.49013 with 7, 0.49015 with 3. Without updating the centers when the mass doubles, 0.49042. |
| One iteration in later fits | Inertia 0.49021. A log sorted by topic improves from 0.534 to 0.520. |
| Insert a row's four keys in one scan | Index 0.51 to 0.38 s. Merely touching the buckets takes 0.15 s. |
| Map the ledger's blocks in place of copying them | 244 MiB in 0.05 s in place of 0.1 to 0.3 s. Blocks are still read once, so that a disk error is an exception and not SIGBUS, which costs half of that gain. |

The routing node first kept the Python binding, because it has one thread. So the product was bound twice, and the client
loaded both copies of the library. Now both use the C API (`policy/product_session.py`). On Zen 5:

| Only binding | Client | Routing node |
|---|---|---|
| Python | Encoding takes 0.54 to 0.64 s in place of 0.50 to 0.54 with tiles of 2,048 rows, and 1.8 to 3.0 s with 256. The reads could not stay in the kernel, so the third and fifth steps above would be lost. | Unchanged |
| **C API** | Peak memory 825 to 831 MiB in place of 851 | Five `ctypes` calls per chunk: 195 in place of 187 µs for 256 rows, or about 30 ns per row of a large batch. With `ctypes` objects as arguments it was 17 µs more. |

Regret before and after, in ten comparisons (`benchmarks.client.cluster_quality`; 400 firms at a twentieth, and 60 at full
size): -4.2%, -4.1%, -1.7%, -1.3%, -0.6%, -0.6%, +0.9%, +1.8%, +2.2% and +2.7%, a mean of -0.5%. The inertia agreed within
0.0001 in each, so the spread is that of another random clustering.

The cost is compilation: a client's first two rounds take 31 s in place of 19 s with an empty cache.

## Why the target is still missed

On Zen 3, half of faiss's time is 4.6 CPU seconds. Encoding alone takes 3.8 with the rows already in memory, about 2.9 of
them in two products that run near the CPU's limit. faiss computes one product, and keeps no ledger. Removing each product
was measured or bounded:

| Alternative | Result | Why not |
|---|---|---|
| Signatures from two Walsh-Hadamard transforms | 0.46 CPU seconds in place of 1.56 on Zen 3, and 0.46 in place of 0.64 on Zen 5 | A ledger keeps no embeddings, so existing ones would need the dense product forever, and every recognition rate would have to be established again. |
| Prune centers by the triangle inequality | All 256 remain, even when the nearest distance is given | Noise dominates the distances in 256 dimensions. |
| Prune by a projection to 16 dimensions | 27 remain, and the bounds cost as much as 32: at most 1.1 CPU seconds on Zen 3 | Not built. The remaining products are no longer a matrix product, the gain depends on the simulator's low rank, and with VNNI at most 0.4 CPU seconds are at stake. |

Both together would leave 4.4 CPU seconds, or 1.4 s at the 3.2 cores that a pass keeps busy: 1.7 times the speed of faiss.

On Zen 5 the products take 1.1 CPU seconds, but the host takes back free pages and charges 1.5 to 5 ms per MiB to return
them. Touching and freeing 1.5 GiB just before a run lowered system time from 3.2 s to 1.2 s, and the run from 2.73 s (1.97
to 3.29) to 2.24 s (1.46 to 2.65). The rest is flat: no loop of our kernels has more than 6% of the samples. In such a run
the first six windows took 0.5 s because they wait for four fits, the other 56 took 0.85 s, and cells and the commit
0.25 s on about one core. Cheaper fits and parallel cells are what to try next.

## Tried without gain

| Attempt | Result |
|---|---|
| `mmap` of the log in place of `pread` | Hashing 2 GB takes 0.32 s both ways, and a truncated file would be a signal |
| Touching a group's rows before gathering them | 0.34 to 0.43 s in place of 0.25 s |
| 5 or 6 window threads on 4 cores | No clear change, and 35 MiB more each |
| No huge pages | Four times the page faults, the same time |

A wrong guess: the encoding kernel first seemed twice as slow through the C API as through the binding. A recursive closure
had kept each encoder's buffers in a reference cycle, so every call faulted in new memory.

A weakness that both designs have: ten firms' logs in sequence end at an inertia of 0.54 to 0.58, against 0.49 for one
firm's shuffled log, because rows cannot leave their clusters.

## Hadamard signatures, reconsidered after the release

Three more runs on Zen 5 gave 0.41 to 0.49 CPU seconds for the transforms and 0.61 to 0.75 for the dense product. That is 4% of
a pass with VNNI, and about 17% without. Released ledgers hold dense signatures and no embeddings, so both schemes would stay
for good, and only new ledgers would gain. Neither this nor pruning by a projection reaches the target, so both stay out.

# Memory with identifiers

A log of 2 million rows with a UUID, a time, a client and a matter in each row peaked at 975 to 995 MiB on Zen 5, against 830
without them. The identifiers take 72 MB and their keys 23 MB.

| Change, by itself | Peak MiB | Seconds, from 4.1 to 4.5 |
|---|---|---|
| **`malloc_trim` every 16 windows** | 950 to 958 | 4.2 to 4.5 |
| One malloc arena | 919 | 4.3. It is a setting of the whole process, which a library should not change. |
| A fixed `mmap` threshold of 256 KiB | 902 | 6.4 |
| Arrow's allocator returns memory at once | 955 | 5.6 |
| The system's allocator for Arrow | 1,018 | 4.0 |
| Convert the identifiers on two reader threads | 1,040 | 5.0. They are hashed under the GIL. |

The worse case was one that no benchmark ran. A change of the pool or the log config makes the client read the whole log
again, which appends every identifier a second time. Removing the duplicates sorted them all at once, beside the hash table:
1,303 MiB. It now frees the table first and works in parts and in place: 1,005 MiB.

On Zen 3 the single binding and the trimming lowered the peak from 951 to 892 MiB, and from 1,077 to 1,016 with identifiers.
One series seemed to show that they cost 8% against faiss. An alternating series did not: the medians were 2.19 s before
(20 runs), 2.20 s without the trimming and 2.19 s with it (10 runs each).

## What a repeated upload does

Running `upload` again is always safe, also after a kill or a power loss.

| Situation | Result | Exit status |
|---|---|---|
| The firm's upload is already in the open round | Prints the same receipt | 0 |
| An earlier run stopped before the acknowledgement | Recovers the receipt if the bytes arrived, and otherwise sends them again. It summarizes anew if a floor, an exclusion or an age limit has changed, or if the log has changed and the firm has exclusions or erasures. | 0 |
| The round ended first, and the next one is open | Uploads to the next round | 0 |
| No round is open, or no coordinator answers within `--retry-seconds` (60) | Nothing is lost | 75 |
| Another run holds the state directory | Nothing changes | 75 |
| The log has an invalid row or nothing to release | Nothing is sent | 1 |
| The ledger is missing, damaged, or [old and cannot catch up](../docs/client.md) | Nothing is sent | 1 |

The client downloads the table in force, because the sums of [routed rows](../docs/learning.md) are relative to it. Both
`preview` and `upload` end with counts that stay in the firm. Among them, `waiting_evaluation_count` is the number of
evaluations that wait for a floor, and `expired_evaluation_count` the number that are sent although their rows are gone.
