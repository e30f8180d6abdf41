# A response from behind a LiteLLM proxy could not be continued

**Found by** an independent tester.

**How it showed.** With the documented set-up, a request with `previous_response_id` never gave Bedrock or Vertex the history.

**Cause.** The proxy translates the Responses API, but stores responses only in a database. The gateway stores no text.

**Fix.** The documented upstream declares the field as unsupported, so the request gets an error that names it. Refusing the whole API would also stop callers that send their history.

**Cost.** Such callers must send the history.

**Test.** `test_response_that_the_proxy_has_not_stored_is_refused_with_its_cause`.
