# A model's own LiteLLM group lets one 429 start a cooldown

**Found by** an independent tester (a model), on real processes.

**How it showed.** A config has the group `auto` and one group for each model. After one 429, another caller's tool result goes to another model, and a request that allows only that model gets 503. Releases 0.3.1 and 0.3.2 have the fault.

**Cause.** The plug-in [skips the cooldown](bug-litellm-cooldown.md) only for a model's sole deployment, and counted those of all groups, also of groups that are no fallback.

**Failed attempt.** Counting only the routed group kept restricted requests from a healthy backup.

**Fix.** The plug-in counts the deployments of the attempt's group, and of the groups that the `fallbacks` of the request or the Router lead to from there.

**Tests.** `test_group_that_is_no_fallback_does_not_enable_a_cooldown`. `test_cooldown_applies_if_another_group_has_the_same_model` had configured no fallback, and so
expected this bug's 503. It now configures one, and expects both requests to be answered by the backup.

**Found in the fix,** by a second tester (a model). It missed fallbacks that are keyed by an alias (`test_fallback_of_an_alias_enables_a_cooldown`), and counted those of a request with
`disable_fallbacks` (`test_request_without_fallbacks_starts_no_cooldown`).
