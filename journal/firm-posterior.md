# One posterior for the firm

Regrets are times 1,000. A firm is *behind* if its loss against its own router exceeds 1.96 standard errors on 1,000 test requests.
That router is the best of 63 estimators by the truth of those requests. Settings were chosen on seeds 1 to 6.
`adaptive-calibration.md` has the choice of grades, `local-blend.md` the earlier rules, and `own-router-risk.md` the margins that replaced those below.

## Problem

The blend had grown into four parts that did not share a model: a regression, margins with a hand-set aversion per format version,
three tests for inverted scores (one on the node, two in the client), and a rule for placeholders. Each correction needed a new
file format, because the file's version selected the arithmetic. Where firms' best models differ, 38 of 1,200 small firms were
behind in round 1. An earlier experiment on 1,200 such firms had a regret of 53.0 with 13 firms behind, and 46.6 with 15 for a
posterior with a margin of one deviation.

## Design

- **The audit log's version selects the rules**, not the blend's. The log records which release decided, so a blend is only
  rows. Files of every version are served under the current rules, and the released arithmetic is frozen in
  `router/migration/blend_rules/` for replay.
- **One logistic regression** gives a Gaussian posterior over each model's level for this firm. Its prior is the table's covariance of
  firms, including their leniency. Only tried models enter the inversions, and the others follow by conditioning.
- **Margins, exploration and calibration** are functions of that posterior and 512 of the firm's queries.
- **Exactness.** `multiply_matrices` rounds both factors to integers, so BLAS sums them without rounding. That made a linear term and 512
  models affordable. The recorded digest is the same with OpenBLAS's Nehalem kernels and NumPy's AVX paths disabled.

## What each part gained

First tables, no grades. "60" is four `heterogeneous` worlds of 60 firms with 200 to 20,000 rows, and "400" one of 400 firms. Counts of
firms behind are too small to tune on, so P is their expected share when each firm's untried preferences are drawn again 200 or 300 times.

| Step | 60: regret | P | 400: regret | P |
|---|---|---|---|---|
| Release 0.3.4 | 50.4 | 1.1% | 45.3 | 0.75% |
| No margin at all | 43.3 | 29 of 240 behind | 33.2 | 26 of 400 behind |
| A lead of 3.3 deviations, less 10 for the own router's errors | 54.2 | | 50.8 | 0.73% |
| A lead of 2.2 deviations with no such allowance, margins below 2 deviations | 50.4 | 1.6% | 44.1 | 0.54% |
| The same with 2.3 | 51.7 | 1.45% | | |
| **And leniency's variance from the table, instead of 0.25** | 47.8 | 1.5% | | |

**Leniency was the largest gain, and we had not expected it.** If all four tried models score high, that is leniency or four good preferences.
The table knows how much firms' means vary, and the old constant was about four times that. So every comparison of a tried with an untried
model was too uncertain, and the margins too wide. A Student t prior keeps a very lenient grader harmless.

**The margin is a constraint on the lead.** The aversion is raised, for each of three cost weights, until the expected lead over the best tried models
is 2.5 standard deviations. Our first guess was that losses come from large bets on untried models. Listing the firms by P showed otherwise: most
had one tried model with a regret under 10, and lost 2 to 5 through a few percent of traffic elsewhere. A margin that is proportional
to the share always lets that through. With an aversion of up to 1,000 it now closes where there is nothing to gain.

| Lead | 60: regret, P | 400: regret, P | 100 firms with 2,000 to 200,000 rows: regret, P from 8,000 rows |
|---|---|---|---|
| Release 0.3.4 | 50.4, 1.1% | 45.3, 0.75% | 37.9, 0.51% |
| 2.2 | 50.4, 1.6% | 44.1, 0.54% | 36.0, 0.23% |
| **2.5 (chosen)** | 53.8, 1.3% | 49.0, 0.43% | 39.6, 0.11% |

These rows are from before the change to leniency. With 60 firms the table's own errors inflate the lead, and the new rule is no safer than the old one.

