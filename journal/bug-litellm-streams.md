# The plug-in could not see streams, cancellations or a call's API

**Found by.** An independent tester (a model).

**Symptom.** Three healthy streams of 6 s, or three cancelled calls, counted as stalls and moved another user's tool
exchange. A broken Messages stream and `atext_completion` had no usage record, and the latter was routed without its
prompt. `unsupported = ["messages_api"]` was ignored. A stream that broke after its role chunk had no fallback.
Appending a reply's message object raised `ValidationError`. The proxy could return the status 409 with which the
plug-in marks a retry.

**Cause.** The plug-in relied on LiteLLM's hooks. A trace of version 1.116.0 over four methods and two providers showed
that they report no cancellation, only the last chunk of a chat stream and no event of a native Messages stream, and
that the deployment filter gets no call type. The message object is refused by LiteLLM's `RoutingContext` before any
hook runs.

**Fix.** The plug-in wraps the call methods of each `litellm.Router` that lists it. The wrapper names the API in a
context variable, converts message objects, reads each stream with the gateway's event reader, holds it back until its
first content, and repeats a call that fails before that. Polling `completion_start_time` was rejected, because a native
Messages stream sets it only at its end. The first version wrapped only `Router.__init__` and so missed the proxy, which
calls `Router.from_config`.

**Cost.** The plug-in patches two constructors of LiteLLM, and tests pin that. Each chunk is serialized once more. A
streamed call returns at its first content instead of its first chunk.

**Test.** In `test_litellm_sdk.py`, `test_long_streams_and_cancelled_calls_are_no_failures`,
`test_stream_that_breaks_before_content_falls_back`, `test_stream_that_breaks_after_content_is_recorded`,
`test_text_completion_is_routed_by_its_prompt_and_recorded`, `test_unsupported_messages_api_excludes_a_model` and
`test_tool_loop_can_append_the_replys_message_object`. For the proxy,
`test_caller_never_gets_the_status_that_marks_a_retry`.

**Found in the fix.** An independent tester (a model) showed three faults of the wrapper. A cancellation discarded a
call that had already stalled, so a hanging model kept the traffic of a caller with a timeout; it now counts
(`test_calls_that_are_cancelled_after_they_stall_are_failures`). A cached Messages reply in the proxy was billed; now
only a reply for which LiteLLM ran its deployment hook is (`test_cached_reply_comes_from_the_model_of_its_decision`). A
stream that its caller left was recorded late, or as exact; only a last event that the reader has seen now gives an
exact record (`test_closed_stream_is_recorded_at_once`, `test_stream_that_its_caller_leaves_is_an_estimate`).
