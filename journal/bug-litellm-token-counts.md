# The proxy's token counts ignored restrictions, and counted as calls

**Found by** an independent tester (a model).

**How it showed.** A count for `auto` with `allowed_models=["small"]` sent its text to `large`. Three counts also opened the circuit of a healthy
model, and 400 added $0.34 to the spend.

**Cause.** The proxy calls `Router.select` without the body, and then contacts the provider without any hook. The plug-in decided without the
restriction, and started an attempt that nothing ended.

**Fix.** The plug-in refuses `Router.select` for a routed group, and the proxy then counts locally.

**Cost.** Such counts are LiteLLM's estimates, and each logs an error. The proxy's realtime endpoints select in the same way, so they cannot use the group.

**Test.** `test_selection_without_a_request_is_refused_and_starts_no_attempt` and `test_token_count_of_the_routed_group_is_estimated_locally`.

**Counts of other groups.** Release 0.3.2 still sent those to their provider despite a restriction, because the plug-in got the same arguments with and
without one. Refusing the counts of all groups was rejected: it turns every exact count into an estimate. Each of the proxy's count endpoints derives
the selection's metadata in one function, `request_routing_metadata`. The plug-in now wraps that, and marks a count with a restriction or a misplaced routing
parameter, which is then counted locally. The cost is a dependence on a function that LiteLLM does not document: a version without it fails at the proxy's start.
The tests are `test_token_count_of_another_group_respects_a_restriction` and `test_token_count_of_another_group_is_local_only_if_it_may_be_restricted`.
