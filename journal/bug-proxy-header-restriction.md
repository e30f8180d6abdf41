# LiteLLM's proxy ignored a restriction in a header or the URL

**Found by.** An independent tester (a model).

**Symptom.** With `x-fedrouter-allowed-models: small` or `?allowed_models=small`, the text reached `large`. The gateway
refuses both.

**Cause.** Only the gateway checked the request's head.

**Fix.** The plug-in checks the proxy's URL and headers, and the SDK's `headers` and `extra_headers`, before it decides
and before every provider call, also for other groups. It also refuses a restriction beside `models` or an upstream's
`fallbacks` in `extra_body`. The two label headers pass, because the log import reads them.

**Cost.** None measured.

**Test.** `test_restriction_in_a_header_or_the_url_is_refused` and `test_restriction_that_might_be_ignored_is_refused`.
