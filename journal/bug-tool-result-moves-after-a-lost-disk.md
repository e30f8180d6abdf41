# A tool's result went to another model after a lost disk

**Found by** a review.

**How it showed.** A lone gateway lost its disk between a tool call and its result, and routed the result anew. A restored shared store, or an outage of over 30 s that began after the call, had the same effect on another gateway.

**Cause.** An ID got the tag with its model only if the store was out of reach at the reply, or if it was a counter. That guessed that a committed turn would still be readable later.

**Fix.** Every tool call's ID has the tag. The rule that selected IDs is gone, and with it a stream's wait for a commit before a tool call. The tag shrank from 18 to 11 characters, so that one of OpenAI's IDs, with 29,
stays within the 40 that its API accepts, for a caller that also sends the history there directly. The store still has the turn, for a caller that drops the tag.
IDs are now compared decoded, because a provider may escape a character of one.

A tester found two regressions in that fix. The ID of a `program` item was tagged, although other items refer to it as `caller_id`, so OpenAI's Agents SDK refused the reply. And any member `id` that ended like the shorter tag lost that end, also in a tool's
arguments. A program's ID now stays, the arguments are skipped, and a tag is removed only from a value that the decoded history has as a call's ID (`test_call_of_a_program_keeps_the_id_of_its_caller`, `test_tags_leave_a_tools_arguments_alone`).
That check at first failed a Responses request without `input` (`test_responses_request_needs_no_input`).

**Cost.** A prompt is searched once more. Removing the tags takes 1 µs at 1 KB, 22 µs at 34 KB without any, and 71 µs at 34 KB with 40 (96 µs with the earlier pattern), before the check against the decoded history was added. The plug-in tags nothing, and still relies on the store.

**Test.** `test_tool_exchange_keeps_its_model_when_a_lone_gateway_loses_its_disk`.
