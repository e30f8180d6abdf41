# Failing grades made an AsyncRouterClient lose routing calls

**Found by** an independent tester (a model), on real processes.

**How it showed.** At 200 decisions a second, each graded, a store outage of 25 s failed 2,927 of 5,000 calls of `route`.

**Cause.** Grades shared the 512 active calls with queries, and each is repeated for 10 s after a 503.

**Fix.** Grades have their own queue.

**Cost.** One client can have 512 more calls active.

**Test.** `test_unanswered_grades_delay_no_query`.
