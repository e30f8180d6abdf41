# A discount of all sources passed for shorter answers

**Found by** a review of [the cost limits](cost-limits.md). **Fixed for large discounts.**

**How it showed.** Five of 12 firms tried a model, paid half for it, and logged `input_tokens` without `output_tokens`. The other firms expected half of its cost, and the model was not provisional.

**Cause.** The builder subtracts the prompt at its list price, and saw a discount only if a fifth of the cells then had a negative rest. With long answers, none has.

**Fix.** Within a source and a region, the slope of dollars on the prompts' list cost is the paid share. If the median source's slope is significantly below 0.85 of the other models', the answer's cost is restated.
That takes the path of other common discounts: it only raises a cost, at most to what the list prices imply, only for a model that under half of the firms have tried, and it makes the model provisional.
Dividing by the slope without that bound was rejected unbuilt, because an unstated cache on one model would raise its cost far above the list price.

Expected over true cost, with 4,000 rows per firm and answers of 1,000 tokens. Seeds 301 to 305 were not used for the constants.

| Paid share | Before | After |
|---|---|---|
| 0.5 | 1.00, because the rests are negative | 1.00 |
| 0.7 | 0.70 | 0.96 to 1.00 in four seeds, and 0.70 in one |
| 0.8 | 0.80 | 0.80 |
| 1, with answers of 400 tokens | 1.00 | 1.00 |

**Open.** The slope's error is 0.02 to 0.06 here, and shorter answers to longer prompts move it too. So a discount of 20%, or a larger one in small logs, still passes.

**Cost.** The ten families log no tokens, so their tables are unchanged.

**Test.** `test_input_tokens_tell_a_discount_of_all_sources_from_shorter_answers`, whose case of 0.8 is expected to fail.

**What a review measured.** Two other histories have the same slope, and now get the higher price too. Twelve firms log `input_tokens` alone, and five have tried the model. Cells are its expected cost over the bill, in four worlds.

| History | Before | After |
|---|---|---|
| Its price was cut by 40% before the first logs, and nobody entered that | 0.96 to 1.04 | 1.04 to 1.71, where the registered price is 1.67 |
| Its answers have half the usual length, and an unstated cache halves the price of its prompts alone | 0.97 to 1.04, and 1.98 once | 1.04 to 1.98, which can exceed its list price |

The model is then provisional. Without `output_tokens`, both equal a discount of all sources. Ordinary logs, and shorter answers to longer prompts, gave the same costs as before. So did a later cut, which is still reported.

**Why the fix stays.** Half the input price with half the usual answers gives the same bills as half of both prices with the usual answers. So a rule that lowers the first history's cost restores the bug in the second, and none was built.
With a cache that halves the prompts' price, and usual answers of 2,000 or 3,000 tokens, the cost is 1.11 to 1.16 times the bills, which is the list price. It is 1.52 to 1.55 times with answers of 70% of the usual length, and twice with 50%.
With usual answers of 1,500 tokens, the last case cost twice its bills before the fix too.

The old bug understated a cost by the discount, 40% in these worlds, without a notice, so other firms overspent. The new one overstates a cost, at most to the list prices with the usual answers, and the model is reported as provisional.
A large error needs both the cache and short answers. We have no data on how often either history occurs.
The expected failure is `test_unstated_cache_does_not_raise_a_model_with_short_answers_above_its_list_cost`.
