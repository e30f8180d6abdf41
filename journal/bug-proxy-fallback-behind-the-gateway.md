# A proxy's own fallback reached a forbidden provider

**Found by** a review.

**How it showed.** A LiteLLM proxy with `fallbacks` in its config passed a restricted request to another provider.

**Cause.** The gateway left that to the docs.

**Fix.** The documented upstream has `parameters = {disable_fallbacks = true}`. For other configs, a worker sends that field once a reply has had `x-litellm-version`. Sending it to every upstream fails, because OpenAI refuses unknown fields, and LiteLLM has no header for it.

That left a worker's calls before its first reply. Until an upstream has answered, every call therefore has the field. After a 400 or 422 that does not come from LiteLLM, the call is repeated without it.
At first only restricted calls had it, but the recipient of an unrestricted one must be recorded too. An upstream that answers an unknown field with another status would never be identified, so `unsupported = ["disable_fallbacks"]` states that it is no proxy.
A tester then found that a proxy's stream lacks the header if it starts with a keep-alive, which passed for "no proxy", also for restricted calls. Only a whole reply, or an answer after the field's refusal, now shows that
(`test_stream_without_the_proxys_header_does_not_end_the_proxy_field`).

| Other option | Why not |
|---|---|
| A probe at the start | It fails while the proxy is down, and the first call may come just as that returns |
| A probe before the first call | A reverse proxy may forward only the paths of the three APIs, and its 404 would pass for "no LiteLLM" |
| Record the fallback from the reply's headers | The text has then been sent without a record, and a lost reply shows nothing |

**Cost.** With a provider that refuses unknown fields, a worker's first calls take one more round trip, which is not billed.

**Test.** `test_proxys_own_fallback_gets_no_restricted_text`, `test_first_call_to_a_proxy_without_the_parameter_has_no_fallback`, `test_unrestricted_first_call_to_a_proxy_without_the_parameter_has_no_fallback`,
`test_provider_that_refuses_unknown_fields_answers_a_workers_first_restricted_request` and `test_first_call_differs_from_its_repeat_only_by_the_proxy_field`.
The tests' mock refuses the field as OpenAI does, so each gateway's first call takes this path. Two fixtures used to make that call in advance, which kept it from all their tests.
