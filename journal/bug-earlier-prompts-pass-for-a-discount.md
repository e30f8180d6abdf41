# A blend underpriced unused models after the prompts had grown

**Found by** a review. **Fixed if the later rows have token counts.**

**How it showed.** A firm has 3,000 rows of dollars on four models. Its prompts then double, and it uses two models. The blend expected 0.62 of the bill for the other two, also for a request that stated its length.

**Cause.** A row without counts gets the firm's lengths from all counted rows. The earlier dollars then looked like a discount. For the models in use, later bills ended it, and for the others nothing did.

**Fix.** The test for a step in later dollars also runs backward in time. If at least two models have both kinds of rows, and all had lower dollars before, the earlier prompts are taken to be shorter.
Higher earlier dollars change nothing, because a new discount on the models in use must not reach the others.

| Earlier rows, later rows | Unused models before | After |
|---|---|---|
| Dollars, tokens of two models | 0.62, 0.64 | 1.00, 1.01 |
| Dollars, tokens of one model | 0.62 to 0.64 | Unchanged |
| Dollars, dollars | 0.62, 0.64 | Unchanged |
| Tokens, tokens | 0.88 without a stated length, and 1.00 with one | Unchanged |

**Open.** With one model in use, or with dollars alone, the step still passes for new prices of the models in use. The fix needs the first counted row as the time of the step, and two models that show it.

**Regression.** An independent tester ended a discount of 30% on the two models in use when the log gained token counts. A node then expected 1.14 and 1.22 times the bills of the other two, and a blend with longer prompts up to 1.53.
Shorter prompts lower the other models' dollars too, and an ended discount does not. So the shorter prompts now count only if they bring the median other model's bills nearer to its list price.
Both cases are now within 3%, as is an unentered rise by half, which gave up to 1.60. Thirteen other histories of 12 blends each are unchanged.

**Open after that fix.** A review tried 28 histories of one blend each. If the discount of 30% ends while the other models keep a discount, or while the prompts double, the others still cost 1.43 to 1.53 times their bills.
Their dollars then fit shorter prompts at the list prices, so comparing them with those prices cannot help, and no other rule was built. With two counted rows of each other model, an ended discount left one at 1.30; with 1, or 3 to 30, all were within 3%.
A firm that pays 1.3 times the list prices, and whose prompts double, expects 0.62 to 0.66 times the others' bills. The expected failure is `test_ended_discount_on_the_models_in_use_keeps_the_discount_on_the_others`.

**Cost.** A firm that pays well over the list prices, and whose prompts have grown only a little, keeps the earlier costs. Audit logs get format version 8, so that version 7 replays as it was, and prepared tables version 13. Applying a blend takes one more pass over its rows.

**Tests.** `test_longer_prompts_raise_the_costs_of_models_that_the_firm_no_longer_uses`, whose case of dollars is expected to fail, `test_later_discount_on_the_models_in_use_does_not_lower_the_costs_of_the_others`, `test_ended_discount_on_the_models_in_use_does_not_raise_the_costs_of_the_others` and `test_replay_prices_shorter_earlier_prompts_by_the_rules_of_its_audit_log`.
