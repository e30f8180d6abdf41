# Finding the region without the full product

## Problem

A decision multiplied the query by all of about 410 region vectors and 12 feature vectors of 256 values. For one query,
`table.decide` took 8 us with a plain Numba loop. Batches went through ONNX Runtime, which on a CPU without VNNI
needs 1,630 ns per row, where 5 times `KMeans.predict` allows 800 for the whole request. A table swap built an ONNX
session in every worker. No fix may change a decision, and the project has no C or intrinsics of its own.

Unless stated, figures are from one core of a Zen 5 machine with a load average of 12 to 30 on 32 vCPUs. Its speed
varies by a factor of 1.5 within seconds, so variants alternate in one process, and each figure is the mean over 15
batches of the best of 20 timings. Compare figures only within a table. Three workloads recur:

| Name | Regions | Queries |
| --- | --- | --- |
| Simulated | The table of 400 firms, 411 regions | New ones, Zipf-distributed over firms |
| RouterBench | 408 from k-means | Held-out real embeddings |
| Large | 2,048 from k-means | Simulated |

## Which bound prunes

Mean number of regions whose upper bound reaches the best score, computed in NumPy before any kernel was written:

| Bound | Simulated | RouterBench | Large |
| --- | --- | --- | --- |
| Angle to one of 32 group centers, per group | 62 | 359 | 1,345 |
| The same, per region | 29 | 274 | 436 |
| First 128 raw dimensions, Cauchy-Schwarz on the rest | 18 | 111 | 111 |
| 32 principal components of the regions, Cauchy-Schwarz on the rest | 18 | 75 | 131 |
| 64 components | 16 | 18 | 33 |
| 96 components | 6 | 6 | 14 |

Groups prune only the simulator, whose topics form a hierarchy. Principal components prune real embeddings too, and
were **chosen**. The residual norms are one more coordinate, so the bound is a plain dot product of T terms. The table
chooses T with a cost model on synthetic queries: 24, 64 and 48 here, each the fastest of the counts that were timed.

The region with the highest bound is often not the best, and its score is then too low a threshold: 148 products per
simulated query. So a first pass takes all regions within 0.1 of the highest bound, and a second the rest: 27 products.
Widths of 0.05 and 0.15 give 26 and 28.

**Exactness.** The components are rounded to int16, and the regions' coordinates are least-squares coefficients of the
rounded components, so the bound holds whatever they are. Fixed-point truncation loses under 2 T units of 15,625, which
the threshold allows for. Our first tests still passed with that allowance set to 0. The test that catches it needs a
region with a tight bound, tied with copies whose residuals raise only their bounds. Old and new kernels gave identical
bytes for 44,000 decisions on 11 tables with random limits, masks, exploration and invalid rows, also when compiled for
a generic x86-64 CPU.

## What LLVM 22 makes of Numba loops

Nanoseconds per dot product of 256 values, with the matrix in the L1 cache. The second column is the same machine with
code generated for Zen 3.

| Loop | AVX-512 | AVX2 | Instructions |
| --- | --- | --- | --- |
| One row, `total += q[j] * m[j]` | 5.0 | 10.7 | `vpmaddwd` at half width |
| Four rows | 6.4 | 11.1 | `vpmulld`: the shared sign extension defeats the pattern |
| Four rows, `total += pair` of two products | 9.5 | 20.1 | `vpmulld`: reassociation splits the pair |
| Four rows, `total += pair >> 1` | 3.8 | 6.2 | `vpmaddwd`, shift, add |
| Four rows, `total -= pair` | 3.2 | 4.5 | `vpmaddwd`, subtract |
| The same with int8 rows and a shift | 9.6 | 17.3 | `vpmulld` |
| Eight rows, `total -= pair` (**chosen**) | 10% less than four | 14% less | |
| ONNX Runtime, for comparison | 0.7 | | `vpdpbusd` |

