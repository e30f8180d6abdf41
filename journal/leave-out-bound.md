# A bound that no few firms control

Regrets are times 1,000. "2 of 5" means that five firms of 100 tried a model and the two largest upload false data.
`python -m benchmarks.policy.run --experiments few-sources,few-sources-popular,discounts,coverage` repeats the cases.

## The problem

The first margin was 0.3 posterior standard deviations, plus four rules for thin evidence. It assumed that every upload
is true. When the only source of a model added 0.3 to its scores, the model went from 0% to 70% of everyone's traffic,
and regret from 7 to 167. When 12 of 23 sources reported zero costs, regret rose to 189.

The second design, described at the end, solved the regression four times and had separate rules for disputed models,
rare models, qualities and prices. On a wider set of false uploads it always sided with low scores and high prices. It
flagged the truthful firms 28 times in 20 worlds when 2 of 4 sources lowered a model, and believed 7 of 8 sources that
paid a tenth of the price.

## The present design

1. **One screening rule for quality and price.** Each source's mean is a candidate for the model's level. A candidate's
   loss counts the sources that contradict it, plus its negative log prior from the other models' cost-quality line and
   from the list price.
2. **One limit on influence.** What a set of sources adds to a model's scores, as a root mean square over the traffic, is
   believed up to a limit. The harm of an overrating grows about with its square, so this bounds the harm. True uploads
   of two firms seldom reach the limit, because a firm covers few topics.

Figures below are geometric means over 20 worlds: ten families, with the median model on seed 1 and the second most used
one on seed 2. Both columns use the regression before the factor prior, and the second comes from runs during tuning.

| Uploads | Second design | Present design |
|---|---|---|
| True, 100 firms | 9.97 | 9.48 |
| True: 2, 5, 24, 36, 60 and 400 firms | 73.8, 53.3, 36.1, 17.9, 23.1, 7.55 | 70.9, 53.0, 36.1, 16.7, 21.9, 7.30 |
| RouterBench score, whole and with 500 rows per firm | 0.7293, 0.7166 | 0.7293, 0.7161 |
| 2 of 4, ten times the cost | 15.0 | 12.8 |
| 2 of 6, three times the cost | 14.3 | 12.0 |
| 2 of 5, routed rows with offsets of 8 | 15.0 | 12.8 |
| 7 of 8, a tenth of the cost | 26.8 | 11.9 |
| Cases of 440 above +25% against true uploads | 82 | 63 |
| The same against the false firms withholding the model | 19 | 3 |

### What each part gains

Each row changes one part. The rows come from several runs, so only the figures within a row compare.

| Part | With | Without | Kept |
|---|---|---|---|
| Limit on the two dominant sources: cases of 440 above +25% against withholding | 3, worst +52% | 13, worst +124% | Yes |
| A further solution without the two most favorable sources: the same | 3 | 3 | No |
| Any solution without two sources: the same | 3 | 44, worst +405% | |
| Choosing the dominant sources as a pair: cases of 160 | 3 | 4 | Yes; one false source hid behind a large true one |
| Limit on all sources: 5 of 5 add 0.3 | 15.1 | 65.8 | Yes |
| The same: a model that is truly better by 0.15, with 5 true sources | 28.9 | 14.4 | The price of the row above |
| Counting an excluded favorable source as a suspect: cases of 440 against true uploads | 48 | 63 | Yes |
| Counting an excluded unfavorable source too: cases of 180 against withholding | 21, worst +370% | 7, worst +129% | No |
| Penalty on the level's variance without the pair: worst case of a poor model | +69% | +208% | Yes |
| The same on the regions' variances | 14.52 | 14.51 | No |
| Subtracting the median model's gain | 13.55 | 13.57 | No |
| Shrinking every level toward the line, true uploads | 9.698 | 9.696 | No |
| Margin applied at 2.5 logits at most: 5 of 5 add 0.3 | 14.9 | 19.6 | Yes |
| Limiting downward influence too | 11.98 | 11.98 | No |
| Restoring noisy sources' weights in the solution without the pair | 12.02 | 11.98 | No |
| Limit by the square of two firms' share instead of the share: 36 firms, true | 16.7 | 17.6 | Yes |
| Variance in the margin: 5 firms and 100 firms, true | 53.0, 9.36 | 53.7, 9.31 | Yes |
| Spread of the sources near the price: 60 firms pay half on 7 models | 13.6 | 18.5 | Yes |
| Less precision for a source in unusual regions, true uploads | 9.003 | 9.003 | No |

Limits of 0.14, 0.2 and none give 9.36, 9.23 and 9.17 on true uploads. Under false uploads 0.18 also beat 0.14 (11.88
against 11.98), although more cases exceeded +25%, because the reference fell further. We chose by regret, not by that
count. A bound that never believed two firms would meet +25% everywhere, by losing their evidence when it is true.

Two rules changed no simulated world and stay for the cases that they name: the bound of 0 for a model tried on under 2%
of the traffic, and keeping a group of over an eighth of the firms that rates a model differently.

### Why two low sources still remove a model of four

Screening excludes them, but the two true sources that remain are then limited like any pair. Believing those would be
right here and wrong in the mirror case, in which two false firms report an ordinary quality for a poor model. The uploads
of the two cases are the same. The first error loses a model, and the second cost up to +370%. In a closed loop the model
has enough sources after one round.

