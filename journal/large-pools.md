# Pools of up to 512 models

Regrets are times 1,000. Settings were chosen on seed 1, with 400 firms, and the results are from seed 301. Times are CPU
times on a busy machine, so only their ratios count.

## The problem

A pool held at most 64 models, and the builder was cubic in their number: 64 models took about 50 s, and 128 over 150 s. An earlier
experiment with 64 models in effort variants, of which each firm had tried 3 to 6, gave a regret of 59, against 15 to 32 with 14 models
and 132 for the firms' own routers. The aim was at most twice the regret of 14 models with 100.

## Serving

The mask of allowed models has 512 bits in memory, and an audit record stores 4 bytes of it per 32 models. A rank has 12 bits.

| Choosing among 14 models, in ns per query | |
|---|---|
| One 64-bit mask | 181 |
| A loop that tests each model's bit | 194 |
| Excluded models get an infinite margin, and a word without exclusions is skipped | 181 |

Variants first seemed 40% slower, by chance: the scratch array for the outcomes was not aligned to a cache line. It now is. From the 33rd
model on, the ranking skips a model below the fourth, which took 300 models from 2,780 to 2,050 ns.

An upload stores totals only for the models that have sums, and the coordinator keeps only those during a build. With 300 models, dense
totals would be 1.8 MB per firm. The ledger's cells were already sparse.

## The generator

`simulation/catalog.py` was fixed before any tuning. Its numbers are assumptions, not measurements.

| Property | Assumption |
|---|---|
| Families | `2 * sqrt(M)`: 7, 20 and 35 for 14, 100 and 300 models. A larger pool adds older variants and less popular families. |
| Price and skill | As for the 14 unrelated models: a range of 60 times, and skill that rises with the log price, give or take 0.2 logits |
| Versions | Each older one loses 0.15 +/- 0.1 logits. Half of the releases change the list price. |
| Efforts | Two families in three have three. High gains about 0.2 logits with 2.5 times the output, and low loses 0.25 with 0.4 times. The list price is the same. |
| Strengths by topic, task and subject | The same variance as for unrelated models: 60% from the family, 30% from the version and 10% from the variant |
| Popularity | Zipf's law over families, half per older version, and 0.3 for high and low effort. Each firm has tried 3 to 6 models. |

With 400 firms and 100 models, the median model has 9 sources. With 300 models, 89 have one or two, and 78 have none.

## A solver that is linear in the model count

Every prior had a dense covariance across models. A diagonal plus a low rank is not closed under the tree's messages, since the rank
grows with each child. We considered three ways out:

| Option | Verdict |
|---|---|
| Scalar trees, with the factors in the conjugate gradients | Not built. It gives no variances, which margins need, and the averaged trees and refits would each need their own iteration. |
| The shared factor as an offset between iterations | Not built. The refits without suspect evidence would keep that evidence in the offset. |
| **Dense blocks of 16 models, coupled by one factor** | Built. The factor's K unknowns are eliminated exactly. A pool of one block gets the earlier solution. |

The discrimination factor and the free covariances do not cross blocks. Beyond one block, slopes and the linear term have one
variance per kernel instead of a free covariance. The firms' normal equations are an arrow matrix, and are now solved as one.

| 100 models, vectors | Regret | CPU seconds |
|---|---|---|
| The dense builder | 11.3 | 86 |
| The dense builder, given the generator's correlations | 9.8 | 81 |
| Blocks, given those correlations | 9.9 | 36 |
| Blocks, with no families at all | 12.0 | 40 |

Three further changes save time and move no regret. The linear term reuses a model's Hessian until a fifth of its weight has moved,
and reads the centroids in order: 42 to 35 s. An iteration takes 8 conjugate-gradient steps instead of 15: 37 to 33 s. Screening visits
only existing sources, which we did not time alone.

**The fit diverged** with 4,000 firms, made from ten copies of 400. The linear term's Hessian came from every n-th cell, and missed distant
centroids, so the largest term grew from 0.8 to 10 logits in five iterations and later overflowed. Cells are now drawn by their share of the
trace. After ten iterations the largest term is 0.99, against 1.02 with the exact Hessian.

**The cost regression never converged** with 300 models and 150 firms. One model's only source lay in regions with unusual costs, and its
loading alternated between -1.6 and 3.1, because the step's curvature assumes regions of typical size. A large reversal now halves a
loading's later steps, and that fit ends after 7 iterations instead of 30. The bug also existed in small pools.

| Distinct firms, 100 models, vectors | CPU seconds | Regret |
|---|---|---|
| 1,000 | 36 | 10.1 |
| 4,000 | 68 | 4.0 |

The larger build had a peak of 4.7 GB. Its wall time was 84 s, with 75 runnable processes on 32 cores, so it says nothing about idle cores.

## Families

Each term has a fitted variance for the family, for equal list prices within it, for an equal effort within it, and for the model.
Models with equal list prices start as one family. After the fifth iteration, families merge while the correlation of their gradients is
significant at the builder's false-positive rate.

