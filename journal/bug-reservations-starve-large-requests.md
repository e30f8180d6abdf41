# A request with an image starved under an unspent budget or token limit

**Found by** an independent tester, as a regression of [the upper bounds](reservations.md).

**How it showed.** Under a budget of 5 USD with 0.02 spent, a request with a small image waited 60 s and got 503, while 33 plain ones passed it. Once it ran, it kept all others out. Under a token limit that was 12% used, it got 429 in the same way.

**Cause.** Any attachment reserved the model's context, which exceeded the budget, so the call had to run alone, and steady traffic never left that moment. Under a token limit it needed half of the limit free, and nothing queued.

**Fix.** An image has a bound of its own, and a known stored turn has its recorded size. An input's bound takes at most half of a budget's rest, or the dearest call if that is more. So one such call runs beside small ones, and only a record call can exceed the budget.
A token limit admits while the reservations leave any room, in the order of arrival, and one request reserves at most a third.

The same tester found that the plug-in's text completions reserved a context too. Their field `prompt` had passed for the Responses API's stored template (`test_prompt_is_a_stored_template_only_in_the_responses_api`).

During an outage of the store, one such reservation also filled the worker's lease, and other requests waited until it ended.
Holding only each call's estimate was tried and undone: an independent tester then had 16 concurrent calls with files billed 8.12 USD against a budget of 5, instead of 0.54.
Now one call at a time is an *overdraft*: the lease covers it only at the scope's dearest call. While it is open, the lease must cover the whole reservation of every other call.
So small requests pass, a second file waits, and a worker still exceeds its lease by at most one call. The next renewal counts the whole reservation again
(`test_loose_bound_of_an_open_call_blocks_no_lease_during_an_outage`, `test_calls_during_an_outage_exceed_the_lease_by_at_most_one_call`).

A queue for budgets was the other option. One long call would then hold up the large request, and that all others.

**Cost.** Under a budget whose rest is below two contexts, requests with files still run one at a time.

**Test.** `test_call_with_a_file_runs_beside_others_under_a_budget_below_its_bound` and `test_small_requests_do_not_overtake_a_large_one_that_waits`.
