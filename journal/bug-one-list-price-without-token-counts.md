# Without token counts, a change of one list price left a wrong cost

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model went from `1.25/10` to `5/10`. All logged rows were at the new price, without token counts. Every later table quoted 0.0142 USD for a mean logged cost of 0.0100.

**Cause.** Clients divide such costs by one factor, which takes three quarters of the tokens for input. The table took half of the cost for the prompt, and multiplied each part by its own ratio, so the two conversions did not cancel.

**Fix.** If a model's two prices have changed by different factors, the assumed prompt length is the one at which its split matches that factor.

**Cost.** A table has one length per region. If several such models have answers of very different lengths, it is their median, and each keeps part of the error. Token counts in the logs remove the assumption.

**Test.** `test_logged_costs_return_after_one_list_price_has_changed_without_token_counts`, in `tests/unit/policy/test_cost_split.py`.
