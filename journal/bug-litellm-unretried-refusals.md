# The plug-in tried no other model after a 404 or a context error

**Found by** an independent tester (a model).

**How it showed.** Six of six requests failed, although a larger model was allowed. The gateway answered them.

**Cause.** The plug-in asks for a retry by changing the exception's status, but LiteLLM retried neither of these two.

**Fix.** Until the call ends, the exception also gets the type `BadRequestError`. A first fix repeated the whole call from the wrapper. A second
tester showed that this came too late: a fallback group answered first, and LiteLLM's `order` hid the other models
(`test_next_best_model_precedes_a_fallback_group`).

**Test.** `test_refusal_that_litellm_never_retries_leads_to_another_model` and `test_unretried_refusal_of_every_model_keeps_its_status`.
