# The judge got answers for a second after the budget was spent

**Found by** an independent tester (a model), on a real gateway with mock providers.

**How it showed.** One answer spent a budget of $0.20. Twenty judge calls started afterwards, for $1.05.

**Cause.** The judge read the budget's cost weight, which is refreshed once a second.

**Fix.** A judge's call passes the same admission as a request, which reads the present spend and the calls in progress.

**Cost.** One read of the spend per graded answer, off the reply's path.

**Test.** `test_judge_makes_no_call_that_the_budget_cannot_cover[just-spent]` in `tests/integration/gateway/test_judge.py`.