| What the builder knows, 100 models | Vectors | Formulaic text |
|---|---|---|
| Names only, no merging | 11.96 | 42.2 |
| Names only, merging | 10.31 | 43.1 |
| Names and prices, no merging | 10.34 | 37.9 |
| Names and prices, merging | 10.41 | 38.1 |
| Stated families | 10.27 | 38.0 |
| The generator's correlations | 9.91 | 37.3 |

Equal list prices find most of what matters, and merging recovers it without prices on vectors. On text, merging loses 2%: a model with
nine small sources shows too little. In these runs the rows without prices also lack the prices' other uses. Restarting the fit after
the merge gave 10.34 and 41.5 for names only, at 1.5 times the time. With 0.7 of the threshold, text rose to 48.3. Among 14 unrelated models,
the ten families changed by -0.4% to +1.0%, and RouterBench went from 0.7298 to 0.7297, or stayed at 0.7165 with 500 rows per firm.

| Also tried | Result |
|---|---|
| Loadings of the shared slope that follow a model's level, or are free | Within 1.5% |
| Full instead of square-root steps for the kernels' variances | 0% to +1% |
| Seven bands of directions instead of five; a quarter of the minimum penalty | Within 1% |
| A fifth of the tolerance | -3% on text and +1% on vectors, at twice the time |
| Siblings in the prior that limits a model's sources | -2.5% on text, and -0.2% with 300 models. Its deviation falls to about a third, which would hold back a version that is far better than its predecessor. Not kept. |

## Results

| Models | Vectors | With stated families | Legal text | With stated families |
|---|---|---|---|---|
| 14 | 2.8 | 2.8 | 37.6 | 37.8 |
| 100 | 16.6 | 16.7 | 61.2 | 61.4 |
| 300 | 23.1 | 23.2 | 74.2 | 76.1 |

The ratio of 100 models to 14 is 1.6 on legal text, which meets the aim, and 5.9 on vectors, which misses it. On seed 1 it was 1.9 and 4.3,
and 2.5 on formulaic text. Legal text passes mainly because the embedding already costs 14 models so much. This is one reported world, measured
before the linear directions were ordered by the queries' covariance.

A build with 14 models still takes about 1.3 times the CPU time of release 0.3.4, as before this work. Most of the difference is the linear term.

## Where the remaining regret is

We had expected the winner's curse to grow with the pool. It did not: on vectors, the estimated contrasts between models have a slope of 1.00
to 1.04 on the true ones, for models with any number of sources. The same rows are spread over seven times as many models, and 40% of
a model's strengths belong to its version or itself. True costs save 3% with 100 models, and true levels 1%. Even the generator's
correlations leave four times the regret of 14 models, so we think no estimator reaches twice on these vectors.

On text, the contrasts are too small, with slopes of 1.2 to 1.4, and that also holds with 14 models.

| Margin removed, vectors | 14 unrelated models, 100 firms | 100 models | 300 models |
|---|---|---|---|
| None | 7.35 | 10.07 | 24.6 |
| For a model's sources | 7.35 | 10.07 | 22.7 |
| For thin evidence | 7.20 | 9.71 | 23.6 |
| One deviation without samples | 6.43 | 9.70 | 22.1 |

The margins for variance, for busy regions, for models tried on under 2% of the traffic and for two sources move none of these by more than
0.01. Each keeps a constructed history from a wrong answer, and has a test of it, so none was deleted.

## After matching pursuit

`atom-groups.md` has later figures for varied text.
On seed 301, varied text has 24.8, 48.3 and 60.0 with 14, 100 and 300 models, a ratio of 1.95. Vectors are unchanged, and formulaic text has 4.1 and 21.0, a ratio of 5.1.
On seed 1, formulaic text with 100 models has 19.7. True levels save 1.0, no margins 0.8, true costs nothing, and contrasts scaled by 1.3 save 0.8. Ten of the 14 models that are
most often best have at most 8 sources, and their estimated contrasts correlate with the true ones at 0.74 to 0.89. So the samples are the limit.

One thread builds 400 firms with 68,000 centroids and 100 models in 18.0 CPU seconds. No part dominates, and only the clustering uses more than three threads.

| Part | CPU seconds |
|---|---|
| Decoding and validation | 0.9 |
| Regions | 2.6 |
| The joint solve of both regressions | 4.0 |
| The linear term's Hessians and values | 2.4 |
| Slopes | 2.5 |
| Averaged trees and the margins' refits | 3.6 |
| Screening and the rest | 2.0 |

We looked again for rules to delete, on seed 1 of the ten families. Each moves one of them, so all stay.

| Without | Largest rise in regret |
|---|---|
| The selection term | +97% in `confounded` |
| The graders' scale | +22% in `flat` |
| The queries' spread in the links | +6% in `drift` |
| Outlier variances | +5% in `graders` |
| A prior scale per feature | +2% in `anisotropic` |
| The search for missed topics | +2% in `rare-topics`, and a test's topic of three firms gets no region. `anisotropic` gains 8% |
