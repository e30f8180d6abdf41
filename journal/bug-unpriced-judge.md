# A judge without prices cost nothing, so the budget never saw it

**Found by** an independent tester (a model), on a real gateway with mock providers.

**How it showed.** With a judge outside the pool, 20 calls were recorded as estimates of $0. The provider billed $1.20 against a budget of $0.20, and no request was refused.

**Cause.** An answer without prices costs its `expected_cost`, but no table predicts a judge's call, so that was 0.

**Fix.** Under a budget, a judge without prices is not called again if its replies so far had no `usage.cost`, and the log names the settings. The check runs for each call, since a model's prices leave with it when the operator retires it.

The first version required prices before any call. A tester (a model) showed that this ended all grading with a provider that states each cost. The second looked only at the last reply, so one missing
cost ended it too, as another tester (a model) showed. Such a reply now counts at the last stated cost.

**Cost.** After each start of a worker, the calls until its first reply go unpriced. Without a budget, such calls still count as estimates of $0 if the provider states no cost.

**Test.** `test_judge_makes_no_call_that_the_budget_cannot_cover[unpriced]` in `tests/integration/gateway/test_judge.py`.
