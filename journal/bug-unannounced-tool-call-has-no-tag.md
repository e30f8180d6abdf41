# A tool's result moved if no event had announced its call

**Found by** an independent tester.

**How it showed.** A Responses stream had no `response.output_item.added` for a tool call. During a partition from the store, 15 of 15 results went to
another model.

**Cause.** The reader learned a call's ID only from that event or the last one. So `response.output_item.done`, from which a client takes the call,
left without the tag that names the model.

**Fix.** The reader also takes an unknown call from `response.output_item.done`.

**Cost.** None.

**Test.** `test_tool_call_that_no_event_has_announced_keeps_its_model_without_any_record`.
