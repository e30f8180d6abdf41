# A worker's first restricted stream turned off the usage of later streams

**Found by** an independent tester, before the release. It was a regression of [the fix for a proxy's fallbacks](bug-proxy-fallback-behind-the-gateway.md).

**How it showed.** A mock provider refused unknown fields with an error that lists the known ones. After one restricted stream, 20 of 20 streams were estimates, and the report had $0.001 of a bill of $0.15.

**Cause.** The first restricted call has `disable_fallbacks`. The provider's refusal named `stream_options` as a known field, so the gateway removed that first, and `disable_fallbacks` only after a second refusal.
The third call succeeded, which passed for proof that the provider refuses `stream_options`. The worker then asked for no usage for 10 minutes.

**Fix.** `disable_fallbacks` is removed first. So `stream_options` is only blamed for a refusal of a request without that field, or for one by a LiteLLM proxy.

**Cost.** With a provider that accepts unknown fields and refuses `stream_options`, the first restricted stream takes one more round trip, which is not billed.

**Test.** `test_refusal_of_the_proxy_field_that_lists_stream_options_keeps_the_usage_of_streams`.
