# The proxy's token counts ignored restrictions, and counted as calls

**Found by** an independent tester (a model).

**How it showed.** A count for `auto` with `allowed_models=["small"]` sent its text to `large`. Three counts also opened the circuit of a healthy
model, and 400 added $0.34 to the spend.

**Cause.** The proxy calls `Router.select` without the body, and then contacts the provider without any hook. The plug-in decided without the
restriction, and started an attempt that nothing ended.

**Fix.** The plug-in refuses `Router.select` for a routed group, and the proxy then counts locally. For another group it cannot see the restriction;
that request names its model itself.

**Cost.** Such counts are LiteLLM's estimates, and each logs an error. The proxy's realtime endpoints select in the same way, so they cannot use the group.

**Test.** `test_selection_without_a_request_is_refused_and_starts_no_attempt` and `test_token_count_of_the_routed_group_is_estimated_locally`.

**Open.** A count for an unrouted group still reaches its provider despite a restriction. The plug-in gets the same arguments with and
without one, so it could only refuse the counts of all groups, also of those that it must leave alone. That was not built.
`test_token_count_of_another_group_respects_a_restriction` is expected to fail.
