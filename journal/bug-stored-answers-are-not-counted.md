# A stored answer did not count toward the next request's size

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model drafted 20,000 tokens in the Responses API. The next turn, with `previous_response_id` and `max_cost=0.02`, was estimated at 30 tokens, and went to a model at which its prompt cost $0.05.

**Cause.** Only the prompt's size was remembered under the response's ID.

**Fix.** At the end of an answer, its text is added. The provider's `output_tokens` was rejected, because it includes reasoning that later turns drop, and too high a size moves a tool exchange.

**Regression.** The same tester then showed that a chain with `truncation="auto"` got 422 at turn 9 of 20, although the provider drops old turns. An answer to a request with that field or with
`context_management` is therefore not counted, as before (`test_answer_that_the_provider_may_drop_does_not_count_toward_the_size`). Such a chain's estimate can be too low, and long prompts can still make it too high.

**Cost.** A gateway's stream records its turn once more. The arguments of stored tool calls are not counted.

**Test.** `test_stored_answer_counts_toward_the_size`. Three tests of stored turns expected sizes without the mock's answer, and now expect one more token per turn.
