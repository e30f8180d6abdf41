# Thin evidence

The last section describes the present rule, which is part of the bound in `leave-out-bound.md`.

A cheap, poor model that looks best on 15 samples from 2 firms may get at most 1% of that region's traffic. Shrinkage
and a margin of 0.3 standard deviations gave it 67% to 95% in the benchmark's trials. Their regions are far from all
others, so the prior is wide, and 40 trials in one build widened it further.

Figures are on tuning seeds: the lucky model's share in two worlds of 36 firms, 1,000 times the regret of the `flat`
world (4.7 to 4.8 without a rule), and RouterBench (0.7286 to 0.7289 without a rule).

| Rule | Lucky share | Regret | RouterBench |
|---|---|---|---|
| Ignore thin evidence that is 1.5 standard deviations above the prior | 40%, 31% | 4.8 | 0.7289 |
| Thin evidence never raises a bound | 23%, 2% | 5.0 | 0.7291 |
| ... and 2 standard deviations of margin | 0.4%, 0% | 6.1 | 0.7233 |
| ... with a margin that grows faster than the deviation, only if the samples look near the best | 0%, 0% | 5.3 | 0.7200 |
| ... only if the prior ranks the model below the region's best | 6%, 0% | 5.2 | 0.7289 |
| ... instead only if it is cheaper than the region's best | 0.4%, 2.5% | 5.2 | 0.7280 |
| ... instead only if it is worse overall than a model with enough evidence there | 0.4%, 0% | 5.0 | 0.7288 |
| Final: that condition, graded by strength, with a capped penalty | 0%, 0% | 5.2 | 0.7290 |

A margin of 2 standard deviations for every thin or empty cell, the textbook bound, raised regret by 50% and scored
0.708 on RouterBench. Our first rule called evidence thin below 3 firms at any sample count; it raised the
regret by 60% to 85% at 36 firms, where most models have one or two firms in a region.

The final rule has a price: 4% to 13% more regret in the ablation. It is also not monotone, since a model with a few
samples can have a lower bound than one with none. We accepted both, because a wrong switch to a poor model is the
failure that users named.

## Two later faults

- On RouterBench a third of all samples are in thin cells. The rule was damped by the smoothing there, and when
  cross-validation chose little smoothing, single seeds fell to 0.710. The rule now fades out by the share of thin
  samples. The worst of 20 seeds is then 0.723.
- Where firms' preferences differ widely, each firm has about one vote in a model's overall level, so 7 lucky samples
  could raise a model everywhere. Such stray samples are now left out of the fit, and a model with no region of
  sufficient evidence needs 100 samples in total. Twelve trials in one build (180 samples of a model that nobody else
  tried) still get 70%.

## The opposite case

A truly better model with 500 samples from 5 firms won 94% to 100%, except among rare topics (74%). There, centroids
of dissolved regions moved the new region's center. Down-weighting far centroids in the center gave 93%. That let one
firm set the center of a region whose other two firms were outliers, so such regions now weigh their firms equally.
The remaining misses had other causes: see `small-topics.md`.

## Doubting only surprises

The 60-firm demo's regret had risen from 0.0083 at the tag `baseline` to 0.0096. One build varies by about 5%, so we
crossed both clients with both builders on five more worlds of that size, with three clustering seeds each. Cells are
1,000 times the regret: the demo's world, then the mean of the five.

| Builder | Baseline client | Later client |
|---|---|---|
| Baseline | 8.70; 10.93 | 8.43; 11.12 |
| With the rule above | 9.24; 11.84 | 9.33; 12.09 |
| The same without the rule | | 8.26; 10.46 |
| With the rule for surprises only (final) | | 8.56; 11.02 |

So it was a regression of 9%, and all of it was the rule. The rule penalized every thin estimate, although most agree
with the prior and deserve no doubt. We stored the inputs of the margins for 13 to 15 tuning worlds and their trials, and
compared rules offline. "Residual" is the observed logit minus its prediction from all other evidence.

| Doubt applies | Regret against no rule | Lucky share, worst world |
|---|---|---|
| Never | 0% | 9.8% |
| Always | +12.6% | 0.1% |
| Always, without the penalty for an upset | +3.0% | 0.4% |
| As the samples raise the estimate by 0.1 to 0.3 / 0.2 to 0.4 | +4.7% / +2.1% | 0.2% / 1.0% |
| At a residual of 0.5 to 1 | +2.3% | 0.2% |
| At a residual plus one standard deviation of 0.6 to 1.1 | +4.7% | 0.1% |
| ... of **0.8 to 1.3** | +2.4% | 0.1% |
| ... of 1.0 to 1.5 / 1.2 to 1.7 / 2 to 3 | +1.4% / +0.7% / 0% | 0.0% / 0.6% / 4.1% |

Adding the standard deviation keeps the full rule where nothing predicts the model.

That version failed on the reported seed: the lucky model got 1.0% to 2.1% in five worlds of 400 firms. Our tuning had
only 20 trials in each of two such worlds, and the failure occurs in about 1 trial of 50. We then ran 200 trials in each of
30 new tuning worlds. In the failed trials, other lucky regions of the same build had raised the prediction: one had a
residual of 0.24 against all other evidence, and of 1.79 against the trusted evidence.

| Doubt applies, 30 worlds of 400 firms | Regret against no rule | Lucky share, worst world |
|---|---|---|
| Always | +2% to +26% | 0.1% |
| Always, without the penalty for an upset | 0% to +6% | 1.6% |
| At 0.8 to 1.3, predicted from all other evidence | -1% to +9% | 0.5% |
| The same at 0.4 to 0.9 | 0% to +16% | 0.3% |
| At 0.8 to 1.3, predicted from trusted evidence (**chosen**) | -1% to +9% | 0.2% |

The reported seed was run again after this change, so it has now prompted two changes of the rule, and is no longer
fully independent of it.

## One term instead of three

The bound solves the regression without thin evidence. It had three terms in the rise that this evidence causes. These
figures are from 20 tuning worlds of 100 firms with 40 trials each.

| Margin | Regret | Lucky share, mean |
|---|---|---|
| None | 9.29 | 41% |
| Third power, rise times variance, and added variance | 9.70 | 0.32% |
| Without the third power | 9.59 | 0.83% |
| Without the rise times the variance | 9.45 | 0.52% |
| Without the added variance | 9.62 | 0.33% |
| Third power alone, with a smaller scale | 9.57 | 0.24% |
| The same for every model, not only generally weaker ones | 9.62 | 0.35% |
| Fifth power alone | 9.48 | 0.39% |

We kept one term, the fourth power. Fading it where most evidence is thin gains 0.0024 on RouterBench with 500 rows per
firm. With the factor prior and 140 trials per world, scales of 0.55, **0.45** and 0.35 give regrets of 9.00, 9.08 and
9.27, and a lucky share above 1% in 3, 2 and 1 of the 20 worlds. The last of them, in `rare-topics`, has 1.6% at every scale.
