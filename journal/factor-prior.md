# Where the regret is, and a factor prior for the regions

Figures are 1,000 times the regret on tuning seeds. "Small" is the year benchmark's world of 60 firms and 240,000 rows.

## The problem

Over a small year, regret was 0.79 of that of ridge regression on the pooled logs, against a target of 0.5. We replaced one
part of the table at a time with the truth. Each row also has no margins.

| Replaced with the truth | Round 1, two worlds | Round 8 |
|---|---|---|
| Nothing, with margins | 19.5, 20.6 | 9.3, 8.7 |
| Nothing | 19.4, 19.7 | 9.2, 8.6 |
| Costs | 19.1, 19.5 | 9.0, 8.4 |
| Each model's level | 18.1, 19.0 | 9.0, 8.8 |
| Each model's score per practice area | 12.1, 11.7 | 7.8, 7.8 |
| ... per region | 5.2, 5.0 | 4.1, 4.4 |
| ... per topic, which includes topics without a region | 4.5, 3.8 | 3.4, 3.1 |
| All variation within topics, part of which no embedding shows | 15.0, 15.9 | 6.6, 6.1 |

So two thirds or more is the score of a model on a topic where it has few samples. A greedy router that is given every raw
row, its topic, all slopes, difficulties, costs and graders, and the true prior, still has 11 to 12 in round 1 and 5.4 to 6.0
over the year. That is about 0.4 of pooled ridge, so the target of 0.5 leaves almost nothing for the floors or for estimation.

Next we gave the real builder one true input at a time, in round 1 of four worlds, with true costs and no margins:

| True input | Mean regret |
|---|---|
| None | 18.5 |
| Regions | 18.5 |
| Tree | 18.6 |
| Tree and covariances across models | 16.3 |
| The 12 feature directions | 17.5 |
| Cells without the floor of 5 | 17.1 |

We had expected the slopes to matter most. They came third.

## The prior

Each of three tree levels had a free covariance, with 105 parameters and as few as 9 nodes. It collapsed to a low rank, so
rarely tried models were predicted from chance correlations, with too small a variance. The last column is RouterBench with
500 rows per firm, over 98 splits.

| Covariance of a level | Four small worlds, no margins | RouterBench |
|---|---|---|
| Free | 18.8 | 0.7163 |
| A difficulty with fitted loadings, and one own variance | 17.0 | 0.7146 |
| ... and a correlation matrix that all levels share, with 12 pseudo-observations | 17.8 | 0.7151 |
| ... and a Student t scale per node instead | 16.9 | 0.7146 |
| **... and a discrimination instead** | 17.0 | 0.7163 |

The last four rows also have two other feature settings, which gain 1% here and nothing over all families; we left them out.

One factor lost on real data. There, tasks differ in how far they separate strong from weak models: the logits span 1.1 on
GSM8K and 3.0 on HellaSwag. Item response theory calls that discrimination. Its loadings are the models' levels, so it
adds only one variance per level. The simulator has no such term.

`benchmarks.alternatives.free_covariances` runs both priors with margins on ten families of 100 firms. The factor prior wins
eight, by 1% to 11%. It loses 8% to 9% on `graders` and `anisotropic`, where it is better without margins, which grow with
the larger variances. It cannot learn that two models are of one family.

## The spread of a cell's queries

A cell's mean quality is a mean of logistic values, which lies nearer to 0.5 than the value at the mean. The table stored
that flattened score and applied slopes on top, so the bias counted twice, and most for the models with the steepest slopes.
Both links now include the variance that the slopes imply within a cell. Routed cells' offsets already did.

| World | Without | With |
|---|---|---|
| 400 firms of 20,000 rows | 2.46 | 2.27 |
| 400 firms at a twentieth | 2.93 | 2.81 |
| Ten families of 100 firms | | -7% to +1% |

The first version used any estimate of the queries' covariance, and lost 0.001 on RouterBench, or 0.017 together with the
rotated slopes below. A wrong covariance inflates the slopes, which inflate the variance again. The correction now needs the
same reliability test as the [curvature](curvature.md).

## Rows that never filled a cell

With small logs, 7% of the simulated rows and 18% of RouterBench's stayed below the floor in their cluster, mostly those of
rarely tried models. The client now pools a model's first unrouted rows as it does routed ones.

| Pooled over | Four small worlds | RouterBench, free covariances |
|---|---|---|
| Nothing | 17.0 | 0.7163 |
| The clusters of one topic | 16.3 | 0.7179 |
| Those of one practice area | 16.4 | 0.7180 |
| **Ever wider groups, up to all** | 16.1 | 0.7187 |

Pooling later unrouted rows too is harmful: after ten rounds, regret was 9.4 against 7.7 if they wait. Less weight or smaller
features for pooled cells changed regret by under 1%.

## What failed or was left

| Tried | Result |
|---|---|
| The factor prior for slopes, along directions rotated to the fitted slopes | -1.4% in our simulator, but five times the regret in `tests/support/closed_loop.py`, where the rotation takes in noise |
| At most one feature per 20 centroids | +0.0004 on RouterBench, but +2% with 1 to 5 firms. With 3 firms, the few slopes could grow until a model of one source won the other firms' topics. |
| One average-linkage tree, cut by distance, instead of eight k-means trees | -1.6% in the simulator, -0.001 on RouterBench |
| Choosing by quality plus 0.6 standard deviations once feedback flows | +1% and -4% over ten rounds. It would also explore on requests that refuse to. |
| 30 or 60 queries per centroid instead of 40 | -3% and +3% in rounds 4 and 8, not in every world; 30 gains nothing on RouterBench |
| Routed rows wait two periods before they are pooled across topics | +1% in round 4, -4% in round 8. Cells that mix periods would delay the detection of a change. |

In round 8, cells without any floor would lower regret by 12% to 21%, and clusters fitted anew to all rows by a further 2% to
11%. Both are what the release ledger forbids.

## On a fresh seed

On seed 301, first-round regret over ten families of 100 firms is 8.7% below that of release 0.2.1, from 21% below on `flat`
to 2.6% above on `heterogeneous`. Every second firm was scored.

## The build at 4,000 firms

The regression runs on two threads and took most of the wall time, on 3.6 million cells. Three changes took the CPU time from
between 35 and 40 s to 23 s, and the peak memory from 5.1 to 3.8 GB:

| Change | Gain |
|---|---|
| The metric is applied to the centers, not to a copy of all centroids | 1 GB less to write |
| Firms are counted by sorting instead of with `np.unique` | 1 to 2 s on one thread |
| Most firms are reduced to one centroid in a busy region | A third of the cells; the regressions take 4.6 instead of 11.7 s |

Merging first raised regret from 1.78 to 2.26, because merged centroids vary less and lowered the features' gains. With the
features chosen before the merge it was 1.91. That led to the correction for the spread of queries, which merged cells need
more. With it, regret is 1.68 merged and 1.63 unmerged.
