# The blend believed a small inverted log, and placeholders after one real grade (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 1,000 inverted binary grades, 81% to 100% of a firm's traffic went to the worst model. With 20,000 scores of 0.9
and one real grade, the best model's share fell to at most 13%. A grader at its ceiling, and constant feedback, did less harm.

**Cause.** The test for inversion used only the variation within each model, so the reversed order of the models passed for a
preference. Placeholders were ignored only if every score was equal.

**Failed attempt.** A new blend format screens routed rows and the others separately. It omits placeholders, and then
fits the slope of the scores against the table, with the firms' covariance as the prior of the preferences. The order of the models
thus counts only where firms are alike. On seeds 1 and 2, all eleven of the tester's graders then had a regret of at most 0.0007.

In rounds 1 and 3 of six worlds of 60 firms, screening changed none of the 720 blends. The first world was for choosing, and no
constant changed after it. The table has 1,000 times the first round's regret, for 20 firms per world, before and with the attempt.

| Family and seed | Own grades, true or inverted | Placeholders and one grade |
|---|---|---|
| `heterogeneous`, 1 | 56.1, 56.1 | 109.2, 71.3 |
| `heterogeneous`, 401 | 44.5, 44.5 | 104.0, 73.4 |
| `heterogeneous`, 402 | 54.9, 54.9 | 129.5, 92.3 |
| `heterogeneous`, 403 | 60.7, 60.7 | 124.6, 104.8 |
| `graders`, 401 | 21.1, 21.1 | 48.8, 20.9 |
| `discrete`, 401 | 18.6, 18.6 | 34.4, 18.2 |

**Why it was undone.** A second tester (a model) showed that it harmed firms with correct grades, which is worse than the bug:

| Correct grades | What screening did | Regret without and with it |
|---|---|---|
| The routed model always fails for this firm | Ignored all feedback as a placeholder of 0 | 0.000, 0.72 |
| About 90% of answers get 4 of 5 points | Dropped that score, and believed the truncated rest | 0.0004, 0.024 |
| The cheapest model is this firm's best, and most marks are top marks | Ignored all scores as saturated | 0.002, 0.11 |

Each has a narrower rule, but a released format's arithmetic can never change, and none of them had been tested independently. All three came from the rule for placeholders.
The test for inversion was not tried alone. Older nodes could not read the new format either.

**Tests.** `tests/unit/evaluation/test_blend_graders.py` has the bug as five strict `xfail` tests, and those three cases as passing ones.
