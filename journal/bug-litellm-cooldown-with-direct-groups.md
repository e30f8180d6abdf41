# A model's own LiteLLM group lets one 429 start a cooldown (open)

**Found by** an independent tester (a model), on real processes.

**How it shows.** A config has the group `auto` and one group for each model. After one 429, another caller's tool result goes to another model, and a request that allows only that model gets 503. Release 0.3.1 has the fault too.

**Cause.** The plug-in [skips the cooldown](bug-litellm-cooldown.md) only for a model's sole deployment, and counts those of all groups, also of groups that are no fallback.

**Attempts.** Counting only the routed group kept restricted requests from a healthy backup. Counting the groups that a request can fall back to was not built.

**Test.** `test_group_that_is_no_fallback_does_not_enable_a_cooldown`, a strict `xfail`.
