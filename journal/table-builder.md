# The table builder's estimator

## The problem

The coordinator sees only centroids and per-model means. A prototype, on one synthetic world of 400 firms, gave:

| Method | Regret |
|---|---|
| Each firm's own router | 0.0846 |
| Published two-pass method, best K (2,048) | 0.0206 |
| One upload, pooled means, K = 1,024 | 0.0255 |
| + shrinkage, grader offsets, weight cap | 0.0194 |
| + linear term within regions, hand-set ridge | 0.0071 to 0.0077 |

Its penalties did not transfer. Where quality is constant within a topic, the linear term raised regret from 0.0017
to between 0.0020 and 0.0202, and on RouterBench the full prototype scored 0.721, below the published 0.723.

## The design

One generalized linear mixed model per target, with every variance fitted by marginal likelihood
(`docs/policy.md`). Its first version scored **0.0028** on the prototype's own world and summaries, with 548 regions
instead of 2,048. We changed the table's link from an algebraic sigmoid to a logistic curve first, so that skill and
difficulty add; that change was not measured by itself.

We considered a neural network on the centroids and did not build it. Validation on centroids cannot see the error
that matters, which is noise amplified on single queries, and a closed-form posterior also gives the margins.

## What each part of the first builder gained

`python -m benchmarks.policy.ablation`, tuning seeds, with the release ledger. Cells are 1,000 times the regret, with
the region count. Lower is better, except for RouterBench (10 seeds). This run predates the last change in
`thin-evidence.md`. Changing only the clustering seed moves the
36-firm columns by 5% to 10%, and RouterBench by 0.0003.

| Change | default, twentieth | confounded, twentieth | rare-topics, twentieth | nonlinear, twentieth | default, 36-firms | flat, 36-firms | RouterBench |
|---|---|---|---|---|---|---|---|
| Defaults | 3.11 (421) | 3.47 (413) | 4.68 (950) | 9.23 (421) | 8.99 (268) | 4.84 (272) | 0.7283 |
| No slopes | 18.17 (421) | 20.33 (413) | 16.81 (950) | 16.02 (421) | 25.88 (268) | 4.93 (272) | 0.7286 |
| One slope group | 3.56 (421) | 3.81 (413) | 5.09 (950) | 17.08 (421) | 9.36 (268) | 4.84 (272) | 0.7284 |
| No floor or gate on slopes | 3.95 (421) | 4.25 (413) | 5.30 (950) | 11.77 (421) | 12.29 (268) | 6.18 (272) | 0.7284 |
| No curvature | 3.11 (421) | 3.47 (413) | 4.68 (950) | 11.31 (421) | 8.99 (268) | 4.84 (272) | 0.7283 |
| No firm effects | 4.77 (421) | 8.87 (413) | 6.52 (950) | 11.00 (421) | 13.25 (268) | 9.47 (272) | 0.7284 |
| Grader offset only | 3.39 (421) | 4.52 (413) | 5.04 (950) | 9.19 (421) | 9.56 (268) | 5.56 (272) | 0.7283 |
| No selection term | 3.11 (421) | 7.90 (413) | 4.68 (950) | 9.23 (421) | 8.98 (268) | 4.84 (272) | 0.7284 |
| Equal correlations between models | 3.14 (421) | 3.50 (413) | 4.80 (950) | 9.25 (421) | 8.63 (268) | 4.25 (272) | 0.7289 |
| One tree | 3.14 (421) | 3.45 (413) | 4.75 (950) | 9.20 (421) | 9.22 (268) | 5.04 (272) | 0.7277 |
| No smoothing | 3.09 (421) | 3.47 (413) | 4.68 (950) | 9.23 (421) | 9.03 (268) | 4.85 (272) | 0.7261 |
| No leverage correction | 3.11 (421) | 3.47 (413) | 4.67 (950) | 9.23 (421) | 8.95 (268) | 4.76 (272) | 0.7279 |
| No mixture variance | 3.12 (421) | 3.49 (413) | 4.96 (950) | 8.88 (421) | 9.10 (268) | 5.49 (272) | 0.7284 |
| No whitening | 3.13 (388) | 3.55 (393) | 4.71 (940) | 9.04 (404) | 9.48 (291) | 4.83 (289) | 0.7283 |
| No merging | 3.35 (714) | 3.80 (703) | 5.34 (1011) | 11.59 (722) | 10.52 (490) | 4.81 (443) | 0.7285 |
| No search for missed topics | 3.14 (418) | 3.50 (405) | 5.20 (867) | 8.84 (420) | 8.99 (268) | 4.84 (272) | 0.7283 |
| No outlier variances | 3.10 (421) | 3.45 (413) | 4.69 (950) | 9.24 (421) | 8.89 (268) | 4.88 (272) | 0.7283 |
| No joint step | 3.11 (421) | 3.47 (413) | 4.68 (950) | 9.23 (421) | 8.99 (268) | 4.84 (272) | 0.7283 |
| No margin | 3.08 (421) | 3.45 (413) | 4.71 (950) | 9.19 (421) | 9.14 (268) | 4.91 (272) | 0.7284 |
| No rule for thin evidence | 3.08 (421) | 3.45 (413) | 4.48 (950) | 9.14 (421) | 8.94 (268) | 4.55 (272) | 0.7280 |
| At most 256 regions | 4.08 (256) | 4.52 (256) | 18.47 (256) | 12.62 (256) | 8.37 (254) | 4.52 (253) | 0.7283 |
| At most 512 regions | 3.12 (390) | 3.46 (393) | 10.81 (512) | 8.88 (395) | 8.99 (264) | 4.18 (267) | 0.7283 |

