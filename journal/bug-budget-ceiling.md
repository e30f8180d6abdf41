# The budget was no ceiling

**Found by.** A review of the docs (by a model).

**Symptom.** The docs called the budget a ceiling, but by default a spent budget went on answering, and simulated months
reached 105.9%. With `refuse`, every request of about two further seconds was admitted.

**Cause.** The default was `cheapest`, and workers learned the spend once a second.

**Fix.** The default is `refuse`. Each request reads the recorded spend and the open calls of all workers, and waits
while their estimates cover the rest of the budget. It waits instead of failing, because those calls may turn out
cheaper. An exact ceiling does not exist without refusing early: two requests with the same text and no output limit can
cost a cent or the whole remainder, and admission cannot tell them apart. A lock across workers would order simultaneous
requests, but a paused worker would then stop all others.

**Cost.** A firm whose budget runs out gets 402 until it raises the budget or sets `cheapest`. With a budget, each
request waits for a read of the usage record, which concurrent requests share.

**Test.** `test_report_and_budget_span_workers_and_restarts`,
`test_next_request_is_refused_once_another_worker_has_spent_the_budget` and
`test_burst_waits_for_the_calls_that_spend_the_budget`.
