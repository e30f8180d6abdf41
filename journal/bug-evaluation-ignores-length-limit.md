# The comparison and the calibration ignored the limit for long prompts

**Found by** a review.

**How it showed.** For rows of 40,000 tokens, `client evaluate` scored a table that never chose the expensive model, while a node chose it for 14% of them. So the report understated the spend and the quality.
With such prompts, `client calibrate` graded only two cheap models of quality 0.3, which no text request gets, and neither of the two that serve the traffic.

**Cause.** Both maximized the plain utility. Only the search for a budget's weight had the limit.

**Fix.** `Rows.choose_models` gives a node's choices, and the comparison, its propensities and the budget all use it. The planner needs a continuous utility, so it caps a model's saving against the best model for the bare question.
That gives a decision's boundary between those two models, and an approximate one between two cheaper models. The firm's own router gets no limit, which would lower the utility of the baseline.

**Not changed.** A blend's exploration bonuses and risk margins still use the plain utility. Changing them changes the replay of audit logs.

**Cost.** On long prompts, the table's reported utility is lower, as it is on a node.

**Tests.** `test_comparison_scores_the_choices_of_a_node_behind_long_prompts` and `test_grades_go_to_the_models_that_the_limit_for_long_prompts_leaves`.
`test_both_routers_and_the_budget_use_the_rows_lengths` asserted the bug for the table, and now requires a node's choices row by row.
`test_grades_follow_the_firms_own_prices_and_cost_weight` assumed that an input price of 100 instead of 5 excludes a model at a weight of 10, although a node chooses it if it is better by 0.05.
It now has a weight of 200, which has no limit, and a price of 9.75. The weighted difference is the same.