### Slopes

Slopes are the largest gain, and the part that can go wrong. Centroids that mix topics vary in directions where
single queries are mostly noise. Three measures keep slopes out of those directions:

- Features are the principal directions of the centroids within regions, with a gain that falls as the centroids'
  variance drops below a tenth of the queries'. The latter comes free from the centroid's norm.
- Centroids far from their region are down-weighted in that analysis. This cut the feature count at 36 firms from
  about 22 to 12, the true number of latent factors.
- A level of slopes counts only if the data determine most of its prior variance. On RouterBench, ungated slopes cost
  0.003. With the gate and a smaller initial variance they cost nothing, and gain nothing.

### Selection

Where firms sent hard queries to expensive models, regret was 2.8 times the default world's. We first meant to use a
model's price rank within its firm as a covariate, but that is confounded with lenient graders. Instead, a multinomial
regression per firm measures how its model shares vary with the difficulty of its centroids. That slope, times one
fitted coefficient, is the shift within a centroid. It removes the excess and is inert elsewhere.

### RouterBench

The first version scored 0.7254, and 20 iterations instead of 10 lowered that to 0.7212. The noise variance came from
in-sample residuals, so it fell as the fit improved, which raised the weights again. Dividing by one minus the
leverage gained 0.0023 then. After the later changes it gains 0.0003.

Substituting full information showed where the rest was: true costs gained nothing, and true qualities per region
gained 0.0085. Options tried on 12 seeds, from 0.7262:

| Option | Score |
|---|---|
| Gaussian process over the centroids, best of 5 settings | 0.7274 |
| Gaussian process over the regions instead of the tree, best of 6 | 0.7267 |
| Shrinking all qualities 30% toward the model's mean | 0.7254 |
| Soft assignment of each query to all regions | 0.7287 |
| The same kernel applied once to the regions' centers | 0.7285 |
| ... plus its gradient as slopes | 0.7286 |

So smoothing at build time gives the gain of soft assignment at no cost per decision. A fixed bandwidth is unusable:
the one that suits RouterBench multiplies the held-out error by 11 on sharp topics. Cross-validation on centroids picks
half the best bandwidth for queries, so the rule widens it in proportion to the gain that validation found.

A sweep of 20 other settings moved the score by at most +0.0008. Client clusters of 30 to 160 queries differed by
0.0015 at most, with no consistent order, and 80 instead of 40 raised simulated regret by 5% to 10%.

Early runs used split seeds 100 to 109, so the reported seeds were moved to 301 to 305.

## Region count

Time per decision in a batch, on one core of a loaded machine (median of 15 alternating runs, 14 models):

| Regions | Features | Microseconds | Table size |
|---|---|---|---|
| 256 | 12 | 1.05 | 0.28 MB |
| 512 | 0 / 12 / 32 | 1.20 / 1.37 / 1.50 | 0.53 / 0.56 / 0.61 MB |
| 1,024 | 12 | 2.04 | 1.1 MB |
| 2,048 | 12 | 3.17 | 2.2 MB |

Merging lets the data choose: about 420 regions for 384 topics, and 950 with 600 rare topics added. It is faster
and, except on `flat`, 7% to 20% better than not merging. The build's clustering time is linear in the limit, and the
build has a budget of 5 s.

In an early ablation, the limit of 1,024 costs the rare-topics world 13% against 2,048 (5.79 against 5.03), while
`benchmarks.alternatives.region_count` later gave 1.6% (5.14 against 5.06). That ablation predated the search for missed
topics, which finds the topics that the extra seeds used to find. Rerun with three clustering seeds, the two limits give
5.26 and 4.58 without the search (+15%), and 4.68 and 4.57 with it (+2.3%).

