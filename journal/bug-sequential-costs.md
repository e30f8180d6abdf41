# A sequential table ignored a 50% rise in cost

**Found by** an independent tester (a model), on real processes.

**Symptom.** With 12 firms, 8 topics and `--expired-rounds 0`, the cost did not move for eight rounds.

**Cause.** The tolerance per topic limits the evidence that few topics can give, so the rise stayed below the threshold for
a report. A refitted table applies such a doubtful change. A sequential one dropped it, and its Kalman update covers only quality.

**Fix.** It applies the doubtful step of the periods that it has not seen. The original case has 0.98 of the true cost after
one round. The change is still not reported. The regret before and after is in [bug-carried-estimates-replaced.md](bug-carried-estimates-replaced.md#regret).

**Attempt.** The first version compared only with the table. If 7 of 12 firms had always paid half, the cost fell to 0.70 of
the full price (`test_lasting_discounts_do_not_lower_the_costs_of_a_sequential_table`). The step is now limited to the one
that the uploads' earlier periods show.

**Small changes.** A change within the tolerance, such as 15%, was not followed. A Kalman update of each model's cost level followed it
in three rounds. But the residuals are not screened, so if 4 of 12 firms paid half, the cost fell to 0.81 in four rounds.
The table now takes the median firm's step over all topics, if it exceeds 5% and three standard errors against both the table and
each firm's own earlier periods. A lasting discount has no such step. On real processes, a rise of 15% is followed in one round;
before, the cost stayed at 0.87 of the truth. The step needs 5 firms that have the model in two periods.

**Tests.** In `tests/unit/policy/test_learning.py`: `test_sequential_table_follows_a_cost_rise_that_is_too_small_for_a_report`,
`test_sequential_table_follows_a_cost_rise_of_15_percent` and `test_sequential_table_follows_a_small_cost_change_once_beside_lasting_discounts`.

With the step for small changes, the mean regret of `benchmarks.year --size tiny --seeds 314 315 316 --rounds 12 --events expiry --expired-rounds 0`
went from 20.46, 21.33 and 17.11 to 20.46, 21.39 and 17.11.
