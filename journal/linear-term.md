# A term that is linear in the whole embedding

Figures are 1,000 times the regret. Settings were chosen on seeds 1 and 2 of the legal text and seed 1 of the families,
and the results are from seeds 301 to 303.

## The problem

The table was good on vectors drawn around topics, and barely improved with more firms on text. An earlier experiment, on
its own generator of legal questions with about 3,000 rows per firm, gave these ranges over three worlds:

| Router | 40 firms | 150 firms | 400 firms |
|---|---|---|---|
| Release 0.3.4 | 29 to 47 | 25 to 37 | 23 to 33 |
| A ridge on the same kind of centroids | 25 to 34 | 11 to 15 | 6.3 to 9.4 |
| A ridge on all raw logs | 8.8 to 13 | 4.2 to 5.6 | 2.9 to 3.7 |

A text's task, subject and difficulty vary independently. Regions cannot hold their product, and the slopes covered only 32
directions. So we aimed for a quarter of 0.3.4's regret, and at most 1.5 times the pooled ridge's.

## The first surprise: the embedding is the limit

The project's generator (`legal-text-generator.md`) was written apart from the builder, with many wordings per task, many
terms per subject and unrelated words in most queries. A linear probe on the default embedding explains 53% of the variance
of the task indicators, 43% of the subjects' and 52% of the difficulties'. On unfiltered vectors, with 400 firms:

| Router | Seed 1 | Seed 2 |
|---|---|---|
| Each model's true mean quality, whatever the query | 51.4 | 91.9 |
| Release 0.3.4 | 43.0 | 65.0 |
| Ridge on the centroids, true costs | 43.3 | 60.7 |
| Ridge on all raw logs, true costs | 35.0 | 47.8 |
| Linear fit to all models' true logits on 120,000 queries | 29.1 | 40.4 |
| The same with 1,000 more nonlinear features | 24.5 | 33.5 |

A quarter of 0.3.4's regret would be 11 and 16, far below what these routers reach without any noise or privacy. We left the
generator as it is and report the linear limit beside each result. With only two wordings per list (seed 2), the limit is
18.6, 0.3.4 has 47.6, the pooled ridge 26.9 and the linear term about 30.5. So its gain grows as the embedding gets cleaner.

## The design

- **One term for quality and one for cost**, in up to 256 directions, within regions and between them. It is a third block of
  the conjugate-gradient solve for regions and sources, with the same capped weights. So grader offsets, screening and the
  leave-out refits cover it, and its error enters each region's variance.
- **The prior** is a variance per band of directions times a covariance across models, both fitted by marginal likelihood.
- **No new format or kernel.** A linear term is one more slope. The builder takes the best low-rank approximation of all slopes,
  linear terms and curvature directions, and stores it as the 8-bit feature vectors that tables already had. Exact
  arithmetic, replay and the blend needed no change. Tables now have 2 to 17 features instead of 12 to 32, and the rank
  does not grow with the pool.

## What each step gained

Unfiltered text with 400 firms. RouterBench is the change from 0.3.4's 0.7298 on 8 tuning splits.

| Step | Seed 1 | Seed 2 | RouterBench |
|---|---|---|---|
| Release 0.3.4 | 43.0 | 65.0 | |
| The term, with one prior variance and the slopes' own gain rule | 39.7 | 55.6 | -0.0014 |
| No reduction for single queries | 38.5 | 53.3 | -0.0021 |
| Bands ordered by how much firms differ | 35.7 | 50.1 | -0.0026 |
| A minimum penalty | 35.9 | 50.2 | -0.0017 |
| 15 pseudo-observations of 0 per band (filtered text: +0.4% and +0.3%) | | | -0.0001 |

### Directions in which firms differ

About 37 latent levels set the quality, but the regression had to search 256 directions, and centroids keep only a tenth of
the queries' variance within a region. Firms differ in their mix of subjects and tasks, while wording averages out over a log. So
the covariance of the firms' mean embeddings, whitened, points at the latent levels without using a single score. The builder
sorts directions by it, and fits one prior variance to each of five bands. On seed 2 these were 4.1, 0.88, 0.19, 0.08 and 0.04.
In `default` they are 0.02 to 0.10, so the order does no harm where it means nothing.

