# Costs that the logs do not determine

Each case has two histories with equal bytes that need different costs. They stand in [the guarantees](../docs/guarantees.md#what-scores-cannot-show), after the verdict below.

| Test | One history | The other | Who knows, and how to record it | The side taken |
|---|---|---|---|---|
| `test_discount_that_all_sources_have_on_one_model_alone_gives_their_bills_and_moves_no_other_cost` | Every source pays half for one model, and logs only dollars | Every source pays in full, and that model's requests have half the tokens | The firms: `output_tokens` or `paid_shares` | The logged dollars. They are right for every source in both histories, and too low only for a firm that has not tried the model |
| `test_dollars_at_list_prices_count_as_bills_unless_paid_shares_are_stated` | A firm states half prices, and logs dollars at the list prices | It logs its bills, for requests of twice the length | The firm: `paid_shares` | The higher cost |
| `test_long_prompts_do_not_underprice_an_untried_model_with_long_answers` | The firm's prompts are ten times as long | Its prompts and answers grew alike, to the same dollars on every tried model | The firm: `input_tokens` | Both scale alike. That is too high for a verbose untried model in the first history, and no side is safe for every model |

The other open cases are determined, and only our estimators miss them: half prices among varying costs, an unlisted input price from few sources, one token log in a large federation, a period with two prices, a late price, and a model that was tried on one task.

## Verdict

An independent tester (a model), who did not write the arguments, **agrees with all three, for logs of dollars alone.** Passing tests of the side taken replace the expected failures.

- **A discount on one model.** The logs are equal row by row, and a firm without the discount needs two different costs. The side taken is the lower cost, so it is not safe for that firm. But the second history is that of every ordinary model, so no higher cost can be assumed.
  The argument does not cover logs with `input_tokens` alone, in which the slope of dollars on tokens shows the price. The builder now [uses that slope](bug-discount-passes-for-short-answers.md).
- **One stated discount.** Halved prices and doubled tokens give the same dollars in each row. The higher cost is the safe side.
- **Long prompts.** The test's models all have an output price of four times the input price, so tenfold prompts and a factor of 6.4 on both give the same mean dollars, and lengths exist that match each row.
  Unlike ratios of prices would be evidence but no proof, since each model's answers can differ too. No side is safe everywhere. The test checks that the tried models are right, that the untried one lies between the two histories' costs, and that `input_tokens` settles it.
