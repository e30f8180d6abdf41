# The local blend

The rules below are those of releases up to 0.3.4. `firm-posterior.md` replaced them.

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
model really is better. The last section returns to this.

## Margins that grow with a model's traffic

In four `heterogeneous` tuning worlds, 20 of 240 firms lost to their own router in round 1, and 25 in round 3. With the true
preferences in place of the fitted ones, none lost, and regret was 14.8 and 8.6 instead of 51.4 and 22.4. So the whole gap is
the learning of 14 numbers per firm. The firms that lost were of three kinds:

1. In round 1, about half had tried a very good model, and lost only by the cost of exploration, which was 2 to 6.
2. The margin on untried models ended with the first feedback. One model without grades then took up to 38% of the traffic.
3. The same margin had kept the firm's best model from getting any grades.

An error in a preference is the same on every query. The variance of a firm's mean utility is therefore `s' C s`, for traffic
shares `s` and the posterior covariance `C`, centered on the mix that the firm would choose among its tried models. The
derivative `C s` gives each model's margin: little for its first few percent, and much for a large share.

The next table is from a loop per firm on fixed shared tables, without exploration. Its own routers were fitted to the logs that
the first rule produced, which can overstate the later losses of the others. Parentheses hold the firms, of 240, that lose, then
those that lose significantly. "Factor a, b" is the factor on `C s` before and after the first feedback.

| Rule | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| Equal margins on untried models, until feedback | 51.4 (10, 6) | 33.6 (38, 32) | 22.4 (19, 14) | 18.6 (17, 11) |
| No such margins | 45.4 (37, 30) | 28.7 (19, 15) | 20.9 (15, 12) | 17.7 (15, 10) |
| Factor 25, 2 | 51.3 (7, 2) | 31.4 (28, 21) | 22.2 (16, 12) | 18.4 (18, 13) |
| The same, with the table's margins added in quadrature | 50.0 (7, 2) | 30.0 (27, 21) | 21.3 (17, 7) | 17.8 (16, 11) |
| That, with a bonus of up to 2 deviations for each model's first rows | 48.5 (18, 11) | 28.2 (25, 19) | 20.3 (15, 8) | 17.7 (16, 11) |
| Factor 40, 2, in quadrature, at most 2 deviations | 50.8 (5, 2) | 30.4 (26, 21) | 21.0 (18, 9) | 17.8 (18, 9) |
| The same, with 2% exploration by an upper bound of 2 deviations | 51.6 (13, 5) | 30.1 (27, 22) | 20.9 (12, 6) | 18.0 (13, 8) |

Exploration aimed at preferences only recovers its cost, because 2% of a small firm's traffic is under one grade per round. The
blend now passes a preference's error to exploration in proportion to `n / (n + 100)`, for `n` grades per round. In the full
loop, that alone took the firms that lose in round 1 from 17 to 12, and the significant ones from 8 to 5. Letting a firm's rows
explain all of the table's variance in a region, and not half, took mean regret in `flat` from 10.5 to 10.4.

These gained nothing in round 1, against 50.8 (7, 3) with a fixed factor of 25:

- A factor chosen per firm, so that its expected lead is 4 standard deviations: 49.6 (8, 5).
- A factor that grows with the log's size: 50.7 (8, 3).
- The firm's true cost weight in place of three typical ones: 51.1 (5, 2).
- Centering on the rows of the log instead of the best tried models: 50.2 (13, 9).

Four rounds hid a cost of keeping the factor after feedback, so the last choice was made in the full loop, with exploration and
a later builder. Each cell is the mean of seeds 1 to 3, and counts firms of 180.

| Rule | Round 1 | Round 3 | Mean of rounds 5 to 8 | Mean of all 8 |
|---|---|---|---|---|
| Equal margins on untried models, until feedback | 50.5 (9, 5) | 21.1 (16, 12) | 12.6 | 21.0 |
| **Factor 40, falling to 0 with the grades per round (chosen)** | 49.6 (4, 2) | 19.9 (19, 13) | 12.6 | 20.6 |
| Falling to 2 | the same | 20.1 (16, 12) | 13.6 | 21.1 |
| Falling to 6 | the same | 20.2 (10, 9) | 13.6 | 21.2 |
| Divided by about 5 in each round | the same | 20.4 (14, 9) | 13.0 | 21.1 |
| Falling to 6, and the small eigenvalues of the firms' covariance made equal | 50.7 (3, 1) | 20.6 (9, 7) | 13.5 | 21.2 |

A lasting factor halves the firms that lose in round 3, but raises every later round's regret by 8%, and still does not win
every firm. We chose the lowest regret. `benchmarks.alternatives.blend_variants` keeps the first rule and the lasting factor.

### Why some firms still lose

Six more worlds had 8 significant losses among 360 firms in round 1. In five, an untried model was 0.8 to 1.9 log-odds worse for
the firm than its estimate. Doubling the factor cost 4 of regret and did not lower that count. Later, the own router has the
same grades, and is the best of 63 estimators by the truth of the test queries. One that believes 15 good grades is picked if the
model really is good, and a cautious one otherwise. None of the rules above beats that choice in every firm.

## A model that a firm's grader overrates

An overrating of 0.3 is a preference of 1.0 in log-odds, where the other firms differ by 0.03. The rows cannot tell a biased
grader from a real preference, so we scored both truths: mean regret in round 6 of the four firms that believed their grader.

| Preference that counts | If the grader is biased | If the preference is real |
|---|---|---|
| All of it | 68 | 3 |
| 0.7 | 44 | 7 |
| 0.4 | 25 | 17 |
| 0.1 | 14 | 33 |

The first step saves 24 and risks 4, so it pays if one such firm in seven has a biased grader. The blend now counts half of a
positive preference beyond 0.35 plus three standard deviations of the firms' preferences. A hard limit would lose far more on a
large real preference. In round 6 of that world, regret without exploration went from 13.7 to 12.1, against 9.9 for the shared
table. Where firms differ, the threshold is near 1.8 and hardly ever applies.

In the closed loop on RouterBench (two seeds, six rounds), the blend is between 0.3 better and 1.2 worse than the shared table.

## What a blend does in 0.4.0

Each model
has an equal claim on the sample, and recent rows come first. A blend applies to every later table of the same embedding
space, because the node measures each table's errors on those rows again.

| What the rows show | What the blend does |
|---|---|
| A model does better or worse for this firm: everywhere, in some topics, or along a direction of the embedding | It shifts that model's quality, as far as the number of rows supports. |
| Other firms rate two models alike, or they are of one family | It also shifts the one that the firm never tried. |
| A model does far better for this firm than the differences among the other firms would suggest | It counts half of the excess, because the firm's grader may favor that model. |
| The firm has few or no rows of a model, and firms differ | It adds a margin against the risk of trailing the firm's own router. Feedback lowers it. `--cost-weight` fits it to the weight of most requests, instead of 3 to 30. |
| The grader is strict or lenient | Nothing, because that is no preference among models. |
| The routed rows or the others have inverted scores, or hardly any but one | It reverses them, or takes from them no difference between models. The client logs a warning. Declare other [placeholders](../docs/logs.md) as `placeholder_scores`. |
| The firm has many rows of a model that few firms or none have uploaded | It lowers that model's margin. Without evidence in the table, that needs 30 rows. |
| The firm has longer prompts or answers, a prompt cache or a discount | It prices requests as the [firm pays](../docs/decisions.md). |
| Rows precede a [change in a model](../docs/learning.md) or in its price | It ignores their outdated scores or costs. |
| Costs are 0, or over 30 times higher or lower than the table's | It ignores them as unknown or in another unit. |
