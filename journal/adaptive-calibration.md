# Choosing the calibration calls

Regrets are times 1,000. `firm-posterior.md` has the posterior, and defines *behind*.

## Problem

`client calibrate` ran 200 queries on every untried model: about 2,000 grades with 14 models, and 60,000 with 300. Most went to models that could not win. An earlier
experiment on 1,200 differing firms had a regret of 27.9 with 100 uniform grades, and 25.2 with 100 chosen by knowledge gradient. With those, no firm was behind the router that it
could fit without them, but 51 of 600 were once that router got the same grades.

## Options

200 grades in batches of 10, on four `heterogeneous` worlds of 60 firms (seeds 1 to 4).

| Choice | Regret | Worst firm | Behind | With the same grades |
|---|---|---|---|---|
| Uniform over the untried models, blend of 0.3.4 | 21.1 | 63.9 | 7 | 17 |
| Uniform, with the posterior | 21.1 | 64.7 | 6 | 19 |
| Knowledge gradient of each model alone | 18.3 | 65.5 | 4 | 10 |
| Curvature of the utility, along the change in all preferences | 18.3 | 63.3 | 1 | 12 |
| **The same, less the cases in which a third model wins** | 18.1 | 61.9 | 1 | 8 |

The last form costs one matrix product for all models, and a grade of one variant counts for its siblings. Batches of 20 had 18.3, with half as many pauses. Within a batch, the covariance is updated after
each five grades, which needs no scores. `benchmarks.policy.blend` keeps the uniform design.

**A cluster test found what the simulation had hidden.** With an ungraded log, all 60 grades went to one model. A grade shows a preference plus leniency, but the planner took it to show
the preference, whose variance no further grade of that model could lower. In another test, 41 grades went to a hopeless model, because every normal density had reached its clipped minimum. With leniency in the covariance and
Student t tails, 400 firms of seed 5 went from 10.5 to 10.4, the worst firm from 58.9 to 42.3, and those behind from 3 to 1, or from 10 to 5 with the same grades.

These were reasoned, not measured:

- **Hard queries** carry more information, because a score near 0.5 has the steepest link. But calibration rows are uploaded, and sums of selected queries would bias the shared table. All models take one uniform sample in one order.
- **Stopping early** would save money where firms are alike. But the grades also serve the cooperative, and the firm has named its count and its limit.

## Large pools

With 100 models in families, 200 firms with 100 to 10,000 rows, and the first 80 of them scored at the default cost weight (seed 301):

| Router | Regret | With a diagonal prior |
|---|---|---|
| Shared table | 118.3 | |
| Blend of 0.3.4 | 130.4 | |
| Blend | 111.6 | 112.7 |
| After 200 grades | 57.9 | 61.7 |

The standard errors of the two differences are 1.0 and 2.2, so the siblings' gain is likely but small. The fitted covariance of siblings was 0.09 against a true 0.17. A batch takes 0.06 s with 14 models, and 0.35 s with 512.

## Why firms still lose to a router with the same grades

We listed those firms. Nearly all have one dominant model, and their own router's regret is 2 to 8. Its 50 to 130 grades understate it, as 0.70 for a true 0.96 logits, so the posterior
gives 10% to 40% of the traffic to the next models. Among the own router's 63 estimators, hindsight picks one that sends it everything. A firm with the same grades, for which 0.70 is true,
needs the split. In an earlier measurement, a router that was told every model's true mean utility was still behind for 8 of 2,160 firms.

| Attempt, on 640 firms | Regret with 400 firms | Behind with the same grades |
|---|---|---|
| None | 10.6 | 16 |
| A bonus for the leading model of one deviation times its squared share | 10.6 | 15 |
| Twice that, by its cubed share | 10.8 | 15 |
| Margins against a baseline that discounts models with under 100 rows | 11.0 | 12 |

None was kept: the last costs every firm 4% for a change within the noise.
