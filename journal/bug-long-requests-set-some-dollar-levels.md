# Firms with long requests set the level of some models only (open)

**Found by** the generated federations, on a seed that was not used for tuning.

**How it showed.** Twelve firms logged `input_tokens` and dollars. Seven had lengths of 0.2 or 6 times the usual ones, and three had every source dropped, because caches or discounts put their bills below their prompts' list price. Untried models were expected at 0.5 to 4.5 times their cost. Tried ones were right. The preceding rules were off by up to 600 times on the same logs.

**Cause.** Screening took the two firms with long requests for the only full payers of three models, and the ordinary firms for those of the other two.

**Fix.** None yet. `estimate_firm_lengths` could also apply to dollars, as far as a firm's counted prompts confirm its lengths. That is untested.

**Cost.** None.

**Test.** `test_costs_are_true_if_few_firms_without_output_tokens_have_the_usual_lengths` (`xfail`).
