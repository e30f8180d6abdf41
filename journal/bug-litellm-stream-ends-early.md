# The plug-in took an empty or cut stream for an answer, and waited for a hanging model

**Found by** an independent tester and a review.

**How it showed.** A provider sent status 200 and ended its body. The caller got an empty answer, and no fallback. A call to a hanging model waited for LiteLLM's timeout.

**Cause.** LiteLLM ends such a stream normally, and adds `finish_reason="stop"` to a chat. Nothing watched a call in progress.

**Fix.** A stream without its last event, or with an ending that no provider sent, is a failure. The wrapper cancels and retries a call once, when the gateway would hedge it, and the model is skipped and has answered nobody for 60 s. A lone call still waits for the timeout. A real hedge would need two calls in one LiteLLM metadata dictionary.

**Cost.** The check reads private attributes of LiteLLM 1.116. A long answer that is taken for a hang is lost and paid for.

**Test.** `test_stream_that_ends_before_content_falls_back` and the three tests after it.
