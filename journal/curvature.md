# Quadratic terms within regions

## The problem

On the `nonlinear` family the table had 0.56 of the published method's regret (target 0.5) and 0.14 of the local
routers' (target 0.1). The estimator was not the cause: a linear model per area, fitted to the ground truth, reached
0.0099 against our 0.0102. More regions did not help either (11.2, 11.6 and 12.0 with 426, 1,552 and 1,955 regions). An
earlier entry guessed that centroids carry too little quadratic signal, and did not build it. That guess was wrong.

Figures are 1,000 times the regret on tuning seed 1, with 150 queries from each of 400 firms.

## What a centroid shows

A cell's mean of `x' A x` depends on the second moment of its queries, and an upload holds only their mean. Using the
centroid's `x x'` is wrong: a topic cut in two halves has two centroids far from its center, and both halves have the
second moment of the whole. If a firm's clusters in one region have equal covariances, the law of total covariance
gives the right covariate: `x x'` minus the firm's own mean of `x x'` in that region. It is 0 for one cluster and for two
equal halves, and it grows with the number of clusters. So busy topics teach their group's other regions.

A decision must subtract the term's mean, which needs the covariance of single queries. Centroids cannot supply it
directly, because k-means exaggerates the widest directions: queries were 1.6 to 3.6 times as spread as centroids. But a
firm's mean over its n queries in a region has 1/n of that covariance. The estimate was within 2% in all 12 directions.

## Options

At a twentieth of the data, from 11.48 without the term, each at its best penalty:

| Form of the term in each slope group | Regret |
|---|---|
| All 78 products of 12 features, ridge | 11.00 |
| All products within a fitted subspace of 3 / 4 directions | 9.66 / 10.07 |
| Squares along 2 / **3** / 4 / 6 fitted directions, not orthogonal | 9.55 / **9.13** / 9.44 / 9.81 |
| The same 3, with the square clipped / with magnitudes instead | 9.12 / 9.13 |
| The same 3, with the true practice areas as groups | 8.76 |

The models share the directions and have their own coefficients, which is what makes 78 unknowns estimable. We clip the
square at 2.5 standard deviations, because it costs nothing here and bounds the effect on an unusual query.

Splitting each region into linear pieces would have needed no new format. We did not build it: it takes about four times
the regions, and so several times the cost per decision, while the directions fit in the padding of the slope rows.

## Nothing set by hand

Three terms is this simulator's number, so the builder chooses from 0 to 4 on four folds of firms. The prior variance
comes from products between folds, whose noise is independent. The same products give a test that skips the fit:

| World | Standard errors | Terms | Without | With |
|---|---|---|---|---|
| `nonlinear`, full | 63.6 | 3 | 10.48 | 6.54 |
| `nonlinear`, twentieth | 11.2 | 2 | 11.48 | 9.44 |
| `default`, `flat`, `anisotropic`, twentieth | -0.4, -1.2, 0.8 | 0 | | unchanged |

| Step, at full size with 3 terms | Regret |
|---|---|
| Gram matrices approximated as isotropic | 6.89 |
| Exact Gram matrices for the final coefficients | 6.54 |
| All coefficients times 1.3 (not adopted) | 6.37 |
| The true areas as groups (not available to a builder) | 6.13 |

The last two rows are what is left. Clusters do not have equal covariances, so the coefficients are a little too small;
and k-means cuts 24 areas into 43 groups, which splits their evidence.

## A hazard that only the ablation showed

With merging turned off, regret was 24.8 with the terms and 11.6 without. Regions then cut through topics, so a firm's
mean differs from its region's center for other reasons than sampling, and the spread of queries came out up to 2.3 times too
large. The terms' mean was no longer 0, and every region was shifted. Validation on centroids cannot see that, because it
centers the terms itself. Real firms also differ within a region, so this would not have stayed in an ablation.

Sampling noise falls with n and differences between firms do not, so the builder now compares small and large firms. It
omits the terms unless sampling noise explains 90% of the small ones' variance in every direction. That share was 100% to
102% in the normal builds, and 60% to 90% without merging. Extrapolating instead of omitting is not enough: the corrected
spread was still up to 1.9 times too large. The price is that a cooperative whose firms differ much gets no curvature.

## The format

A table with terms is format version 2. One without is still written as version 1, byte for byte, because parent digests
and audit replay depend on a stored table's bytes. Costs have no quadratic term: no simulated world would show its gain.
RouterBench has too few rows for any, so the gain on real data is unmeasured.
