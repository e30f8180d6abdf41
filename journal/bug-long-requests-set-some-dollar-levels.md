# Firms with long requests set the level of some models only

**Found by** the generated federations, on a seed that was not used for tuning.

**How it showed.** Twelve firms logged `input_tokens` and dollars. Seven had lengths of 0.2 or 6 times the usual ones, and three had every source dropped, because caches or discounts put their bills below their prompts' list price. Untried models were expected at 0.5 to 4.5 times their cost. Tried ones were right. The preceding rules were off by up to 600 times on the same logs.

**Cause.** Screening took the two firms with long requests for the only full payers of three models, and the ordinary firms for those of the other two.

**Fix.** `estimate_firm_lengths` also fits each firm's effect on its dollars and on its counted prompts. The first is taken for the firm's lengths as far as the second has it too, so a discount with ordinary prompts is still screened.
On that seed, every firm and model is now at 0.96 to 1.03 of its bill. On seeds 1 to 14, the worst error fell from 18% to 11%. On seeds 302 to 321, all are within 15%, as before.

**Cost.** Up to two more fits per build, only if some firm has `input_tokens` without `output_tokens`. Logs without any tokens are unchanged.

**Test.** `test_costs_are_true_if_few_firms_without_output_tokens_have_the_usual_lengths`.