Whitening with the true covariance of single queries, which no upload holds, gained no more than with that of the centroids
(50.4 against 50.7). Ordering by the centroids' covariance instead of the firms' gained nothing (53.9). A prior variance that
grows with a direction's variance was worse than a flat one: 54.3 and 55.7 with powers of 0.5 and 1, against 53.3.

The gain depends on firms that differ in what matters. In a second, simpler generator with many filler words, a fixed prior
along these directions raised regret from 23.6 to between 21.9 and 31.7, depending on the whitening. With fitted bands it is 23.0, against
24.4 for 0.3.4. There the within-region slopes are twice what single queries need, which no upload shows.

### Two guards, because centroids cannot show overfitting on queries

A slope that is right for means of 40 queries amplifies the noise of one. Within a region, the term is therefore multiplied by
`v / (v + 0.02 q)` in each direction, where `v` is the centroids' variance and `q` the queries'. Without that, the ten families are
7% worse, and text is unchanged. A factor of 0.01 left `drift` 4% worse than 0.3.4, and 0.02 costs text under 1%.

On RouterBench with ten firms, regions and the linear term explain the centroids equally well, and regions are better for
single queries. Running the fit longer lost 0.005. Each band's variance is now fitted as if 15 more coefficients were 0, which
switches off a band that the uploads barely determine. With 30, or with a smaller initial variance, the term also stayed off
with 40 firms of text (88 against 75).

### Sharing across models

| Covariance across models (150 firms, seed 2, one band) | Text | RouterBench |
|---|---|---|
| Free, with 5 pseudo-observations of equal correlations | 60.4 | -0.0021 |
| With 50 | 61.6 | -0.0012 |
| The regions' factor prior: difficulty, discrimination and own terms | 63.5 | -0.0008 |

We had expected the factor prior to win, as it did for regions. Here 256 directions determine a free covariance, and the
pseudo-observations of 0 protect RouterBench at a lower price. About 75% of the fitted variance is common to all models.

### False slopes

A margin is constant in a region, so it cannot undo a slope. Two large firms that tilted a model with six sources raised regret
from 28.5 to 31.8 in the world of `test_linear_term.py`, against 30.6 without their uploads. What the two dominant sources
add to the term now has the margin's limit, which gives 28.9. It changes no benchmark without false uploads. With a steeper tilt,
screening excludes two true sources instead (41.7). That is the known case of false sources that displace true ones.

### The term's error