No loop gave `vpdpbusd`. A saturating sum of byte pairs does give `vpmaddubsw`, but only if both operands are vector
loads, not with a broadcast query. That rules out a register-blocked 8-bit filter. The bounds use
`(a * b) >> 16` on int16, which becomes `vpmulhw` with no horizontal sum: 3.2 ns per term for 416 regions.

| Change to the search | Effect | Kept |
| --- | --- | --- |
| Highest bound below a limit as an unsigned minimum of distances; a conditional maximum stayed scalar | 1,390 to 970 ns, separate runs | yes |
| Candidates from 64-bit masks, not from 8-byte flag words | RouterBench 1,004 to 850; simulated 446 to 462 | yes |
| Bounds in tiles with a constant row length, which removes address arithmetic | 850 to 865 | no |
| Low-half multiplication with 8-bit coordinates | 5% faster bounds, with several times the rounding error | no |
| The masks, eight rows per pass, and quantization as its own kernel, together | RouterBench 1,282 to 1,211; simulated 626 to 667 | yes, the product shares the quantizer |

## Numba does not replace ONNX Runtime

We planned to drop it, and the first commit did. Nanoseconds per row for the region step of a batch of 256:

| Workload | Zen 5, search | Zen 5, full product | Zen 3, search | Zen 3, full product |
| --- | --- | --- | --- | --- |
| Simulated | 621 | 477 | 690 | 1,630 |
| RouterBench | 1,055 | 493 | 1,310 | 1,630 |
| Large | 3,209 | 1,581 | 4,100 | 7,780 |
| Gaussian noise | 2,264 | 369 | 4,090 | 1,630 |

The search does a quarter of the multiplications on the simulated table, but each dot product costs about 45
instructions against 4, with its horizontal sum and loop set-up. So all three uses remain:

| Case | Kernel |
| --- | --- |
| Single queries, and batches under 64 rows | The search. A swap builds no session. |
| Larger batches with VNNI | The full product |
| Larger batches without | The search, unless it leaves a third of the regions for the first 16 rows |

Without that last exception, noise took 5,300 to 5,700 ns per row over HTTP, against 3,400 to 3,700 with it.
The old code took 3,000 to 3,500 on any queries, so noise is still about a tenth slower than it was.
`python -m benchmarks.routing.batch` times both kernels on every CPU.

ONNX Runtime's quantization guide confirms the self-test's premise: unsigned by signed values saturate on AVX2 and
AVX-512 without VNNI, unsigned by unsigned do not, and neither do VNNI or ARM.

## The cost of one call

Numba's dispatcher computes the type of every argument, and its runtime counts references atomically. The kernels now
compile without that runtime, allocate nothing, and are called through their entry points: 0.2 us per call. That made
one fused kernel pointless. It would also go stale, since Numba's cache ignores changes in another file.

| Microseconds, best of 60 series in a busy period | Before | After |
| --- | --- | --- |
| Engine, one query with its audit record | 15.3 | 6.7, of which 3.4 are the record |
| Engine, three queries | 30.3 | 9.0 |

The "before" column includes building the results as objects, about 2.5 us for one query. On Zen 3, `table.route` went
from 11.8, 12.2 and 11.3 us to 9.7, 6.7 and 6.4, and `Router.route` from 29, 33 and 29 to 15, 15 and 16. The new kernels
alone left `table.route` unchanged: allocating five arrays took what they saved, until a pool of buffers replaced that.

The model is now chosen one query at a time, vectorized across models, with a branch-free insertion for the ranking.
That takes 0.3 us for one query, and in a batch as long as the version that vectorized across queries. Curvature terms
use spare columns of the slope rows and one more pass.

Packing a table now takes 10 ms (70 ms at 1,024 regions of 1,536 dimensions), so one process does it and stores the
arrays. A worker needs 85 us to map and check them. The first compilation of these kernels takes 10 s, as before.
