# The discount of firms that log tokens raised a shared cost

**Found by** an independent tester, with real clients, a coordinator and a node.

**How it showed.** A third of the firms log tokens, and half of those pay 60% of every list price. A model whose level comes from token sums cost up to 1.6 times the truth, and the other models 0.75 to 0.9 times.

**Causes.**

- A token sum was restated at list prices only for a model with token costs. Screening gives a firm one effect on all models, so its restated sums looked like the full price, and all others like discounts.
- Three discounted firms' bills passed for the price that the other firms' dollars hold. Those dollars were then divided by 0.6.

**Fix.** The bills record what a firm pays. Its usual share is the median over its models, in each source's first period. That share is removed from its sums of the other models, and from the bills that restate other firms' dollars.
It is never more than the source's own discount. Replacing those sums by their list cost was rejected unbuilt: a price that nobody has entered would no longer show in them.

| The tester's generator, seeds 901 to 918, 6 to 18 firms | Before | First cause fixed | Both |
|---|---|---|---|
| Federations with a model that is over 30% too high | 5 | 2 | 0 |
| Lowest ratio of a model without token costs | 0.77 | 0.94 | 0.94 |

Two of these seeds showed the second cause, so they are not held out for it. On the unused seeds 951 to 956, all ratios are 0.97 to 1.08, against 0.78 to 1.55.

**Cost.** Federations whose logs all have tokens, or all lack them, are unchanged. If most list prices were outdated before the first logs, the token logs now pass for discounted, and costs move toward the registered prices.
A review measured that with 4 token logs among 12 firms, and true prices of 60% for three or all five models: costs were 1.04 to 1.76 times the bills, against 0.95 to 1.21. With one or two such models, they moved by at most 0.05.

**Why the fix stays.** We tried shares relative to the token log that pays the most. That restores the earlier costs under outdated prices, and also the bug if all token logs have a discount, so it is not used.
Cells are expected costs over the dollar logs' bills, for four models and 4 token logs among 12 firms. The relative shares gave the figures of "Before" in all six worlds.

| History | Models with token costs | Before | After |
|---|---|---|---|
| All token logs pay 60% | One | 0.62 to 1.01 | 1.00 to 1.01 |
| | None | 1.09 to 1.11 | 1.00 to 1.01 |
| All list prices are outdated, and all firms pay 60% | One | 1.02 to 1.68 | 1.49 to 1.50 |
| | None | 1.49 to 1.50 | 1.46 to 1.47 |
| Three list prices are outdated | One | 1.01 to 1.68 | 1.06 to 1.65 |
| | None | 1.00 to 1.02 | 1.15 to 1.44 |

The old bug needs only a firm's discount, which is ordinary and which the operator cannot correct, and it also understated costs. The new one needs most list prices to be wrong, overstates costs, and is the operator's to correct.
A model with token costs had the entered price before the fix too. We have no data on how often either history occurs.

**Tests.** `test_discount_of_token_logs_on_all_models_moves_no_cost_beside_dollar_logs`, and the expected failure `test_dollar_costs_follow_the_bills_if_the_list_prices_were_outdated_before_the_first_logs`.
