# A proxy's own fallback reached a forbidden provider

**Found by** a review.

**How it showed.** A LiteLLM proxy with `fallbacks` in its config passed a restricted request to another provider.

**Cause.** The gateway left that to the docs.

**Fix.** The documented upstream has `parameters = {disable_fallbacks = true}`. For other configs, a worker sends that field once a reply has had `x-litellm-version`. Sending it to every upstream fails, because OpenAI refuses unknown fields, and LiteLLM has no header for it.

That left a worker's calls before its first reply. Until an upstream has answered, a restricted request and a judge's call therefore have the field too. After a 400 or 422 that does not come from LiteLLM, the call is repeated without it.
A probe at the start was the other option. It fails while the proxy is down, and the first call may come just as that returns.

**Cost.** With a provider that refuses unknown fields, a worker's first restricted calls take one more round trip, which is not billed. An unrestricted first call can still fall back, unrecorded.

**Test.** `test_proxys_own_fallback_gets_no_restricted_text`, `test_first_call_to_a_proxy_without_the_parameter_has_no_fallback`, and `test_provider_that_refuses_unknown_fields_answers_a_workers_first_restricted_request`.

**Open.** `test_unrestricted_first_call_to_a_proxy_without_the_parameter_has_no_fallback` is an expected failure.
