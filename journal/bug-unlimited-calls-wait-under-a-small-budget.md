# Calls without an output limit wait under a small budget

**Found by** an independent tester.

**How it shows.** 32 concurrent requests had no output limit, and answers of 500 tokens that took 10 s, at 10 USD for a million
output tokens. Before [such calls reserved a bound](bug-long-answers-exceed-budget.md), each row took 10 to 11 s.

| Budget of the key | Result |
|---|---|
| 5 USD | 18 answers. 14 requests got 503 `budget_reserved` after 60 s, with under 4% of the budget spent |
| 20 USD | All answered within 31 s |
| 100 USD | All answered within 11 s |
| 5 USD, 6 requests, store down | All answered within 31 s in two runs. In a third, 3 got 503 `usage_failed` |
| 20 or 100 USD, 6 requests, store down | All answered within 31 s |

**Cause.** Each call reserves 131,072 output tokens, 175 times what it cost here.

**First attempt.** Reserving 8,192 tokens again passes this test, and fails
`test_concurrent_answers_of_a_record_length_stay_within_a_budget`. Until an answer ends, a gateway cannot tell a burst of short
answers, which should all run, from a burst of long ones, which would exceed the budget. It keeps the budget.

Not built: let the calls that have waited reserve only the dearest call so far, once another call has ended. That would serve
the burst in two turns. But the shortest answers end first, so a burst of mixed lengths could exceed the budget.

**Second attempt.** The gateway [imposed a limit](imposed-limit.md) on calls that would crowd a budget, and repeated a call that reached it. On real processes, each row above then took 10.1 to 10.7 s, with every request
answered. But it billed discarded answers, held streams back, and exceeded a budget by 44% with a provider that ignores the limit. That is worse than a wait, so it was withdrawn.

**Test.** The strict xfail `test_short_answers_without_an_output_limit_run_together_under_a_small_budget`.
