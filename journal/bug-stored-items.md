# A reference to a stored item hid a tool exchange

**Found by.** An independent tester (a model).

**Symptom.** A Responses request that named the stored tool call by `item_reference` sent the tool's result to another
model. The judge graded that request, and one with a stored `prompt`, although it could not see them. From reading:
conversations whose tool IDs are counters, such as `functions.search:0`, took each other's model.

**Cause.** Results were searched only after a message that was recognized as a model's. Item IDs were not remembered,
and every ID of 9 or more characters was taken for unique.

**Fix.** A reference counts as a model's output and holds the request, item IDs are keys, and results are searched in
every request. A counter is combined with the hash of the request that it answered. The counter alone is the last key
tried, for a history that was trimmed. The judge skips stored items and prompts.

**Cost.** A few more entries of the shared map for each Responses answer.

**Test.** `test_item_reference_keeps_the_tool_exchange_on_its_model`,
`test_conversations_with_the_same_counter_as_tool_id_keep_their_models` and
`test_judge_gets_no_request_with_stored_parts`.