Without samples in a region, two standard deviations covered the truth in 89% of the cases (the families' median), against 93%
for 0.3.4. We blamed the posterior's diagonal approximation, but an exact inverse per model gave 88%. Probably the prior
variances are too small: the regions' are fitted with the term held fixed, and the bands' with pseudo-observations of 0.
Tripling the term's variance there restores 93%, and costs the families 1%. Tripling it everywhere made `min_quality` refuse
well-sampled regions. In the worst family, `min_quality` holds for 94% of the estimates without samples, against 97% before.

## Results

`python -m benchmarks.policy.legal_text --seeds reported --baselines --release-python ...`

| Router | 40 firms | 150 firms | 400 firms | Each world, 400 firms |
|---|---|---|---|---|
| Release 0.3.4 | 63.8 | 56.8 | 53.3 | 60.7, 47.7, 51.4 |
| The name filter alone | 61.7 | 54.4 | 49.3 | 54.7, 44.6, 48.7 |
| The linear term alone | 61.6 | 48.3 | 44.2 | 48.5, 42.0, 42.1 |
| Both | 56.0 | 44.7 | 40.2 | 43.6, 37.3, 39.8 |
| Pooled ridge, true costs | 55.4 | 42.2 | 37.1 | 40.8, 35.3, 35.2 |
| Linear limit | 31.9 | 31.6 | 31.6 | 34.6, 30.5, 29.8 |

With 400 firms the table has 0.75 of 0.3.4's regret, which misses the quarter, and 1.08 times the pooled ridge's. The excess
over the linear limit fell from 21.7 to 8.6. The ten families changed by -4.3% to +1.0%. RouterBench went from 0.7293 to 0.7295
on ten splits, and stayed at 0.7181 with 500 rows per firm.

**Those figures lack the firm's word list.** They match the public allowlist alone, probably because the benchmark's cache held summaries from before that list
existed; `text-features.md` found it. The same seeds with an empty cache, and so with every default:

| Router | 40 firms | 150 firms | 400 firms | Each world, 400 firms |
|---|---|---|---|---|
| The name filter alone | 62.9 | 57.2 | 52.9 | 58.9, 47.2, 52.6 |
| Both | 58.8 | 50.1 | 45.8 | 49.8, 42.1, 45.5 |
| Pooled ridge, true costs | 60.2 | 48.9 | 44.5 | 49.0, 42.3, 42.1 |
| Linear limit | 38.2 | 38.0 | 38.3 | 41.8, 36.4, 36.7 |

So the product has 0.86 of 0.3.4's regret, and 1.03 times the pooled ridge's. The allowlist gains 4.0 and the firm's list loses 5.6, so the whole filter costs 4%
against the linear term alone. The other text figures in this entry were not measured again. Empty the cache after any change to the client.

A build takes 25% to 45% more CPU time than 0.3.4's: 9.8 against 6.9 s for 400 firms with 256 centroids each, and 15.3 against
12.1 s for 1,200. Regret in those two worlds is 1% and 2% higher. Decisions take the same time, within the noise of a busy machine.

In later rounds (`benchmarks.policy.legal_rounds`, 80 firms whose logs grow by a quarter per round), regret fell from 60.0 to 51.0
in six tables, and to 49.4 with the blends. No change was reported falsely. If uploads keep only two rounds, the third table is
sequential and freezes the term, and regret stays at 56, or 54 with the blends.

## The client's clustering is not the next bottleneck

`python -m benchmarks.alternatives.linear_term`, 150 firms. The seed of the regions alone moves these by about 0.5.

| Design | Regret |
|---|---|
| The builder, on the client's summaries | 54.5 |
| One prior variance for all directions | 60.6 |
| Equal correlations between models | 55.4 |
| A ridge on the centroids, true costs | 67.4 |
| Plain k-means without the ledger, 40 queries per centroid | 53.3 |
| 25 or 80 queries per centroid | 53.5, 54.8 |
| Half-whitened coordinates | 52.6 |
| Each model's rows clustered apart | 56.8 |
| Coordinates that include an earlier table's scores | 66.7 |

We had expected the last to win, because centroids would then vary along the directions that matter. Probably they then vary
along the earlier table's directions, errors included, and less along all others, so the fit cannot correct those errors.
In the real client, more iterations, more spare centers or 30 queries per centroid each gained 1% to 2.5%. Smaller centroids
disclose more, so we changed nothing. What remains is mostly in the embedding.

## What was removed, and what could not be

| Part | Without it | Verdict |
|---|---|---|
| Warm start of the regions | Regret is about 1% lower after four rounds in the ten families. The share of decisions that change between two rounds is the same (4% to 9% against 4% to 11%). | Removed. Equal uploads now give equal tables. |
| Projecting a new model on a sequential table's old features | It would lose the model's own direction, now that features follow the slopes | It gets up to two features of its own |
| The global slopes, folded into the linear term | Families +2% to +3% | Kept |
| Their fitted share between regions | Text -1% to -2%, but four times the regret in `tests/support/closed_loop.py` | Kept |
| Slopes per group of regions | Text unchanged, `nonlinear` +47% | Kept |
| Eight trees | Text and families unchanged, RouterBench with 500 rows -0.0011 | Kept |
| Smoothing | Text -0.5%, RouterBench -0.003 | Kept |
| The whitened metric | Families +6% | Kept |
| The margin for variance | No regret changes, but the margin would no longer follow the sample count | Kept |

On text, 16 regions do almost as well as 550 (54.0 against 53.3). Regions stay for vectors around topics and for real data.