These did not help:

| Attempt | Result |
|---|---|
| A baseline that knows only each model's mean, as a small own router does | P from 8,000 rows rose from 0.13% to 0.71% at 3 less regret. The own router is chosen with hindsight, so assume that it is good |
| Half of the table's own variance added to the prior | 1.0 more regret, P 1.35% against 1.45% |
| The largest of the three weights' margins instead of their sum | The same trade-off |
| 100 iterations instead of 24 | No change |
| Shrinking the covariance by each model's source count | 30.6 against 29.1 where firms form groups. It would also erase the families of a large pool |

## With feedback

A margin delays the grades that would remove it. Each model therefore has a bonus: the value of one grade, times 150 times the routed rows so far.
Exploration uses it, and it offsets the margin. 100 firms on a fixed table, with new grades per round of 1% of the first log:

| Rule | Mean regret of rounds 2 to 6 | Firms behind their first own router, summed over those rounds |
|---|---|---|
| Release 0.3.4 | 26.7 | 8 |
| A factor of 30 | 25.0 | 10 |
| **150** | 22.4 | 12 |
| 1,000 | 22.5 | 18 |

With 120 firms, no bonus gave 30.2 against 0.3.4's 26.9, and so did a bonus for exploration alone: 2% of a few grades is nothing. We had expected a factor near 1,
which gave 29.8. One grade seldom changes a choice, and a series does.

With 3,000 grades per table, the full offset sent 79% of the traffic to a model without one grade, although 5% would have taught as much. A floor of 0.3 of the margin
still sent 66%. So the offset fades as the model's grades per table pass 100. Fading it from 30 grades on, and more slowly, cost most of the gain (25.0).

## Text

Each firm got its own affinity of 0.3 logits for every task and every subject, on 100 firms with 1,000 to 20,000 rows.

| Linear term | Legal text | Formulaic text |
|---|---|---|
| Release 0.3.4 | 71.6 | 54.3 |
| None | 72.2 | 53.2 |
| In the table's features | 69.7 | 49.6 |
| **In the whole embedding** | 70.1 | 48.9 |
| Both | 69.6 | 49.4 |

The whole embedding also covers a direction that no other firm has. Its variance is estimated less two standard errors, so firms that are alike get no term, and
their decisions no further feature. Regret in the vector worlds changed by under 0.1. Applying a full blend takes 0.73 s of CPU time against 0.44 s, mostly for this term. With 512 models it takes
about 2 s if the firm has rows of up to 60, and 8 s if it has rows of all.

## Graders

**Inversion** is a comparison of densities: each source, or both, reversed against neither, with prior odds of e^-12. At first both sides had heavy tails.
A firm whose two best models fail then looked like an inverted firm with two mildly failing models, and was reversed. Now the inverted hypothesis has normal
priors: such a firm must otherwise be ordinary. The two earlier slope tests and their four thresholds are gone. This now only causes a warning: see `bug-failing-model-grades-reversed.md`.

**Placeholders.** Real scores vary more than their expectations. A source with under a twentieth of the predictions' variance counts as one observation of its models' common level,
less the models whose real scores contradict it. Without that exception, the conflict went into the grader's coefficients and tilted the models by up to 0.36.
This fixes placeholders beside a few real grades. For the rest, the firm states `placeholder_scores`.

## Results on other seeds

`python -m benchmarks.year.every_firm` and `python -m benchmarks.year`, with and without `--released-blend`. Cells hold regret, the worst firm's, and the count behind.

| Case | Release 0.3.4 | Now | After 200 grades |
|---|---|---|---|
| 1,200 differing firms, 400 per world (seeds 301 to 303) | 45.5, 182, 9 | 36.4, 189, 6 | 10.0, 57, 2; 8 with the same grades |
| 200 such firms with 2,000 to 200,000 rows | 44.8, 167, 3 | 34.5, 124, 3 | |
| Nine other families, 540 firms | 1 behind | Within 0.4% in each, 1 behind | 0.4% to 11% lower, 1 behind; 3 with the same grades |
| Six rounds of 60 differing firms (seeds 301, 302), all graded; 720 firm-rounds | 26.3, 103, 18 | 24.5, 90, 33 | |
| The same with 1% graded | 52.1, 199, 26 | 46.6, 157, 37 | |
| Six rounds of 60 firms that are alike (seed 301) | 10.3 | 10.4 | |
| RouterBench, five rounds, two seeds (loss against its reference) | -3.1 | -3.3 | |

