# A request waited for the budget without a timeout

**Found by** a review of the code (by a model).

**How it showed.** While another process held a call whose estimate covered the rest of the budget, `wait_for_budget` never returned.
A paused application with the plug-in holds such a call for as long as it lives.

**Cause.** The loop ended only when the call did.

**Fix.** After 60 s the request gets 503 `budget_reserved`. Admitting it would break the ceiling, and 402 would tell clients not to retry.

**Test.** `test_wait_for_a_call_that_never_ends_times_out`.