One pass of four k-means iterations spends most centers on busy topics. Seeding, merging, seeding again and one
iteration gained 6% on rare topics with fewer passes over the data. `small-topics.md` covers the topics that this still misses.

## What failed or was left

- **Variation that is not linear.** On the `nonlinear` family, linear terms reach 0.0102 at full size, and a per-area
  linear model fitted to the ground truth 0.0099. 2,000 unmerged regions gave 0.0103. At one twentieth, 1,000 times the
  regret is 11.2 with 426 regions, 11.6 with 1,552 (no whitening, little merging), and 12.0 with 1,955 and 200 slope
  groups. We first judged the quadratic signal in centroids too weak to use; `curvature.md` shows that it is not.
- **Ten incremental rounds** lose regret in the summaries, not in the warm start. At one twentieth, one round, a cold
  build from the tenth summaries and ten chained builds give 1.45, 1.89 and 2.04 on `flat`, and 5.26, 5.66 and 5.59 on
  `anisotropic` (every eighth firm scored). See `incremental-rounds.md`.
- **Shrinking the covariance toward a factor model** (rank 1 or 2) instead of equal correlations: no change beyond
  noise. Strong shrinkage gains 10% on `flat` at 36 firms and costs RouterBench 0.001, so we kept it weak.
- **A margin proportional to the variance** instead of the standard deviation: 1%, within noise.
- **Decomposing mixed centroids** into several regions was not built. At 36 firms, over 80% of the regret is on
  queries that match their region well; the cause is models that only 1 to 4 firms tried.

## The second builder: one fit to convergence

The first builder ran ten iterations and changed its algorithm in four of them: screening in the third, noise variances
from the fourth, outlier variances and another cost residual from the fifth, and an approximate joint step from the sixth.
Now regions and firm effects are solved jointly by conjugate gradients, sources are screened in every iteration, and the
fit ends when scores change by under 0.08 posterior standard deviations. At 400 large firms, that took 4 or 5 iterations.
The guess at routed rows, the stray-cell rule, the gate on slopes and the cross-validation of the smoothing are gone.
`leave-out-bound.md` covers the margins. The package is not shorter, because the bound and list prices are new.

Against the first builder on the same summaries, first-round regret is 2.3% higher on average in 20 worlds of 100 firms
(-3% to +21%), and within 1% in four worlds of 400 firms. Leaving firms out accounts for that. RouterBench is 0.7316
against 0.7314. On 4 cores, run alternately, a build of 400 firms took 4.4, 4.6 and 4.8 s against 4.1, 5.1 and 5.1 s, and
one of 4,000 firms 29, 30 and 36 s against 29, 31 and 36 s.

### What each part gains by itself

`python -m benchmarks.policy.ablation`: ten families of 100 firms on the tuning seed, and ten splits of RouterBench.

| Change | Regret, geometric mean | Largest rise | RouterBench |
|---|---|---|---|
| Defaults | +0.0% | +0% (default) | 0.7301 |
| Another clustering seed | -0.8% | +1% (graders) | 0.7299 |
| No slopes | +128.5% | +343% (confounded) | 0.7305 |
| One slope group | +4.1% | +50% (nonlinear) | 0.7301 |
| One prior for all features | +0.7% | +2% (anisotropic) | 0.7303 |
| No trend between regions | -0.1% | +0% (graders) | 0.7302 |
| No spread of queries in the links | +1.5% | +6% (drift) | 0.7301 |
| No curvature | +0.0% | +0% (default) | 0.7301 |
| Grader offset only | +9.2% | +38% (flat) | 0.7305 |
| No selection term | +7.6% | +109% (confounded) | 0.7302 |
| Equal correlations between slopes | +3.1% | +8% (anisotropic) | 0.7304 |
| One tree | +2.3% | +8% (flat) | 0.7298 |
| No smoothing | +0.0% | +0% (anisotropic) | 0.7273 |
| No whitening | +5.0% | +12% (drift) | 0.7301 |
| No merging | +7.0% | +16% (flat) | 0.7305 |
| No search for missed topics | -0.4% | +3% (rare-topics) | 0.7302 |
| No outlier variances | -0.3% | +1% (graders) | 0.7302 |
| No limit on two firms | -0.5% | +0% (default) | 0.7301 |
| No limit on all sources | +0.0% | +0% (default) | 0.7301 |
| No thin evidence left out | -1.9% | -0% (drift) | 0.7301 |
| No variance in the margin | -0.0% | +6% (discrete) | 0.7300 |

