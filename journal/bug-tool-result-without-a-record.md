# A tool's result moved in a short partition, after a reboot, or with a counter as its ID

**Found by** an independent tester and a review.

**How it showed.** The gateway of the tool call lost the store for 2 s, and the other gateway routed the result anew. After a lone gateway's reboot, a result followed another caller's equal prompt. An ID such as `call_0` was forgotten at a reboot.

**Cause.** A miss in a healthy store counted as an unknown exchange. A lone gateway asked its store only if no key at all was in memory.

**Fix.** It asks unless the most specific key is there. An ID that no store can know gets [a tag](conversations.md#a-tag-where-the-store-cannot-know).

**Cost.** With a shared store, a streamed tool call waits for one commit. Still open: a lone gateway's lost disk. The plug-in tags nothing. A caller must return the ID that it got: a tester's load script rebuilt it from the answer's text, and lost 3 exchanges in a partition. With the reply's ID, one run of 200 s had 52 tags and lost none.

**Test.** `test_tool_call_of_a_gateway_without_the_store_names_its_model`, `test_equal_prompt_after_a_reboot_moves_no_tool_result` and `test_counter_id_keeps_its_model_without_any_record`.
