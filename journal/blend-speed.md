# The time to apply a blend

Every node applies the blend at every publication. These are CPU seconds for 32,768 rows and 1,024 regions, on one thread of a busy AMD EPYC with VNNI
(`python -m benchmarks.decisions.blend_speed`). It is all computing: nothing is sent, read or awaited. The ranges cover three alternating runs.

| Models, and those with rows | Before | Now | The two large products alone |
|---|---|---|---|
| 14, 11 | 0.59 to 0.66 | 0.24 to 0.30 | 0.05 to 0.07 |
| 512, 60 | 1.05 to 1.19 | 0.41 to 0.47 | 0.07 |
| 512, 512 | 1.09 to 1.30 | 0.75 to 0.92 | 0.07 |

The limit is the measured time of 8.6 billion 8-bit products with the regions and 1.1 billion float32 products for the Gram matrices. The old code did less work in the last two rows: the table has evidence on
126 models, and it dropped the rows of the others. With evidence on all, it had taken 8 s.

| Change | Gain by itself |
|---|---|
| Each row is evaluated for its own model only, and is not quantized again | Predictions: 0.11 to 0.05 s for 19,860 rows and 227 regions |
| The regression runs on bins of model and predicted quality, with pairwise sums | 0.10 to under 0.01 s there |
| Gram matrices in float32, in chunks whose sums are exact | 0.09 to 0.04 s there |
| Region products in 8 bits | Predictions: 0.21 to 0.11 s |
| Conjugate gradients and residuals through BLAS, on rounded factors | The rest of the linear term: 0.08 to 0.03 s |
| Blocked elimination | An inverse of size 516 takes 0.055 s |

The blended tables have the same bytes with OpenBLAS's Nehalem kernels and NumPy's AVX paths disabled.

**What failed.** Recursive Schur complements lost all digits at a condition number of 30,000, and no test of the blend noticed. Blocked Gauss-Jordan elimination keeps 9 digits there.
Binning exposed a regression that had always diverged on one test's scores, and had passed by chance; its steps now include the grader's gain and have a limit. The routing kernels would
predict faster, but take 9 s to compile in a client without their cache.

**What stands in the way.** With 14 models, the time is four times the limit. Of 0.34 s under the profiler, the products take 0.08. The rest is single NumPy passes over the rows: conversions and gathers 0.07, weighting
for the linear term 0.06, bills 0.05, and margins 0.03. With 512 models, Python loops over the pool dominate: prices for each chunk, and the search for a step in each model's bills. A table with atoms was not timed.

## A table with atoms

That table was the common case. For a table from 400 firms' legal texts (562 regions, 477 atoms, 14 models) and a blend of 32,768 rows, predictions took 0.37 of 0.53 CPU s: matching pursuit in NumPy 0.17,
the products 0.07, their conversion to float32 0.04, and 18 ONNX Runtime sessions 0.03.

| Change | Gain by itself, CPU s |
|---|---|
| `projections.py`: one session for all vectors, chunks of 256 rows, the batch kernel for regions, and a kernel for the pursuit that shares its two steps with the routing kernel | Predictions: 0.37 to 0.085 |
| Norms in int32, and the linear term in chunks of 1,024 rows | 0.01 to 0.02 in a warm process. In a follower's first blend, the page faults of a 32 MB conversion had taken 0.13 |

In three alternating runs, applying the blend took 0.53, 0.54 and 0.43 s before, and 0.27, 0.28 and 0.27 s after. With reading, hashing and packing, 0.47 to 0.59 s became 0.32 to 0.35 s.

The prepared table has the same bytes. A test compares the projector with the reference bit for bit, also for ties, extreme overlaps and 1,500 dimensions.

**Not chosen.** The routing kernels return neither the output cost nor a model that is not the best, and take 9 s to compile. The two kernels here take about 1 s, once, and the reference runs while a
node compiles. A third kernel for the norms gained under 0.01 s and was dropped.

**What stands in the way.** The products take 0.03 s and the Gram matrices 0.03, so 0.26 s is four times the limit. No other step has over 0.03 s. Reading, hashing and storing the blend add 0.05 s, and packing 0.02.
