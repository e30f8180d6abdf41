# Concurrent requests with files spent five times a budget

**Found by** an independent tester. A review suspected the last three causes.

**How it showed.** 40 concurrent requests with a file of 100,000 tokens spent 10.56 USD of a key's 2.

**Cause.** A reservation used routing's estimate: four bytes for a token, and 1,000 tokens for any attachment. Also, the last of `max_tokens` and `max_completion_tokens` won, all `n` answers together were capped at 131,072 tokens, and a new worker reserved 0 for a model without prices.

**Fix.** A text reserves a token for each byte, and a file the model's whole context. The larger output limit applies, to each answer. A model without prices reserves the dearest call that the store knows, and at least the table's mean cost.

A cancelled chat stream never states its usage, so a file would still count as 1,000 tokens. Under a budget or a rate limit, the gateway therefore reads on until the provider has stated the input tokens. Charging the reservation instead would put dollars into the report for a call of cents.

[What a call reserves](reservations.md) has the options.

**Cost.** Fewer calls run at once near the end of a budget. A cancelled request with an attachment can be billed for its whole answer.

**Test.** `test_budget_reserves_an_upper_bound`, `test_new_worker_reserves_the_dearest_call_for_a_model_without_prices` and `test_report_and_limits_agree_with_the_providers_bill`.
