# Regret and own routers after the fixes of costs and blends

**Problem.** The fixes since 0.4.0 (1be2509e) should raise no regret by over 5%, and the claim against each firm's own router was measured only on tidy logs.

**Method.** Each commit ran its own benchmarks once, as in [policy-benchmark.md](policy-benchmark.md). Regrets are times 1,000, with `max_quality_loss=1`. The families and legal text used uploads from the client of 4dc92f69.
Seed 304 was not used to choose any setting of the blend.

| Case | 0.4.0 | Now |
|---|---|---|
| `default`, 100 firms, seed 301 | 6.68 | 6.74 |
| `flat` | 7.56 | 7.65 |
| `nonlinear` | 17.04 | 18.67 |
| `anisotropic` | 10.51 | 10.88 |
| `discrete` | 8.95 | 9.39 |
| `graders` | 8.61 | 8.61 |
| `confounded` | 7.16 | 7.59 |
| `rare-topics` | 14.48 | 14.55 |
| `drift` | 7.85 | 7.97 |
| `heterogeneous` | 50.79 | 50.97 |
| Legal text, 40 and 150 firms, seed 301 | 57.5, 33.6 | 44.8, 23.7 |
| With task tags | 41.2, 25.4 | 36.5, 21.2 |
| RouterBench's score, seeds 401 to 405 | 0.7308 | 0.7307 |

The families equal those of 4dc92f69, so `nonlinear` and `confounded` are still 10% and 6% worse, from [the rule against templates](bug-template-rule-raises-regret.md). We made no new attempt at that.
The [new centering of tags](bug-mix-of-tags-moves-costs.md) moved legal text with tags from 35.0 to 35.3 with 40 firms, and from 22.1 to 22.2 with 150 (seeds 301 and 1).

## After the last fixes of costs

Commit 46bafc33 gave the same figures, with new uploads from its own client.

| Case | 46bafc33 |
|---|---|
| Legal text, 40 and 150 firms, seed 301 | 44.8, 23.7 |
| With task tags | 36.5, 21.2 |
| Without atoms | 59.2, 44.2 |
| RouterBench's score, seeds 401 to 405 | 0.7307 (0.7308, 0.7344, 0.7311, 0.7259, 0.7312) |
| With task tags | 0.7297 (0.7309, 0.7337, 0.7311, 0.7261, 0.7268) |

An independent tester (a model) measured the ten families with 100 firms and seed 9301. Their regrets were identical on a93ae260 and 12d91ed6.

| `default` | `flat` | `nonlinear` | `anisotropic` | `discrete` | `graders` | `confounded` | `rare-topics` | `drift` | `heterogeneous` |
|---|---|---|---|---|---|---|---|---|---|
| 6.58 | 6.20 | 14.62 | 9.58 | 8.07 | 6.72 | 8.83 | 15.83 | 6.83 | 51.03 |

## Against each firm's own router

Cells hold regret, and the firms that are significantly behind.

| Case | Own router | 0.4.0 | Now |
|---|---|---|---|
| 400 differing firms, seed 301: with the blend | 99.7 | 37.8, 2 | 37.9, 2 |
| After 200 grades | | 10.1, 2 | 10.3, 2 |
| Seed 304: with the blend | 60.3 | Not run | 36.1, 4 |
| After 200 grades | | Not run | 8.7, 4 |
| Untidy logs, 72 firms: first table | 61.9 | 16.0, 0 | 15.5, 0 |
| With the blend | | 14.1, 0 | 13.5, 0 |
| Second table | | 10.7, 0 | 11.5, 0 |
| With the blend | | 9.2, 0 | 9.6, 0 |

The untidy logs are three federations of 24 firms (seeds 301 to 303) from an independent tester's generator, which is not in this repository. They mix token and dollar logs, discounts, lengths, tags and three kinds of grader.
Its own router is one ridge regression per tried model on the first log, and *behind* needs three standard errors. The second table is 7% worse than under 0.4.0. Its feedback was routed with [the limit for long prompts](bug-stated-weight-lifts-length-limit.md), and we did not separate that from noise.
The federations of `tests/support/billed_federation.py` were not used, because their models do not differ in quality.

## Warnings

One earlier generated build had printed a numerical overflow. With `RuntimeWarning` as an error, none occurred in 74 generated federations of 1 to 10 firms, in 52 with task tags under 4dc92f69, or in the unit tests of the policy. Its cause is unknown.
