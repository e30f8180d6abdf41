# Long answers and a large last prompt exceeded a budget

**Found by** a review.

**How it showed.** Eight concurrent requests without an output limit got answers of 40,000 tokens, and spent 0.33 USD of a
budget of 0.10. Also, a prompt that alone cost more than the rest of a budget was admitted if all earlier calls were cheap.

**Cause.** Such an answer reserved an estimate, 8,192 tokens, and no bound. The last call was judged by the dearest earlier
one, although its own prompt was known.

**Fix.** The answer reserves 131,072 tokens, or the model's context if that is less. Like a file's bound, this takes at most
half of a budget's rest. An upstream whose `parameters` set a limit reserves as before. The last call counts at the higher of the
dearest call and its estimated input.

Adding `max_tokens` to the request was rejected: a low one cuts answers, and a provider refuses one above its model's own.
[Doing so under contention](imposed-limit.md) was built later, and withdrawn.

**Cost.** Fewer such calls run at once: the budget's rest divided by 1.97 USD at an output price of 15 USD a million, and
one once a bound is half of the rest. The others wait, and get 503 after 60 s. In an outage of the store, a lease covers
fewer of them. One call of a record length can still exceed a budget, if it costs over half of the rest.

**Tests.** `test_concurrent_answers_of_a_record_length_stay_within_a_budget` and
`test_prompt_that_alone_costs_more_than_the_rest_of_a_budget_is_refused`.
