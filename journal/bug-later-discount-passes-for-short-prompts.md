# A discount in later dollars passes for shorter prompts

**Found by** an independent tester (a model), on real processes. A review of that case found the second fault.

**How it showed.** A firm's log lost its token columns, and it later got 40% off every model. Requests that state `input_tokens` were priced 1.66 times too high.
If the firm stated the discount in `prices`, it applied twice: a request without `input_tokens` was priced at 0.6 of its bill.

**Cause.** [A rule](bug-longer-prompts-pass-for-price-rise.md) gives a step that all models share to the prompts. It compared the later dollars only with the earlier bills, and ignored `prices`.

**Fix.** Where a model's dollars have a step and it has stated prices, the lengths are measured against those. With the discount stated, both kinds of request are within 2%, also if the prompts triple at the same time.

## Two histories with equal bytes

The earlier rows have tokens at the list prices. Each later row has no tokens, and 0.6 times the dollars of an ordinary request. The firm states no prices.

| History | A request with 20,000 input tokens, for a model at 1 and 4 USD per million |
|---|---|
| All prices fell by 40% | 0.0132 USD |
| Prompts and answers became 40% shorter | 0.0212 USD |

No estimate is within 15% of both. The blend gives 0.022, which is too low in neither, and a request without a length costs the same in both. The firm knows its prices and can state them. A few later rows with tokens also end the doubt.

A second model agreed that the limit is inherent, so it stands in `docs/guarantees.md`. Its `xfail` test, which asked for the lower price, is now the two tests below.

| Option | Verdict |
|---|---|
| A fall is a discount, and a rise is longer prompts | Prices the second history at 0.62 of its bills, which passes `max_cost`. Not built |
| Compare the dispersion of the dollars before and after | Tells a discount from shorter prompts alone, but not from the second history. Not built |

**Cost.** A firm that states `prices`, logs dollars at the list prices, and omits the documented `paid_shares` of 1 now has costs that are too high by its discount after a change of length in rows without tokens.
That log equals one with a discount and longer requests.

**Tests.** `test_stated_prices_explain_a_step_in_later_dollars`, `test_unstated_step_in_later_dollars_underprices_neither_a_discount_nor_shorter_requests`.
