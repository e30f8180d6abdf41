# The plug-in recorded LiteLLM's token count as the provider's

**Found by.** An independent tester (a model).

**Symptom.** Ten chat streams that were billed $0.425, mostly for reasoning, were recorded as exactly $0.0008, so a
budget never applied. Cache writes lacked their surcharge in all but unstreamed Messages calls.

**Cause.** LiteLLM's SDK asks only OpenAI's own address for a stream's usage, and otherwise counts the visible text. It
reports cache writes under other names after a translation.

**Fix.** The plug-in adds `include_usage` and hides the extra chunk. If a provider refuses the parameter by name, the
call is repeated without it. A stream in which the provider sent no usage is marked as an estimate. Cache writes are
read in every API.

**Cost.** A provider that refuses `stream_options` without naming it needs that entry in `unsupported`.

**Test.** `test_stream_has_the_providers_usage_before_it_ends`, `test_stream_without_the_providers_usage_is_an_estimate`
and `test_cache_writes_are_priced_in_every_api`.

**Found in the fix.** An independent tester (a model) showed that one error which quoted the request turned the
parameter off for good. It is now dropped only after the repeat succeeds, and for 10 minutes
(`test_error_that_quotes_stream_options_does_not_end_their_use`).
