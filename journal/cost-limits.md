# Costs that the logs do not determine

Each case has two histories with equal bytes that need different costs. Their tests are expected to fail until someone who did not write these arguments agrees.

| Test | One history | The other | Who knows, and how to record it | The side taken |
|---|---|---|---|---|
| `test_discount_that_all_sources_have_on_one_model_alone_is_not_its_price` | Every source pays half for one model, and logs only dollars | Every source pays in full, and that model's requests have half the tokens | The firms: `output_tokens` or `paid_shares` | The logged dollars. They are right for every source in both histories, and too low only for a firm that has not tried the model |
| `test_dollars_at_list_prices_keep_one_stated_discount_on_all_models` | A firm states half prices, and logs dollars at the list prices | It logs its bills, for requests of twice the length | The firm: `paid_shares` | The higher cost |
| `test_dollars_of_long_prompts_price_an_untried_model_with_long_answers` | The firm's prompts are ten times as long | Its prompts and answers grew alike, to the same dollars on every tried model | The firm: `input_tokens` | Both scale alike. That is too high for a verbose untried model in the first history, and no side is safe for every model |

The other open cases are determined, and only our estimators miss them: half prices among varying costs, an unlisted input price from few sources, one token log in a large federation, a period with two prices, a late price, and a model that was tried on one task.
