# A proxy's own fallback reached a forbidden provider

**Found by** a review.

**How it showed.** A LiteLLM proxy with `fallbacks` in its config passed a restricted request to another provider.

**Cause.** The gateway left that to the docs.

**Fix.** The documented upstream has `parameters = {disable_fallbacks = true}`. For other configs, a worker sends that field once a reply has had `x-litellm-version`. Sending it to every upstream fails, because OpenAI refuses unknown fields, and LiteLLM has no header for it.

**Cost.** Still open: without the parameter, a worker's calls before its first reply.

**Test.** `test_proxys_own_fallback_gets_no_restricted_text`, and the expected failure after it.
