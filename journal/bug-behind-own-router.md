# Firms that lose to their own router

`firm-posterior.md` and `adaptive-calibration.md` continue this entry.

**Found by** the project's year benchmark. **Reduced by about half, and still open.** Regrets are times 1,000.

**How it showed.** Where firms' best models differ, 53 of 960 firm-rounds lost significantly to the firm's own router: four tuning
worlds of 60 firms, rounds 1 to 4. That router is the best of 63 estimators by the truth of the test queries.

**Causes**, from printing each such firm's shares, rows and errors:

1. The margin on uncertain preferences ended with the first feedback. In round 2, a model without one grade took up to 68% of a firm's traffic.
2. The covariance of preferences is fitted to few firms, and has directions with almost no variance. In those, the blend ignored the firm's own rows.
3. A firm's best model has a preference near +1 in log-odds, and 10 to 50 grades that understate it or that the blend shrinks. The estimator that
   is chosen with hindsight sends it everything, and happens to be right.
4. An untried model is far worse for this firm than for the others, while one tried model is almost ideal.

**Fix.** Blend format 3 keeps a risk aversion of 8 after feedback, and gives each preference an independent 0.4 of the mean variance. Files of
formats 1 and 2 keep their arithmetic, so their decisions replay. The rules below ran in the closed loop on the tuning worlds, with a share of 0.5.

| Rule | Regret in rounds 1 to 4 | Significant losses of 960 |
|---|---|---|
| Format 2 | 49.5, 25.8, 17.2, 14.4 | 53 |
| **Lasting aversion of 8, and the independent variance** | 51.2, 26.7, 18.8, 15.6 | 24 |
| The same at 6, and a tried model's grades are shrunk ten times less if they are good | 51.8, 27.6, 20.3, 16.9 | 22 |
| That, with a bonus of half a deviation for tried models | 52.7, 29.5, 20.9, 18.2 | 29 |
| An aversion per firm, raised until its expected lead is 3 deviations | 50.3, 26.8, 19.4, 16.1 | 25 |
| Leaving the firm's own choice only for an established gain: aversion 40 throughout, and half a deviation more on untried models | 62.8, 41.8, 31.9, 25.4 | 19 |

The last rule costs half as much regret again and removes few more losses, because they are of kinds 3 and 4. On fixed logs, capping the weight of
one region's rows, and a wider prior for models with few sources, changed nothing.

**A second attempt** tried three more rules on seeds 1 to 4, again in rounds 1 to 4. None was kept.

| Rule | Mean regret | Significant losses of 960 |
|---|---|---|
| Format 3 | 30.5 | 28 |
| A further margin of 4 deviations on every model with under 10 rows | 62.5 | 35 |
| Margins that approach 6 deviations instead of 2 | 32.6 | 21 |
| Ten times the prior variance for the preferences of tried models | 30.0 | 19 |

The first rule all but confines a firm to its tried models, and more firms lose: on the same models, the estimator that is chosen with hindsight often wins. The
third looked free, but on seeds 5 to 10 it had 45 losses of 1,440 against 42. The second's smaller gain is within that noise, and was not rerun.

**On other seeds** (301 to 303, `heterogeneous`, 180 firms), 10, 9, 8, 6, 5 and 3 firms lost significantly in rounds 1 to 6. Format 2 had 11, 15 and 2
in rounds 1, 3 and 6, so the first round gained nothing. With 20,000 to 200,000 rows per firm, 1 of 36 lost in round 1, and none in rounds 2 to 4.

**Why no rule reaches zero.** Take two firms with the same log and table. A model that neither has tried is as good for the first as for the other
firms, and poor for the second. Any traffic that it gets is a loss for the second firm, and with none, the first gains nothing from the models that it
never tried. Only grades separate them. The same holds for 15 good grades that are luck for one firm and true for another: a router chosen with
hindsight is right for both. A lower rate of losses may well be possible.

**Cost.** Where firms differ, median regret in round 6 rose from 13.6 to 14.7. A node of release 0.3.0 cannot read the new blend. Decisions take no
longer. On a real cluster, an untried model with a small lead got 51% of a firm's traffic after feedback on other models, against 100% before.

The independent variance also weakens what one model says about another. In the test of two groups of firms, the error of the fitted preferences with
15,000 rows is now 0.129, above the test's limit of 0.12, and the shift of the untried model is 0.39 of a true 0.5. That test now uses 30,000 rows.
In the `default` world of seed 301, a good new model made 83% of the ideal move in two rounds, against 91% before all fixes to the policy. An improved one
made 80%, against 134%. Their regrets in that round were 10.9 against 10.3, and 8.8 against 9.9.

**Small real data.** A review had reported 59 of 60 firms winning, and 0.596 against 0.606 for the published method, on a data set of 9 models that we
do not have. We could not repeat it. On RouterBench with 500 rows per firm, the score is 0.718, against 0.714 for that method.

