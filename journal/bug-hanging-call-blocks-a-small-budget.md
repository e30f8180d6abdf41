# One hanging call blocks a small budget (open)

**Found by** an independent tester.

**How it shows.** On real processes, one request hung on a model with 10 USD for a million output tokens and `timeout_seconds = 90`. After 5 s, a second request
of the same key named a healthy model with 4 USD. The guarantee is that one hanging provider fails no request that another model may answer.

| Budget of the key | `max_tokens` | First request | Second request |
|---|---|---|---|
| 0.5 or 1 USD | None | Answered after 96 s | 503 `budget_reserved` after 60 s |
| 2 or 5 USD | None | Answered after 3 s | Answered after 1 s |
| Each of the four | 2,000 | Answered after 3 s | Answered after 1 s |

**Cause.** It is that of [the wait under a small budget](bug-unlimited-calls-wait-under-a-small-budget.md), but needs no burst. The hanging call reserves half of the budget's rest.
Its hedge and the second request each need the other half, and the two halves are not admitted together. The hanging call may still be billed, so its reservation stays until it ends.

**Fix.** None was tried for this trigger. That entry has the two attempts on the cause, which both let a budget be exceeded.

**Test.** The strict xfail `test_hanging_call_without_an_output_limit_fails_no_request_for_another_model`.
