# A cut stream of a text completion looked complete

**Found by** an independent tester.

**How it showed.** A provider ended its body after some text. Through the plug-in, the caller got `finish_reason="stop"` and no error.

**Cause.** LiteLLM raises for a chat stream without a `finish_reason`, but invents one for a text completion.

**Fix.** The plug-in extends LiteLLM's own check to routed text completions. Two attempts to read the provider's stream from outside failed, because two generators hide it.

**Cost.** A server that ends a text completion with only `[DONE]` now gets an error, as LiteLLM's chat streams do.

**Test.** `test_text_completion_stream_raises_only_if_it_is_cut`.

The check also covers a chat that LiteLLM sends to a text completion deployment.

**After a fallback.** A Messages stream of a group without mapped models also ended without an error, because the plug-in read only streams that have an attempt. It now reads such a stream too, and raises if that
has no last event (`test_cut_messages_stream_of_a_group_without_mapped_models_raises`). That decodes each of its events once more. Its usage record still follows LiteLLM's log, which calls it an answer.
