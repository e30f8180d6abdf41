# LiteLLM's retry policy kept a refusal from leading to the next model

**Found by** an independent tester (a model), on real processes.

**How it shows.** With `retry_policy: {BadRequestErrorRetries: 0}`, 8 of 8 requests failed while one model refused them, and the next best was never called. Release 0.3.1 has the fault too.

**Cause.** The plug-in leaves the retry to LiteLLM through the error's `num_retries`, which that policy overrides.

**Fix.** The plug-in's wrapper repeats the call if LiteLLM has not. That alone was tried first, but it runs only after LiteLLM's `order` and fallbacks, so both are kept.

**Cost.** Under such a policy, LiteLLM's fallbacks come before the next best model.

**Test.** `test_refusal_leads_to_the_next_best_model_under_a_retry_policy`.
