# The local blend

## Problem

In the simulated family where each firm has its own preference for each model, the shared table beat only 41 of 60
firms' own routers (seed 1, a twentieth of full size). The published method (Askin et al., arXiv 2601.22318) blends
shared and local estimates by their errors on the client's log. Three constraints shaped ours: regions change with
every table, the routing node must not need the log, and audit replay needs the same bits on every CPU.

## Design

The blend file holds a sample of rows as int8 queries, not fitted corrections. Corrections are errors *of one table*,
and would be counted twice once a later table had learned them. Local centroids would be smaller, but the table is
nonlinear and a firm's models see different queries inside a cluster; that was reasoned, not measured. With rows, the
reference decision function, which is already bit-exact, gives the predictions. The rest uses `bincount`, `cumsum`,
`math.fsum` and the table's own algebraic link: no BLAS on floats, no `exp`.

The result is a table of the same shape, so a decision costs nothing extra.

## Options

Mean regret, 60 firms, seed 1, scale 0.05 (`python -m benchmarks.alternatives.blend_variants`). Each row changes one
part. The margin of the last section came later and is off in all rows.

| Variant | Best models differ | Strict and lenient graders |
|---|---|---|
| No blend | 0.0530 | 0.0100 |
| All parts | 0.0369 | 0.0103 |
| Raw offset per model | 0.0391 | 0.0196 |
| Offsets centered over the tried models | 0.0382 | 0.0103 |
| No region effects | 0.0368 | 0.0103 |
| No cost factors | 0.0369 | 0.0102 |

Raw offsets are the obvious design, and they double the regret under graders: a lenient grader raises the four models
that the firm tried above the ten that it did not. Centering cures that but discards a real preference for the tried
models. A random-effects split does both: it estimates the variance between models, and attributes the common part to
leniency only so far as that variance cannot explain it.

Region effects and cost factors gain nothing here, because no simulated firm has its own preference per topic or its
own prices. They stay because real firms plausibly have both, and they shrink to nothing otherwise. The cost factors
have a unit test; the gain of region effects is unmeasured.

The blend costs 0.0003 to 0.0007 of regret where firms agree, so it is off by default.

## A margin on untried models

Some firms still lost to their own router, because the table chose models for which their preference is unknown. That is
right on average and bad for an unlucky firm. The blend therefore adds a margin to untried models: a factor times the
root mean square of the firm's fitted preferences. Same world:

| Factor | Mean regret | Firms that beat their own router | Worst firm's gain |
|---|---|---|---|
| 0 | 0.0368 | 54 of 60 | -0.0139 |
| 0.05 | 0.0373 | 58 | -0.0064 |
| 0.1 (chosen) | 0.0395 | 59 | -0.0004 |
| 0.2 | 0.0456 | 60 | +0.0013 |

## Calibration runs

No margin wins every firm and keeps the mean, because the log says nothing about untried models. Nor does a perfect
shared table: on `heterogeneous` with 36 full-size firms (seed 1), a router that knows the truth except for each firm's
preferences wins 27 firms. The missing evidence is cheap, though. A preference is one number per model, and the shared
table supplies everything else.

| Router | Mean regret | Firms won | Worst firm's gain |
|---|---|---|---|
| Own router | 0.0775 | | |
| Shared table | 0.0532 | 23 of 36 | |
| Blend | 0.0368 | 35 | -0.0012 |
| Blend, after 100 graded queries on each untried model | 0.0102 | 36 | +0.0018 |

A uniform sample of 32,768 rows would keep 2 of those 100 in a log of 2 million, so each model now has a reserved part
of the sample. The own router is not given the calibration rows.
