# A sequential table ignored a 50% rise in cost

**Found by** an independent tester (a model), on real processes.

**Symptom.** With 12 firms, 8 topics and `--expired-rounds 0`, the cost did not move for eight rounds.

**Cause.** The tolerance per topic limits the evidence that few topics can give, so the rise stayed below the threshold for
a report. A refitted table applies such a doubtful change. A sequential one dropped it, and its Kalman update covers only quality.

**Fix.** It applies the doubtful step of the periods that it has not seen. The original case has 0.99 of the true cost after
one round. The change is still not reported. The regret before and after is in [bug-carried-estimates-replaced.md](bug-carried-estimates-replaced.md#regret).

**Open.** A change within the tolerance, such as 15%, is not followed. A Kalman update of each model's cost level would
follow it. That was not built: the residuals are not screened, so some firms' lasting discounts would lower the price for all.

**Tests.** In `tests/unit/policy/test_learning.py`: `test_sequential_table_follows_a_cost_rise_that_is_too_small_for_a_report`,
and the expected failure `test_sequential_table_follows_a_cost_rise_of_15_percent`.