Raising scores that two firms lower did not help there either. With scores 0.15 too low on half the topics, the table of
round 6 had a regret of 8.46 with it and 8.48 without.

### What went wrong

- **Verdicts alternated.** A source at the edge of its tolerance kept the fit running for all 30 iterations. An excluded
  source now has 0.8 of the tolerance. When the price's prior used the screened quality and the reverse, "poor and cheap"
  and "good and expensive" took turns. The price's prior now uses the third lowest source's quality.
- **A level between two groups excluded both.** Candidates are now the sources' own means.
- **A firm's cost factor absorbed its discounts.** It was the median over the firm's models. When 60 firms paid a tenth
  on 10 models, mean regret went from 12.3 to 29.8, and 4.3 paying firms were flagged. With the factor low only if all of
  a firm's costs are, the figures are 17.7 and 0.2. Without the firms below a quarter of the prices, regret is 15.7. The
  rest is one world in which a model has two payers and no list price.

## Coverage

Two standard deviations covered 33% to 95% of the true region means in 20 tuning worlds. The mean error of all estimates
followed the simulated graders' mean bias: -0.036 against -0.042 in `graders`, and -0.016 against -0.014 in a `discrete`
world. No upload reveals it and no decision depends on it. Net of it, `graders` rose from 39% and 34% to 82% and 90%.

- The deviation understated the sampling error of that mean. It used the scale of a Student t prior, 0.17 logits, where
  the firms' spread was 0.21. It now uses the spread.
- On RouterBench the check was wrong. The "true" mean has a standard error of 0.039 beside a stated deviation of 0.052.
  Allowing for it, coverage is 92% instead of 84%.
- In `drift`, a first table averages a skill that moved during the log. Net of each model's mean error, 67% becomes 92%.
- A region can mix subjects. With 500 rows per firm, the chosen model's quality is overstated by 0.008 over all
  RouterBench queries, but by 0.18 on its law questions.

## The second design

Percentages are changes in regret against true uploads, in worlds of 60 topics on tuning seeds unless stated.

### Options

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

### What each step gains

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

### What the bound costs on true uploads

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

### Prices

A zero cost is treated as missing. For the rest, the two errors are not alike. A price that is too low sends everyone's
traffic to an expensive model, and one that is too high loses one model. So the price is the highest that enough firms
pay, and a majority below it counts as a discount. With 5 or 6 sources, two that report too much cannot be told from two
that pay in full, and we side with them.

When 12 of 20 firms hosted two of three models, the fitted spread between firms grew until no discount was
significant. The test now uses the spread of the sources near the price if that is smaller.

## What remains

Seed 302 prompted no change to the builder. It showed a fault in the benchmark, which kept firms with only pooled sums as
sources. On it, 11 of 540 cases exceed +25% against withholding. Six are uploads that put the model on the cost-quality
line, as poor and cheap or as ordinary when it is outstanding, so the prior cannot object to them. Two are three times the
cost from 2 of 6 sources. We have not traced the other three, of which the worst is +193% for invented cells.

## The margin's limits in 0.4.0

A decision uses quality minus a *margin*. Few firms and few samples can raise an estimate only up to a limit, and the
margin takes back the rest. The further a claim exceeds its limit, the less of it remains.

| Evidence | Compared with | Limit |
|---|---|---|
| The two sources that raise a model most | The regression without them. The fewer sources remain, the more the model falls back on a cautious prediction from its cost. | 0.2 logits, about 0.04 in quality, as a root mean square over the traffic. Below 100 firms the limit grows with the square of two firms' share, so a small federation believes a single source. The same limit applies to their part of the linear term. |
| All sources of a model | What the model's cost predicts | Three standard deviations of that prediction, or more if many firms tried the model: one logit for 16% of the firms, and four for 32%. It is less if the model has only thin evidence. |
| Thin evidence in a region: under 20 samples from 3 firms, 30 from 2, or 60 from 1, and in part up to twice that. Centroids of topics without a region do not count. | The regression without it | A small rise remains and a large one is undone, as far as the model is generally weaker than a well-observed one. |

The margin also grows with the variance of the estimate. Where a model has no samples, it is at least one standard
deviation. If a model was tried only in regions with under 2% of the
traffic, its margin in the others equals its quality. So does that of a model whose total evidence is thin,
or that has at most two usable and two excluded sources among 100 or more firms. A model without evidence is chosen only by exploration, or if no allowed model has evidence.

Once a fifth of a region's or a model's samples are graded routed answers, most of the margin for variance and thin
evidence is dropped. Feedback corrects an overrated model in one round, whereas an underrated one would get no traffic.
A model's routed answers count only if they come from three firms, or from half of all firms.

The margin is no confidence bound: with ample evidence it is almost 0. The table also holds each estimate's standard
deviation as `quality_deviations`, and [`min_quality`](../docs/decisions.md) allows for two of them, and for differences among subjects and firms.
[Policy results](../docs/policy-results.md) gives how often each holds.

### Provisional models

A model is *provisional* if its quality or its price rests on few firms. That is so if it has under 5 usable sources,
unless they are half of the firms. It is also so if its sources clearly exceed one of the first two limits above, or if
none pays a credible price.
