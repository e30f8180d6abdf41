# LiteLLM's retry policy keeps a refusal from leading to the next model (open)

**Found by** an independent tester (a model), on real processes.

**How it shows.** With `retry_policy: {BadRequestErrorRetries: 0}`, 8 of 8 requests failed while one model refused them, and the next best was never called. Release 0.3.1 has the fault too.

**Cause.** The plug-in leaves the retry to LiteLLM through the error's `num_retries`, which that policy overrides.

**Attempts.** A retry in the plug-in's own wrapper covered this, but ran only after LiteLLM's `order` and fallbacks, so it was removed. Keeping both was not built.

**Test.** `test_refusal_leads_to_the_next_best_model_under_a_retry_policy`, a strict `xfail`.
