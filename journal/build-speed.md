# The time of a build

A build for 400 firms of legal texts took 10 to 14 s, on 2.2 of 8 cores ([the full-size run](full-size-run.md)). The target was 4 s from the seal to the publication, also on a machine 30% slower than
this one. **The builder now takes 3.6 to 5 s here, and the coordinator about 5 s, so the target is missed.**

## Method

`benchmarks.rounds.build` has the uploads of `benchmarks.federation` from shorter first logs, of 20,000 to 50,000 rows, with the full size's new rows: 102,014 centroids, and 445,000 cells in the first round
and 546,000 later. It prints the timeline below. Figures are from 8 cores of a virtual AMD EPYC (Zen 5) **whose other 24 cores were overloaded**; equal runs differed by 10%, and at times by 40%.
OpenBLAS used its AVX2 kernel, at 100 GFLOP/s per core, unless a row says otherwise.

## Result

| Seconds; old and new alternately | Before | After |
|---|---|---|
| 400 firms, 1% new rows, with the plausibility check | 13.6, 13.8, 14.8 | 4.7, 4.8, 6.6 |
| Its CPU seconds; peak memory | 25 to 27; 1.6 GiB | 16 to 18; 1.3 GiB |
| The same with the AVX-512 kernel | Not measured | 5.2, 3.6, 4.1 |
| First round; 1% new rows; unchanged (one run each, not alternating) | 11.4; 14.5; 12.5 | 4.0; 3.9; 3.6 |
| Seal to published, `benchmarks.rounds.rounds --legal-cache`, with its probes on the same cores | 13.4, 16.1 | 5.1, 5.4; in another run 4.8 to 6.1 |
| The same without a previous table but with periods, which needs two fits | 19.3 | 10.4; 6.8 |
| 4,000 firms (ten copies): wall; CPU; peak memory with the uploads | 141, partly beside another build; 198; 7.5 GiB | 27; 93; 6.9 GiB |
| 3, 20 and 60 small firms of vectors | 0.73, 0.94, 1.65 | 0.33, 0.51, 1.28 |
| 5, 20 and 60 firms of legal texts | 1.0, 2.3, 4.1 | 0.76, 1.7, 2.7 |

The six kernels take 3.7 to 4.6 s to compile, once, and 0.2 to 0.3 s to load. The coordinator's build process does that at its start, while the round is open.

| Phase of a later round | Before: seconds on one core | After: start to end on 8 cores |
|---|---|---|
| Stacking the cells | 1.0 | 0.04 to 0.34 |
| Private directions | 0.5 | 0.04 to 0.22 |
| Comparison with the previous table | 1.5 | 0.34 to 0.82 |
| Regions | 3.8 | 0.22 to 1.39 |
| Design and prices | 0.9 | 1.39 to 1.88 |
| Atoms: dictionary and codes | 4.1 | 1.39 to 2.33 |
| Regressions, 6 and 4 iterations | 2.8 | 1.88 to 3.18 |
| Bounds and arrays | 0.9 | 3.18 to 3.45 |
| Atoms: scores | 2.5 | 3.45 to 3.80 |
| Plausibility check | 0.2 | 3.80 to 3.92 |

## The changes

| Change | By itself |
|---|---|
| The pursuit's steps are a kernel, and the whitening is folded into the atoms | 1.8 to 0.4 CPU s for the steps |
| The codes' Gram matrix is a dense product in chunks, and the cells' regression runs per model in float32 | 1.5 s of serial work to 0.3 CPU s in parallel |
| The two above, with the regions beside the comparison with the previous table | 12.5 to 14.5 s became 7.2 to 9.5 |
| `TreeSolver` has three kernels, and computes its variances once | 11.9 to 6.7 ms for 700 regions and 14 models, and 3.3 to 0.2 ms for each further posterior |
| The slopes' and the firms' normal equations are a kernel; products over all centroids run in chunks; the costs' mixture is fitted beside the qualities | The regressions fell from 2.5 to about 1.5 s; not timed apart |
| Summaries are validated where they enter, and not again | 0.3 CPU s, but up to 3 s of wall time on 8 threads |
| The atoms are learned beside the regressions, and the bounds' refits beside the tree averages | What follows the regressions fell from 1.1 to 0.6 s |
| Below 50,000 cells, the regressions use one thread | 0.8 to 0.45 s for 3 firms |
| `HEAP_RETAINING_TUNABLES` for the build process | 190,000 to 10,000 page faults, 230 MiB less at the peak, and 7% less CPU time (lower in 6 of 6 pairs). Wall time fell in only 4 of them, from 5.8 to 5.3 s on average |

