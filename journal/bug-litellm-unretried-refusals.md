# The plug-in tried no other model after a 404 or a context error

**Found by** an independent tester (a model).

**How it showed.** Six of six requests failed, although a larger model was allowed. The gateway answered them.

**Cause.** The plug-in asks for a retry by changing the exception's status, but LiteLLM retried neither of these two.

**Fix.** If a call fails and its group was not asked again after such a refusal, the wrapper repeats the call. The new decision omits the models
that have refused. A configured fallback to another group still comes first.

**Test.** `test_refusal_that_litellm_never_retries_leads_to_another_model` and `test_unretried_refusal_of_every_model_keeps_its_status`.
