# A cancelled stream with an image ran to its end without any limit

**Found by** an independent tester.

**How it showed.** Only another team had a budget. A caller left a stream after its first chunk, and the provider generated all 100.

**Cause.** The gateway reads on for the input's count if a limit needs it, but tested for any budget and any rate limit.

**Fix.** It tests for the caller's own budgets and token limits.

**Cost.** None.

**Test.** `test_caller_without_a_budget_or_token_limit_closes_the_upstream`.
