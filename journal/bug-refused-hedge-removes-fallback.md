# A hedge that the budget refused took the request's fallback with it

**Found by** an independent tester.

**How it showed.** Three requests without an output limit hung under a key of 5 USD. Each waited for `timeout_seconds` and got 504, although three
other models were healthy.

**Cause.** The hanging calls held the budget, and a hedge reserved for the most expensive model, even the hanging one. After 60 s it gave up, and the
request took that for the end of its attempts.

**Fix.** A hedge tries again while its stalled call is open, and a failure after a hedge without an answer still leads to a fallback. A later attempt
reserves only for the remaining models. An attempt that was decided but never sent leaves its
endpoint available, or the repeated tries would use up the models on a stalled disk.

**Cost.** None.

**Test.** `test_request_falls_back_at_the_timeout_if_the_budget_has_refused_its_hedge`, `test_fallback_reserves_nothing_for_the_model_that_it_leaves`
and `test_attempt_whose_records_cannot_be_flushed_uses_up_no_model`.
