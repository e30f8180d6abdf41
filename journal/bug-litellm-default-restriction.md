# A restriction in LiteLLM's defaults was ignored

**Found by** an independent tester (a model).

**How it showed.** With `allowed_models=["small"]` in `default_litellm_params`, all four call forms were answered by `large`.

**Cause.** LiteLLM adds its defaults and a deployment's parameters after the decision. The last hook then removed the object unread.

**Fix.** The object is refused in both places: in the defaults when LiteLLM's `Router` is created and at each call, and in a deployment at
each decision. Applying a default would be ambiguous, because LiteLLM drops it for any request with an object of its own.

**Cost.** A proxy with such a default no longer starts.

**Test.** `test_restriction_in_litellms_defaults_is_refused` and `test_restriction_in_a_deployment_is_refused`.
