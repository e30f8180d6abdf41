# The repeat of a truncated answer waits behind newer calls

**Found by** an independent tester.

**How it showed.** A key had 0.50 of 5 USD left, and 100 callers kept sending requests without `max_tokens`, whose short answers took 5 to 10 s. One
answer reached the [imposed limit](imposed-limit.md). Its repeat got 503 `budget_reserved` after 60 s, while 277 other requests were answered. With 10
callers it was answered.

**Cause.** The repeat needs half of the budget's rest at once. A renewal passes over a waiting call that does not fit, and gives each released amount to
a newer limited call. A new call also takes a released amount without any renewal, if the worker's lease still covers it.

**Attempts**, on real processes, one run each:

| Change | Result |
|---|---|
| Open limited calls take at most a quarter of the rest | The repeat was answered after 67 s, and one short request got 503 instead |
| Also, no call is admitted without a renewal while another waits | With one worker, the same after 63 s. With four, the repeat and 8 short requests got 503 |

Both only move the refusal. A fix needs an order among the waiting calls of all workers, which the store does not keep.

**Workaround.** Set `max_tokens` in the request, or in the upstream's `parameters`.

**Test.** `test_repeat_of_a_truncated_answer_starts_once_all_earlier_calls_have_ended`, a strict xfail.

**Outcome.** The imposed limit was [withdrawn](imposed-limit.md#why-it-was-withdrawn) before any release, and with it this fault and its tests.
