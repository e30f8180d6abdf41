# The plug-in repeated a broken stream without end

**Found by** a developer (a model), who reviewed a change to the same loop, and reproduced it with LiteLLM's `Router` and a mock provider.

**How it showed.** `max_cost` left one eligible model, whose Responses or Messages streams broke off before their first content. With `num_retries=2`, release 0.3.3 sent the request 30 times, until
the mock stopped failing. Each call may be billed.

**Cause.** The wrapper retried while some capable model was untried and few enough had failed. An ineligible model stays untried, and a repeat of the only eligible one resets the count of failures.

**Fix.** The wrapper counts its own repeats, and makes at most `num_retries`. The request is now sent three times.

**Test.** `test_retries_of_the_only_eligible_model_end`.

**Found in the fix,** by an independent tester (a model). A refusal inside a stream used up a retry, so with `num_retries=0` it had no fallback. Each model that has refused now adds one
(`test_refusal_inside_a_stream_uses_up_no_retry`).
