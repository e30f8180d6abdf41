# A bound that no few firms control

Regrets are times 1,000. "2 of 5" means that five firms of 100 tried a model and the two largest upload false data.
Percentages are changes in regret against true uploads, in worlds of 60 topics on tuning seeds unless stated.
`python -m benchmarks.policy.run --experiments few-sources` repeats the main cases.

## The problem

The margin was 0.3 posterior standard deviations, plus four rules for thin evidence. It assumed that every upload is
true. When the only source of a model added 0.3 to its scores, the model went from 0% to 70% of everyone's traffic, and
regret from 7 to 167. When 12 of 23 sources reported zero costs, regret rose to 189, because the price was the median's.

## Options

| Option | Result |
|---|---|
| A margin of 2 standard deviations | 50% more regret on true uploads (`thin-evidence.md`), and a source with large claimed counts has almost no deviation. |
| Leave out the two best firms in every region | Not built. An earlier rule that distrusted every region with under 3 firms cost 60% to 85%. |
| A heavy-tailed prior on each firm's effect | Already there. It protects against a minority, and sides with a false majority. |
| **Solve again without the suspect sources** | Chosen. |

Leaving out the two most favorable of n honest sources lowers a model's level by about one standard error for n from 4
to 10, and by less beyond. So it is a mild lower bound on true uploads, and the honest mean under attack. A leave-out
formula per region would be cheaper, but firms specialize, and most of a false level then moves into the regions'
scores. Only a joint solution shows that. The four solutions take 0.13 s at 400 firms.

## What each step gains

| Step | Case | Before | After |
|---|---|---|---|
| Give a contradicted source no weight at all, not only no say in the level | 2 of 6, perfect scores, huge counts | +508% | +35%, as if they had withheld their data |
| The same | 5 of 8, +0.3 | +1,069% | +2% |
| Weight falls with the third power of a source's dispersion above 3 | 2 of 5, +0.3 on half the topics and -0.3 on the rest, huge counts | +81% | -1% |
| Limit the fitted covariance of a model with at most 10 sources, and leave out more sources if Cochran's Q rejects agreement | 5 of 8 small sources in separate topics, +0.3 | +733% | +97% |
| The same limit, only in the solution without the dominant sources | 2 of 3, by topic | +84% | +15% |
| Count an excluded source as one of the suspects | 2 of 4, +0.3, on a model with much traffic | +191% | +32% |
| Add margin for the samples that leaving out removes | 2 of 3, +0.1, 21 honest samples (seed 101) | regret 14.7 | 8.9 |
| A third low source makes a model disputed | 5 of 8, +0.3 (seed 101) | regret 90 | 9.2 |
| Apply the margin at a score of at most 2.5 logits | 2 of 5, +0.3 on a model near 0.8 (seed 101) | regret 20.4 | 11.7, against 7.9 for true uploads |
| Compare a rare model's level with the line through the other models' costs | All 4 to 7 sources of 60 firms add 0.3; first round, six seeds | regret 62 to 101 | 16 to 27 |

The last step changed nothing in 50 worlds with true uploads. It would hold back a model that really is far better than
its cost, until an eighth of the firms have explored it. Seed 101 prompted three of these steps, so the reported
figures use seed 102.

Four things went wrong on the way.

- **The fit punished the honest minority.** A source's dispersion included its mean residual, so three honest firms
  against five false ones looked noisy and could no longer object. Dispersions now exclude the source's mean.
- **It also punished honest specialists.** The only source of a model with very strong and very weak topics had large
  residuals from shrinkage, lost its weight, and was estimated at 0.40 instead of 0.68. Starting with wide covariances
  fixed mild cases, and let false levels move into the regions (+445%). Noise is now measured only between cells of
  one region and model.
- **Newton's method diverged** (seed 102). Two sources with perfect scores set a model's start, and its level then
  oscillated between -4 and 5 logits. Steps are now limited to 3.5 logits.
- **Margins blocked learning.** In the closed loop, a model that is underrated gets no traffic and stays so. Without
  margins from the second round on, regret was 9.3 instead of 10.4, and 15.6 instead of 17.8 with new topics. The terms
  for variance and thin evidence now fade where routed answers are graded. The terms against false sources stay.

## What the bound costs on true uploads

| Choice | Change in regret |
|---|---|
| Margin proportional to the variance instead of 0.3 standard deviations | -0.4% to -1.3%, and it is wide without evidence |
| Leaving out two firms of 100 | +2% |
| Leaving out one firm of 36 | +3% |
| Leaving out two firms of 60 instead of one | +6%, so the second starts at 80 firms |

For thin evidence we first used only the third power of the rise that it causes. That kept a lucky model under 1% in
nine families, and gave it 3.7% in `confounded`, where the prior overrates cheap models too. A term in the rise times
the remaining variance brought that to 0.4%. Applied everywhere, it cost 3% with small logs and 0.005 on RouterBench with
500 rows per firm. It now applies in full only to a generally weaker model, and fades where most evidence is thin.

## Prices

A zero cost is treated as missing. For the rest, the two errors are not alike. A price that is too low sends everyone's
traffic to an expensive model, and one that is too high loses one model. So the price is the highest that enough firms
pay, and a majority below it counts as a discount. With 5 or 6 sources, two that report too much cannot be told from two
that pay in full, and we side with them.

When 12 of 20 firms hosted two of three models, the fitted spread between firms grew until no discount was
significant. The test now uses the spread of the sources near the price if that is smaller.

## What remains

If two firms hold nearly all evidence on a model that matters, no design recovers it once they lie. In the worst
reported case, regret was 8.7 with their false data, 8.8 with their data withheld, and 5.1 with their true data. With 3
or 4 sources, two that report low scores or high costs remove the model: +180% to +200% for a model with much traffic,
again the same as withholding.