`TaskPool` makes the nesting possible: a thread runs a queued task instead of waiting for it. Chunks have fixed sizes, so the table does not depend on the core count.

I expected more threads to be the answer, and they often lost. NumPy gives up the GIL in each call on over 500 elements, and a waiting thread needs 50 µs to wake on this machine. A call of 0.7 µs took 7 on 8
threads. Small matrix products were also several times slower on several threads, probably because OpenBLAS locks its buffer pool. So only calls of about a millisecond run in parallel.

## The table

The estimator is the same, but sums have another order, and k-means and the dictionary amplify a rounding error into another local optimum. One rule changed: a flagged firm's centroids now enter the atoms'
dictionary, as they always entered the regions, because flags are known only after the regressions. Its cells still do not enter the atoms' scores.

An independent tester measured that rule on the 80 firms of `test_atoms.py`, whose regret x 1,000 is 11.8. With 3 or 8 inverted graders it was 12.0 instead of 12.4 to 12.7. Where those firms also had false centroids, it rose by up to 9%.
Where 8 such firms held three quarters of the weight, it was 49 to 63 instead of 37 to 48. The same firms with true scores are mostly not flagged, and gave 39 to 42 under both rules. So flags never kept false centroids out.

| Regret x 1,000, on seeds that no choice here used | Before | After |
|---|---|---|
| Legal texts, 400 firms, seeds 301 to 303 | 17.5, 14.9, 15.8 | 17.3, 14.9, 15.8 |
| 150 firms | 23.7, 21.2, 20.7 | 23.7, 20.7, 20.6 |
| 40 firms | 44.8, 42.1, 49.9 | 44.8, 42.1, 52.2 |
| 40 firms, mean over those worlds and five clustering seeds | 44.8 | 44.9 |
| 400 firms with task tags | 15.8, 12.8, 13.7 | 15.7, 12.9, 13.7 |
| `benchmarks.policy.run`, 100 firms: default, flat, nonlinear, anisotropic | 7.0, 8.1, 18.9, 10.7 | 6.6, 8.4, 18.4, 10.6 |

In the third world, the clustering seed alone moves the regret of 40 firms between 37 and 54. The last row includes [a fix of the private directions](bug-template-rule-raises-regret.md). On the timing's own
uploads (seed 1), an intermediate version gave 12.2 against 11.7 in the first round, and 11.7 for both in the second.

## What failed

| Option | Result |
|---|---|
| A sequential table's atoms start from the new fit's regions, so that they too are learned early | Regret of 56.9 against 55.6 over three sequential tables of 40 firms. Such a table still learns its atoms last, which adds about half a second |
| A lock, so that one regression at a time makes its small calls (`benchmarks.alternatives.build_locks`) | 1.14 to 1.31 s against 1.25 to 1.43 for the regressions, and 2.24 against 2.12 in a later run: within the noise |
| The prices beside the design's projections, and the selection term and the linear system beside the rest of an iteration | 4.4 against 4.2 s for the build, over six runs each. Not kept |
| Pinning each thread to a core | No gain |
| The tree's kernels with hand-written vector instructions | 4.0 against 6.7 ms per solver. The project allows only plain Numba |

## What stands in the way

| Gap | Measurement | What would close it |
|---|---|---|
| Dense products | The regions need 220 GFLOP and the rest about 250, so 0.6 s on 8 cores. The limit of 0.3 s counted only k-means | 8-bit products for the search, which would change the regions |
| The regions' 50 seeding steps | 0.95 s alone for 3.8 CPU s on one core; a step with one new center takes 5 ms | Fewer, larger steps, or the whole search as a kernel |
| The regressions | 1.3 s on under 3 cores. An iteration of the qualities takes 0.19 s, and no line over 15 ms of it | The whole iteration as kernels over chunks of cells |
| 4,000 firms | 9 s of regressions, and 4 s each to stack the cells and to compare the periods, mostly on one or two cores | The same, and stacking each upload when it arrives |
