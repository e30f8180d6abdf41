# A 404 kept a request from the same model in a fallback group

**Found by** an independent tester (a model).

**How it showed.** A request allowed one model, whose deployment answered 404. It failed, although a fallback group had a working deployment of that model.
Later requests reached that one, during LiteLLM's cooldown.

**Cause.** The plug-in shares the gateway's rule that a refusal excludes the model. The gateway has one endpoint for each model, but in LiteLLM a 404 concerns one deployment.

**Fix.** In another group, a model that has only answered 404 is eligible again, once. Other refusals concern the request, so they still exclude the model.

**Cost.** A request that every deployment answers with 404 is sent to each group's models.

**Tests.** `test_request_after_a_404_reaches_the_same_model_in_a_fallback_group`, `test_restricted_requests_reach_their_model_in_a_fallback_group`
and `test_404_of_every_deployment_is_sent_once_to_each`.
