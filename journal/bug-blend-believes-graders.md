# The blend believed a small inverted log, and placeholders after one real grade (partly fixed)

`firm-posterior.md` replaced the screening below.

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

**Fix.** The client screens the rows when it creates the blend, and stores the result in format version 3. No node changes, and a rule
can be corrected later. It tests all rows, then the routed rows, then the others, and logs a warning for each change.

- A group is omitted if it has exactly one score, on at least 30 rows each of two models, and the blend has another score. Feedback
  with a constant score below 0.5 stays, because the routed models may really fail. So does a score that 90% of the same models' other rows have, or that no such row contradicts.
- A group is reversed if its scores fall within each model (3 standard errors), and the reversal brings the means of two models clearly closer to the table's, and none further.
- It is also reversed if the earlier attempt's slope is negative, and the reversed mean of every one of three or more models is within 0.1 of the table's.
  A check of the overall mean alone would not exclude a firm whose best models fail.

The last rule alone lowered the regret with inverted feedback only from 133 to 98, because it seldom applies where firms differ; the second was added
on that first world. A third tester (a model) then broke two rules with correct grades. Comparing only the overall mean, the second reversed the feedback on one
failing model (regret 0.404 against 0.135). Without the confirmation, the first omitted a perfect first log (0.060 against 0.015). Both scripts now give the earlier regret,
and the regret with inverted feedback on the first world rose from 27.5 to 47.1. A fourth showed that a perfect log was still omitted if its models had no feedback, and so never got any
(0.220 against 0.020). It is now kept; a placeholder that is kept attracts the feedback that refutes it. The table is from after that change. Before it, in 17 worlds of 60 firms (all ten families, five events, seeds 611 to 627, rounds 1 and 3), screening changed
none of 2,040 blends with correct grades. The table has 1,000 times the regret in round 3, for 15 firms per world, before and after the fix.

| World | Correct grades | Inverted feedback | Constant feedback | Constant first log |
|---|---|---|---|---|
| `default`, firms differ | 16.6 | 132.7, 47.1 | 38.9, 33.4 | 149.8, 21.6 |
| `heterogeneous`, firms differ | 30.0 | 232.2, 78.2 | 95.0, 58.4 | 332.8, 32.4 |
| `default` | 8.7 | 69.1, 25.3 | 9.7, 9.0 | 63.3, 17.9 |
| `discrete` | 9.9 | 65.5, 36.9 | 9.9, 9.8 | 121.3, 32.2 |
| `graders` | 10.4 | 80.1, 41.7 | 18.8, 12.3 | 129.4, 10.5 |

**Cost.** Omitted rows no longer show the firm's costs. Creating a blend predicts its rows once more. Decisions cost the same.

**Still open.** The regret with one inverted group stays above that with correct grades, because the narrow rules miss some groups.
Placeholders among real grades of the same group, and a grader at its ceiling, are still believed: the same scores can be correct, as
the three cases above show.

**Tests.** `tests/unit/evaluation/test_blend_graders.py` has the fixed cases, the correct grades that must be followed, and three strict
`xfail` tests. `test_faulty_grader_of_one_part_of_the_log_does_not_move_the_blended_choice` uses a real cluster.
