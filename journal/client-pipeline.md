# Speeding up the client's first round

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
