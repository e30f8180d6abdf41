# Small topics

A truly better cheap model with 500 samples from 5 firms must get 80% of a new region. On the reported seed it got 42%
in `rare-topics` at full size, and 72% to 78% in five other worlds. Figures here are from tuning seed 1, with 20 trials
unless stated, so a share is uncertain by several points. Regret is multiplied by 1,000, on every eighth of 400 firms.

Printing each failed trial's region, sample counts and estimates showed two causes.

| World | Symptom | Cause |
|---|---|---|
| `rare-topics`, `anisotropic` | The trial's centroids were in a region of 20,000 to 5 million other samples, or its queries were unfamiliar. | No seed fell on the topic. |
| `heterogeneous` | The region was right, but an observed quality of 0.86 was estimated as 0.59. | The firm effects and the Gaussian prior absorbed the lead. |

## A search for missed topics

k-means++ draws seeds by distance. Six centroids among 100,000 compete with thousands of equally distant ones that mix
topics or repeat one firm's template. What distinguishes a topic is that several firms' centroids are close to each
other. The builder now takes the 4,096 farthest centroids, computes all their pairwise products, and adds a region for
each group from at least 3 firms. The search takes 0.02 to 0.04 s on 8 cores.

| World | Share before | After | Regret before | After |
|---|---|---|---|---|
| `rare-topics`, full | 34% | 94% | 2.96 | 2.44 |
| `rare-topics`, twentieth | 91% | 95% | 5.59 | 4.93 |
| `anisotropic`, full | 59% | 98% | 4.70 | 4.71 |

Those regrets include ten trial regions. Without any, regret changed by -4.4% to +1.5% in six other worlds at one
twentieth, and by -1.1% to 0% with 36 firms. With 8,192 candidates, `rare-topics` at full size gains another 5%, but the
search is four times the work and the table has 1,007 regions, which leaves no room for a new topic. A table at the
limit of 1,024 gets no further region.

## Outliers and firm effects

The share is for `heterogeneous` at one twentieth.

| Change | Share, 20 trials | Share, 50 trials |
|---|---|---|
| None | 70% | |
| Own prior variance beyond 3 / 2.5 / 2 standard deviations | 73% / 75% / 76% | 75% at 2.5 |
| 20 iterations instead of 10, without those variances | 77% | |
| Joint step from the first iteration, without those variances | 76% | |
| Both, with the joint step from iteration 0 / 5 / 7 | 84% from 0 | 85% / **83%** / 81% |

**Outlier variances.** A score with 100 samples from 3 firms whose leave-one-out residual exceeds the threshold gets
the excess as a prior variance of its own. A threshold of 2 cost 3% of regret on `discrete` with 36 firms, so we use
2.5. In the unit test, a quality of 0.75 among 199 regions at 0.3 was estimated as 0.36 without it.

**The joint step.** A firm that tried a model in one region has an effect on that model which is collinear with the
region's score, and backfitting barely moves between the two. Where one region has over half the weight of that effect,
the region's update uses the Schur complement. The fixed point is the same, and it needs no more iterations.

- The first version also rescaled the per-model means over firms. It scored 100%, but by overshooting: an observed 0.72
  became 0.93. Only the printed estimates showed that.
- The Student t prior on firm effects has local optima. In a small constructed case with a true quality of 0.8, joint
  steps from iteration 0 gave 0.56, plain backfitting 0.64, and joint steps from iteration 5 gave 0.68. We took 5,
  although 0 is better in the trials.

All three changes together moved regret by -2.6% to +0.3% in ten worlds of 36 firms (two clustering seeds, joint step
from iteration 0), by -13% to +0.3% in five larger worlds, and RouterBench not at all (0.7280, 10 seeds).

## A model tried only on small topics

In one tuning world no firm had tried the cheap model. After four trials its only evidence was a lead in four small
regions, so it took 99% of all traffic, and regret rose from 54 to 274. The trials' own metric was 99.5% and hid it.
Real firms also try a model where they expect it to do well. If a model's regions hold under 2% of all samples, its bound
is now 0 in the others: 0% of the other traffic, regret 53, and still 99.4% in its own regions. Setting the bound before
smoothing failed a unit test, because the neighbors' margins then excluded the model from its own regions. The 2% was
not tuned.

We did not change the related case in `thin-evidence.md`, where such a model is lucky in twelve thin regions at once and
wins 70% of them. Those are 180 samples from up to 24 firms that all show a lead, with none against, and a higher
threshold would also delay every new model in a small cooperative.
