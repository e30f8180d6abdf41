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

## Options in format version 1

Mean regret, 60 firms, seed 1, scale 0.05, at commit `4cf0bb3`. Each row changes one
part. The margin of the next section came later and is off in all rows.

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

This version cost 0.0003 to 0.0007 of regret where firms agree, so it was off by default.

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

## Format version 2: on by default

Over 16 rounds in another simulator, 25 of 60 differing firms lost to their own router without a blend, and none with a
fresh one each round. To be the default, the blend also had to cost nothing where firms are alike, and to be right on
routed and outdated rows. Version 1 raised regret from 10.0 to 12.6 after a model got worse, probably because the firm's
old rows undid what the table had learned. All regrets from here on are times 1,000.

Version 2 is one Bayesian logistic regression. Its prior is the covariance of firms' preferences, which the builder fits
and the table carries. That covariance is near 0 where firms are alike, and its correlations predict untried models.

Each row changes one part, on the tables and logs of one closed loop with the shipped blend. Seed 201 prompted no change.
Parentheses hold the firms, of 60, that lose to their own router, then those that lose significantly
(`python -m benchmarks.alternatives.blend_variants`). "Version 1" is its arithmetic on the new sample.

| | Alike, round 1 | Round 6 | Each differs, round 1 | Round 6 | Groups, round 1 | Round 6 |
|---|---|---|---|---|---|---|
| Own | 82.6 | 61.8 | 87.0 | 48.7 | 90.2 | 34.1 |
| Shared | 13.8 | 8.6 | 66.2 (22, 21) | 56.7 (37, 34) | 52.8 (15, 13) | 45.0 (40, 36) |
| Version 1 | 14.6 | 9.8 | 53.3 (11, 9) | 22.8 (3, 2) | 43.6 (2, 0) | 13.8 (5, 4) |
| Blend | 13.7 | 8.4 | 56.9 (7, 6) | 18.8 (1, 0) | 48.5 | 8.3 |
| No cost factors | 13.7 | 8.4 | 56.9 (8, 6) | 18.8 (1, 0) | 48.4 | 8.3 |
| No preferences | 13.8 | 8.6 | 66.3 (22, 21) | 56.9 (37, 34) | 52.8 (15, 13) | 45.0 (40, 36) |
| No topic effects | 13.8 | 8.5 | 57.1 (8, 6) | 19.0 (1, 0) | 48.5 | 8.3 |
| No correlations | 13.7 | 8.4 | 56.9 (7, 5) | 19.1 (1, 1) | 53.0 | 10.7 (3, 0) |
| Fixed prior | 13.9 | 8.6 | 53.4 (11, 8) | 20.2 (3, 2) | 43.8 (2, 1) | 13.3 (5, 4) |
| Normal prior | 13.7 | 8.4 | 55.9 (7, 6) | 18.9 (1, 0) | 48.2 | 8.3 |
| Leniency only | 13.8 | 8.5 | 58.2 (6, 5) | 19.3 (1, 1) | 49.5 (1, 0) | 8.4 |
| No routed offset | 13.7 | 8.4 | 56.9 (7, 6) | 18.9 (1, 0) | 48.5 | 8.2 |
| Table's margins kept | 13.8 | 8.4 | 57.6 (11, 8) | 18.9 (1, 0) | 48.2 | 8.3 |
| No margin if untried | 13.7 | 8.4 | 50.2 (11, 8) | 18.8 (1, 0) | 30.4 | 8.3 |

Correlations are the largest gain where firms form groups, and cost up to 0.7 where they do not. The cost factors, the
offset of routed rows and the heavy-tailed prior gain nothing in these worlds. They stay for cases that the simulator
lacks: a discount, another grader for feedback, and one firm that differs while the others agree. The first and the last
have unit tests. With token counts but no list prices, the blend takes the worst cost error from 6 to 20% down to 3 to 4%.

In the eight other families, in rounds 1 and 3, the blend is between 0.8 better and 0.3 worse than the shared table.
Only `flat` has firms that lose: two in round 1, one of them significantly, and one in round 3. On RouterBench the score
goes from 0.7305 to 0.7309. Sampling takes 1.1 s per 500,000 rows in memory, and applying a full blend 0.33 s.

### Untried models on the first table

The goal that no firm is significantly worse than its own router on the first table is **not reached**. Margins on the
uncertain preferences, in four tuning worlds where firms differ:

| Margin | Regret in each world | Firms that lose significantly, of 240 |
|---|---|---|
| None | 48.5; 25.0; 44.2; 39.2 | at least 18 |
| 1 standard deviation, on every model | 48.2; 30.3; 46.6; 39.6 | at least 11 |
| 2, on every model | 54.6; 36.3; 54.5; 45.7 | at least 12 |
| 1, on untried models only | 48.7; 31.4; 47.3; 40.0 | 7 |
| 2, on untried models only | 57.1; 38.0; 56.4; 47.2 | 4 |
| Untried models barred | 80.7; 48.9; 72.2; 64.1 | 8 |
| **2.3 in log-odds, less a lead that falls with the log's size (chosen)** | 49.9; 31.2; 51.5; 42.5 | 5 |

The last row also has two small changes: the prior's scale is at least 1, and a region's prior variance is at least half
of the table's own. Even barring untried models does not win every firm, because the own router's settings are chosen on
the test queries, and a small firm can be lucky. Elsewhere the chosen rule did worse: 14 of 300 in five tuning worlds.
Seven were in one world, most of them through one untried model that the table put about 0.2 too high for those firms.
A lower lead, faster trust in own rows and more variance for models with few firms gave 9 of 300, for 6 more regret.
That was not adopted.

The margin is expensive for large logs. With eight times the rows, on seed 201, first-round regret is 52.2 with 3 such firms,
against 43.5 with 9 under version 1's smaller margin. It ends with the first feedback, and no firm loses in round 3.

### What failed

With feedback, uncertainty could be a reason to try a model. Mean regret of rounds 2 to 6, and the firms that lose in
round 3, with the shared tables held fixed:

| Bonus in standard deviations | Firms differ | Groups differ |
|---|---|---|
| **0 (chosen)** | 25.6 (3) | 12.1 (4) |
| 0.25 | 24.9 (5) | 12.3 (5) |
| 0.5 | 25.6 (4) | 12.7 (6) |

A random draw per region, as in Thompson sampling, gave 29.2 against 27.3 in an earlier series. Most firms that still
lose have under 200 graded rows per round for about ten untried models, so they lack evidence more than a better rule.

Where the few firms that tried a model overrate it by 0.3, the shared table recovers but their blends believe them: mean
regret is 13.3 against 9.8 in round 8. A normal prior gives 12.6. Their rows are the same as those of a firm for which the
model really is better, so we left it.
