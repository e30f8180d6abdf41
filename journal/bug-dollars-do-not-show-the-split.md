# Dollars alone misprice an untried model with long answers (inherent)

**Found by** an independent tester.

**How it showed.** A firm without token counts had tenfold prompts and half-length answers. An untried model with fourfold answers was expected at 2.4 times its cost; 0.4.0 had 0.26.

**Cause.** If the tried models have like ratios of prompt to answer, the same dollars arise from longer answers.

**Fix.** None. The two lengths have a prior correlation of 0.8, and only differences among models and topics move them apart. `input_tokens` in the log settles it.

**Cost.** None of its own.

**Test.** `test_long_prompts_do_not_underprice_an_untried_model_with_long_answers`. The limit was judged [inherent](cost-limits.md).