This run has the [factor prior](factor-prior.md). Six parts gain little or nothing in these families. We tried to remove
each, and kept it for a case that they lack.

| Part | Where it pays | Without it |
|---|---|---|
| Curvature | `nonlinear` with 400 firms | +21% regret |
| Search for missed topics | `rare-topics` with 400 firms, two clustering seeds | +19% and +25% |
| Trend between regions | The 8 topics of `tests/support/closed_loop.py` | 7 times the regret |
| A prior per feature | The same, measured before the factor prior | 2.7 times |
| Outlier variances | A model with 0.75 in one of 200 regions and 0.3 elsewhere, on 200 samples | Estimated at 0.33 |
| Smoothing | RouterBench. On a synthetic continuum it lowers the squared error by 9% for widely scattered queries, but raises it by 22% for queries near their topic. | 0.003 less |

The trend and the prior per feature came from a world that shares no code with our simulator. There, regret jumped
between 1 and 39 with the clustering seed. One real direction was shrunk together with 31 directions of noise, and where
k-means split a topic along it, the halves were shrunk toward each other.

### What failed

Replacing parts of the table with the truth shows where the regret is. In `default` with 60 small firms it falls from
20.6 to 20.3 with the true level of each model, to 12.6 with the true score of each practice area and model, and to 5.0
with that of each topic. Most of those cells have few samples or none, so we expected better estimators to gain little.
[factor-prior.md](factor-prior.md) later found a tenth.

| Tried | Result |
|---|---|
| Correcting a centroid that mixes topics with a linear map of the regions' scores | No change |
| Shrinking the covariances toward the simulator's true sensitivities | -1% to +6% |
| Average-linkage or Ward trees instead of k-means trees | -2% to +4%, depending on the world |
| 20 trees instead of 8 | Under 1% |
| A fitted bias or more variance for marked routed rows | Within 2% |
| Half of the global slopes for unfamiliar queries | 0% to -7%, only in the round in which new topics appear; not adopted |
| An absolute tolerance of 0.005 logits | 1% less simulated regret, but 24 iterations and 0.002 less on RouterBench, where the variances keep drifting |
| Letting smoothing move scores by 1.6 instead of 1 standard deviation | No gain on RouterBench, and 5% to 8% more regret with overlapping topics |
| Shrinking each model's level toward the line through the costs | +0.001 on RouterBench with 500 rows per firm; not adopted |

## The regions and terms in 0.4.0

Weighted k-means over all centroids gives at most 1,024 regions. A firm's weight is the square root of its query count.
Close regions merge, so the count follows the number of topics, and a small topic that k-means missed gets a region of its own.

A region with centroids from fewer than 3 firms (or from not all, if fewer took part) is dissolved into its
neighbors. If it reaches that count only through centroids far from it, all its firms weigh the same in its center.

### Estimates

Quality (logit link) and cost (log link) each get a mixed model of the cells, whose variances are fitted from the
round's uploads.

| Term | What it captures | Prior |
|---|---|---|
| Linear in the embedding | Task, subject and difficulty that vary independently, as in text | Widest along the directions in which firms' traffic differs, with a covariance across models. It stays at 0 unless the uploads support it. |
| Region x model | Topics | A tree of regions. Each node has a difficulty, a discrimination between strong and weak models, and terms per family and model. |
| Slopes | Variation between the queries of one topic | Per group of regions, along up to 32 directions, shrunk toward a global slope |
| Curvature | Quality that is quadratic along up to 4 directions | Only if separate sets of firms agree on it |
| Firm | Strict or lenient graders, and long or short answers | Student t |
| Firm x model | Firms that a model serves better or worse | Student t |
| Selection | Logs in which hard queries went to certain models | From how each firm's model shares vary with difficulty |

The last three terms are left out of the table, which describes a typical firm. The table keeps their covariance across
models, from which a firm's [blend](../docs/decisions.md) predicts the models that it never tried.

Single queries are noisier than centroids, so slopes and the linear term are reduced in directions where centroids barely
vary. The table stores both as at most 32 8-bit feature vectors, so a decision's products are exact integers.
Where topics have no sharp borders, each region's qualities are averaged with its neighbors'.

With list prices and token counts, the cost regression covers only the answer, and the table [prices the prompt](../docs/decisions.md).

## Changes without a round

A retirement, a price change, an added model and a republished table each derive a new version from an existing
table (`policy.derivation`). Costs are stored at the price at registration and multiplied by the latest factor.