The six-round runs of seed 301 are from before the builder's change for large pools. **The targets for firms behind are missed**: 0.1% with 200 grades, and none from 20,000 rows on, where 2 of 99 are.
With 60 firms, more firm-rounds are behind than before, at less regret. The lead ignores the table's own errors, which are large there; a lead that subtracts them is the next thing to try.

A model that is lucky on 15 samples from 2 firms got 0.0% of its region in 48 trials, with the shared table and with a third firm's blend. With the blend of a firm that had 7 of those samples, it got 0.0% where firms are alike,
and 0.9% where they differ (0.04% with 0.3.4).

## Limits that no rule removes

Each has two histories with the same bytes, which need different answers.

1. **An untried model fails for one firm only.** Two firms have the same log and table. A model that neither has tried is as good for the first as for the cooperative, and
   2.5 logits worse for the second. Any traffic puts the second behind, and with none the first gains nothing from it. Safe side: the margin, and calibration
   (`test_uncertain_model_gets_a_limited_share_until_the_firm_has_graded_it`, `test_firm_is_not_behind_after_calibration_if_an_untried_model_fails_only_for_this_firm`).
2. **Undeclared placeholders among real grades.** Two models have 1,250 scores each, of which 93% are 1. In one history 1,000 of each are placeholders. In the other, those models
   pass 93% of this firm's queries. Safe side: the scores are believed, which attracts the feedback that refutes them, and the firm can declare them
   (`test_declared_placeholder_among_many_grades_causes_no_preference`).
3. **A grader at its ceiling.** The worst model averages 0.93, and the best 1.0. In one history the grader adds 0.4 and clips. In the other, the firm's queries are easy,
   and those are the models' true scores. Safe side: the order stays (`test_grader_at_its_ceiling_keeps_the_order_of_the_models`).
4. **A better model in a small region** (`bug-better-model-misses-queries.md`). Five firms each send one centroid and the same sums. In one history the model leads by 0.1 on every query. In the other it leads by 0.1 on
   average, with the slopes that it has in the neighboring regions, and trails on a part of the queries. The table gives that part to another model, which is right in the second history.

**Second opinion,** from a model that did not write these arguments. Only the third is inherent, and stands in `docs/guarantees.md`: nobody has the score before the clipping.
In the first, one answer keeps the firm level with its own router in both histories, which is no traffic before calibration. We decline it for its regret, so that is a
trade-off. In the second, the firm knows its placeholders and can state them. In the fourth, the clients have the per-row scores that tell the histories apart.

## Larger logs, other families and later rounds

With those grades too, the own routers have 33.4, and 9 firms are behind. Of 99 firms with 20,000 to 200,000 rows and no grades, 2 are behind
(`--seeds 301 302 --firms 100 --scale 0.1 --grades 0`). In the nine other [families](../docs/simulation.md), 1 of 540 is, and 4 against a router with
the same grades (`--firms 60 --seeds 301`).

With feedback, in 60 differing firms
(`python -m benchmarks.year --baselines own --rounds 6 --seeds 302 --families heterogeneous --events unchanged one-percent-graded`):

| Graded answers | Regret in rounds 1, 3 and 6 | Own router | Behind, per round |
|---|---|---|---|
| All | 50, 21, 14 | 117, 61, 50 | 0 to 3 |
| 1% | 50, 45, 40 | 117, 108, 100 | 2 to 4 |

A node applies a full blend in 0.3 s, or up to 1 s with 512 models (`python -m benchmarks.decisions.blend_speed`).
