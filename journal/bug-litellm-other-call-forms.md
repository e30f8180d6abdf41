# The plug-in routed `generateContent` without its text, and did not record LiteLLM's batches

**Found by** an independent tester (a model).

**How it showed.** A `generateContent` prompt that cost $0.275 passed `max_cost=0.05`. Five answers for `model="auto,other"` left no usage record.

**Cause.** An unknown call passed for the Responses API with an empty input. The calls of a batch share one `metadata` dictionary, which holds
one decision.

**Fix.** A routed call that the plug-in cannot read is refused. A call gets a copy of its `metadata` if another call is using that dictionary.

**Test.** `test_call_in_an_unknown_api_is_refused` and `test_batch_with_one_metadata_dictionary_records_every_answer`.

**Found in the fix,** by a second tester. With `fastest_response`, the proxy's headers named the first call's decision even if it had lost.
A request for several groups gets no such headers (`test_race_of_two_groups_has_no_header_of_the_losing_decision`).
