# Some failures before the first text had no fallback

**Found by** an independent tester (a model), on real processes with a mock provider.

**How it showed.** A provider replied 200 with an empty choice that had `finish_reason="error"` and an `error` object. All 10 requests got that empty answer, and the circuit stayed closed. A Messages or
Responses stream that opened an empty text and then failed had no fallback either.

**Cause.** Only a top-level `error` counted as a failure, and every event outside a short list counted as content.

**Fix.** An error in a choice before any output, and a response with the status `failed`, are failures. The events that open an empty message or text are held back until content follows, also after many keep-alives.
The start of reasoning or of a tool call still counts as content: minutes of silence can follow it, which would pass for a stall and be billed twice.

**Cost.** A few lookups for each event that is not plain chat text.

**Test.** `test_error_inside_a_choice_falls_back`, `test_failed_response_without_an_error_object_falls_back`, `test_stream_that_fails_after_opening_an_empty_text_falls_back` and
`test_start_of_a_text_is_forwarded_after_many_keep_alives`.

**Found in the fix,** by a second tester (a model). It also ended a stream at a choice that failed after some text, and so lost the usage that followed: $0.42 was recorded as $0.0001. Such a choice is forwarded
again, with the provider's `finish_reason` (`test_error_inside_a_choice_after_content_keeps_the_providers_usage`).

**The plug-in** returned such a whole reply as a success, because LiteLLM turns that `finish_reason` into `stop` for `openai/` deployments. Raising in the hook failed, since LiteLLM ignores that. The hook now marks the call, and its wrapper retries, also if LiteLLM has translated the reply, which a third tester (a model) found missing
(`test_empty_reply_with_an_error_inside_its_choice_falls_back`). In an `openrouter/` stream, LiteLLM drops a bare `finish_reason` before the plug-in sees it; with an `error` object, it falls back.
