# The budget's weight was stale after idle days

**Found by** an independent tester (a model), on real processes with a shifted clock.

**How it showed.** With 5% of the budget spent on the first day and no request since, a hard question on day 20 went to the cheapest model with `cost_weight` 251.

**Cause.** The controller advanced only when the month, the request count or the budget changed.

**Fix.** It also advances when its state is 10 minutes old. Its averages decay exponentially, so the number of updates does not change them. It costs one write per 10 idle minutes.

**Test.** `test_budget_weight_follows_idle_days`.
