# A stored answer did not count toward the next request's size

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model drafted 20,000 tokens in the Responses API. The next turn, with `previous_response_id` and `max_cost=0.02`, was estimated at 30 tokens, and went to a model at which its prompt cost $0.05.

**Cause.** Only the prompt's size was remembered under the response's ID.

**Fix.** At the end of an answer, its text is added. The provider's `output_tokens` was rejected, because it includes reasoning that later turns drop, and too high a size moves a tool exchange.

**Regression.** The same tester then showed that a chain with `truncation="auto"` got 422 at turn 9 of 20, although the provider drops old turns. The first repair did not count the answer to such a request. Another tester (a model)
showed that the field can first appear in a later turn, and that skipping `truncation="disabled"` hid it from `unsupported`. The second repair counted every answer, and a request with `truncation="auto"` or `context_management`
counts stored turns only as far as they fit their model (`test_chain_that_outgrows_its_model_stays_only_if_the_provider_truncates_it`).
A third tester (a model) showed that this alone refused chains of item references, and kept a long chain from falling back to a smaller model. Both repairs now apply together.

**Still open.** A chain that enables truncation late, or has long prompts, still has those two faults; the first trigger is new. One number cannot be both a lower limit for the context and an upper one for the cost, and a second
needs a change in the node's decision (strict `xfail` `test_chain_that_enables_truncation_late_can_move_to_a_smaller_model`).

**Cost.** A gateway's stream records its turn once more. The arguments of stored tool calls are not counted.

**Test.** `test_stored_answer_counts_toward_the_size`. Three tests of stored turns expected sizes without the mock's answer, and now expect one more token per turn.
