# Scoring a router on a log that it did not produce

## Problem

A row shows one model's result, and the firm did not choose that model at random. The estimators were checked against
the simulation's expected outcomes on the same held-out rows (`python -m benchmarks.logs.quality evaluate`). The
quantity is the table's gain in utility over the firm's own router.

## Options

60 firms, seed 1, scale 0.05; the true gain is about 0.02. Each cell is bias, then RMSE.

| Estimator | Default logs | Hard queries went to expensive models |
|---|---|---|
| The own router's predictions only | -0.041, 0.050 | -0.046, 0.054 |
| Mean of the rows where log and router agree | -0.004, 0.019 | -0.032, 0.063 |
| Doubly robust; propensities from clusters and predicted difficulty | +0.001, 0.019 | -0.001, 0.027 |
| Plus linear discriminants of the embedding and saturating terms | -0.001, 0.022 | -0.004, 0.030 |
| Plus a ridge penalty of 20 (chosen) | -0.002, 0.022 | -0.005, 0.027 |

The policy changed slightly between rows, so read small differences as noise. Predictions alone always favor the router
that made them, and reverse the sign of the result. Matched rows fail under confounding.

The discriminants gain nothing in these worlds. They were added for a unit test whose log chooses by a threshold on one
embedding coordinate: without them the own router's quality was overestimated by 0.037, at a margin of 0.014.

## Intervals

The sample variance gave 95% intervals that held the truth for 92% and 88% of firms (seed 7). Rows of a rarely logged
model have large weights, and a sample that has few of them understates its variance. The margin of a gain is now at
least the one that the propensities imply, which gave 95% and 94% on a new seed (11). The seeds differ, so that
comparison is not paired.

## Has the table seen the rows?

Usually, because the firm uploaded them. A table's version is at least its time of publication, so rows with a later
timestamp are certainly unseen, and are preferred. For the random split, the bias was -0.0022 for firms that had
uploaded and -0.0023 for firms that had not (`--unseen`; seed 7, 100 firms). The expected optimism did not show: a row
is one of hundreds in any sum that the table uses. It may be larger in a federation of a few firms, so the output still
mentions it.

## The own router

It is the simulation's baseline, moved here so that both use one implementation. The simulation picks the best of its
candidates on ground truth. A firm has none, so it picks by squared error on a tenth of the training queries.

## The estimate and its accuracy

**Logs are not randomized.** A row shows one model's result, and hard queries often went to expensive models. The
estimate predicts each choice's outcome, and corrects the prediction with the rows where the log made the same choice,
weighted by the inverse of that choice's estimated probability. It cannot correct for a reason that the embedding does
not show.

The estimated gain over the own router against simulated ground truth is below, for 100 firms with 600 to 60,000 rows, from
`python -m benchmarks.logs.quality evaluate --families default confounded --seed 201 --scale 0.03`:

| Logs | True gain | Bias | Mean half-width | Intervals that hold the truth |
|---|---|---|---|---|
| Default | 0.0224 | +0.0008 | 0.055 | 93% |
| Hard queries went to expensive models | 0.0382 | -0.0097 | 0.078 | 96% |

At that size the interval is wider than the gain, so a small log shows that the table is not much worse, and rarely
that it is better.

That shift leaves out rows from before a reported change of their model.
A row without a timestamp may have been paid at any of its model's prices, so log timestamps. With own prices, a cost that equals
`input_tokens` and `output_tokens` at a list price is converted, and any other counts as paid.
