# One 429 refused restricted requests with 400, and moved tool exchanges

**Found by** an independent tester (a model).

**How it showed.** For about 5 s, a request that allowed only that model got `no_allowed_model`, and the result of its tool call went to another model.

**Cause.** LiteLLM's default cooldown removed the deployment before the plug-in saw it.

**Fix.** The failure of a model's only deployment is marked so that it starts no cooldown, and the circuits decide as in the gateway. A firm's own
`allowed_fails` still applies, and the error is then 503. Adding removed deployments back was rejected: LiteLLM also removes them for tags and
access rights.

**Test.** `test_one_rate_limit_starts_no_cooldown_of_a_models_only_deployment` and `test_configured_cooldown_gives_a_restricted_request_a_retryable_error`.

**Found in the fix,** by a second tester. It also skipped the cooldown if a fallback group had the same model, so restricted requests never
reached that deployment, and it overlooked `cooldown_time` and an explicit `allowed_fails=3`. It now counts the deployments of all groups
(`test_cooldown_applies_if_another_group_has_the_same_model`), and respects those settings.

Counting all groups left [another fault](bug-litellm-cooldown-with-direct-groups.md).