**Tests**, in `tests/unit/evaluation/test_blend.py`: `test_uncertain_model_gets_a_limited_share_until_the_firm_has_graded_it` and
`test_own_rows_count_in_a_direction_in_which_the_other_firms_do_not_differ`. Expected to fail:
`test_firm_is_not_behind_its_best_tried_models_if_an_untried_one_fails_only_for_this_firm`.

## A third attempt, after release 0.3.1

**The losses are not chance.** On seeds 311 to 346, 48 of 2,160 firms lose significantly in round 1. Resampling their test queries with the mean gain set to 0 flags 3.1%, or
6 of 180, but few firms are near a tie: those that are ahead would give 0.3 false losses in all. With a Bonferroni correction, 25 of the 48 remain.

**The baseline's hindsight sets a floor.** Against the same baseline, a router that is told the firm's true mean utility of every model still loses significantly for 8 firms. One of
the own router's estimators, chosen by the blend's estimates instead of the truth, loses for 628. But the blend is significantly behind even that one for 38.

| How the 48 come about | Firms |
|---|---|
| Mostly on models with under 10 rows | 24 |
| Mostly on tried models | 13 |
| Not significant without the 5% of exploration | 11 |

These firms already have almost ideal models: their own routers' median regret is 22, against 71 for all firms. Their regret with the blend, 31, is also below the median of 43.

**The attempt.** The earlier rules measured from the blend's own choice among tried models. This one measures from what the firm's log alone chooses, the best mean score less cost, and
leaves it only for a lead of some standard deviations of the difference. On fixed logs of seeds 1 to 36 for round 1 and 1 to 12 for round 3:

| Required lead | Round 1: regret | Losses of 2,160 | Round 3: regret | Losses of 720 |
|---|---|---|---|---|
| None | 53.1 | 49 | 21.9 | 19 |
| 0.5 | 61.1 | 33 | 23.9 | 21 |
| 1 | 68.2 | 54 | 27.7 | 26 |
| 2, an established gain | 78.1 | 144 | 39.0 | 101 |
| 0.25, and the own choice loses the table's margins | 56.5 | 35 | 22.4 | 18 |

Requiring an established gain triples the losses, because it ends at a router that loses to hindsight. We built the last rule into the blend. On seeds 311 to 346 it lowered the losses of
round 1 from 47 to 36, for 6% more regret, and it changed the other nine families' regret by under 1%. But in the closed loop, on seeds 301 to 306, the gain in all rounds is within the noise:

| Rule | Losses of 360 in rounds 1 to 6 | In all |
|---|---|---|
| Release 0.3.1 | 20, 16, 15, 11, 12, 7 | 81 |
| Tables without the minimum margin, since restored, as in the next two rows | 21, 18, 18, 15, 14, 7 | 93 |
| The rule throughout, at about 9% more regret | 16, 13, 14, 16, 9, 11 | 79 |
| The rule until feedback arrives | 16, 16, 18, 16, 15, 10 | 91 |

The rule throughout had fewer losses in four of the six worlds. The first two rows differ as much, with only the table's margins and screening changed.
Neither version was kept. The argument above still holds: only grades separate the two firms, and a rule that delays an untried model's traffic delays those grades.

## After release 0.3.2

No further rule was tried. With the changes of release 0.3.3, 20, 18, 16, 13, 15 and 14 of those 360 firms lose in rounds 1 to 6, 96 in all. With 20,000 rows or more, 1 of 36 loses in
round 1, and none in rounds 2 to 4.

## The 14 losses of round 6 are within the noise

Release 0.3.1 had 7 losses in round 6, and 0.3.3 had 14. We ran the three releases again on those six worlds, and two of them on 14 new ones.

| Seeds | Release | Significant losses in rounds 1 to 6 | In all | Regret in round 6 |
|---|---|---|---|---|
| 301 to 306, 360 firms | 0.3.1 | 20, 16, 15, 11, 11, 7 | 80 | 14.6 |
| | 0.3.2 | 20, 16, 15, 12, 13, 10 | 86 | 14.7 |
| | 0.3.3 | 20, 18, 16, 14, 17, 13 | 98 | 14.7 |
| 351 to 364, 840 firms | 0.3.1 | 18, 36, 26, 22, 12, 10 | 124 | 14.5 |
| | 0.3.3 | 18, 38, 34, 17, 14, 9 | 130 | 14.2 |

On the new seeds, round 6 has 10 against 9. Over all rounds, 0.3.3 has 0.4 more losses per world, with a standard error of 0.4, and the mean regret differs by 0.02 with one of 0.06. So we found no fault, and
did not bisect further than the releases. A rise of up to about 15% is not excluded.

The count is unstable because each table routes the rows that the next one learns from. Releases 0.3.1 and 0.3.2 have the same counts for three rounds, and then part. Even one release does not repeat itself:
a second run of 0.3.1 on seed 306 had 3 and 1 losses in rounds 5 and 6, against 2 and 0. Table versions come from the clock, and seed the choice of monitored regions.
