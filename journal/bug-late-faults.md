# Screening missed faults that start after a firm's first upload

**Found by** an independent tester (a model), on real processes with ten firms.

**How it showed.** From the third round on, one firm logged cents or inverted scores. It was not flagged within four rounds, or only
in the fourth. The table stayed right. Separately, when seven firms began to pay half for one model, that was reported as a change,
and four rounds later the shared cost was 0.82 to 0.90 of the list price.

**Cause.** The fit merges periods before screening, so right and wrong periods look like one noisy source. Change detection trims
two firms, and lacks screening's rule that three firms that pay in full outweigh any number with a discount.

**Fix.** `screening/recent.py` compares each firm's latest period with its first, net of the previous table and of the median firm in
each model and period. It flags a step in cost of about a factor of 10, and scores that have moved to about 1 minus their expected value.

**Cost.** It changes no table, so scores that are inverted only in later periods are reported but not reversed. A much stricter new
grader gets the same flag. An inversion of scores near 0.5 gets none.

**Test.** `test_new_cost_unit_and_newly_inverted_scores_are_flagged_in_their_first_round` in `tests/unit/policy/test_late_faults.py`.

**Found in the fix,** by a second tester (a model). When a model failed in one topic, that topic's specialist firms were flagged. Models with a reported change in
quality are now left out of that comparison (`test_models_that_fail_in_one_topic_flag_none_of_its_specialist_firms`).

## Three more late faults

A third tester (a model) showed these on real processes with eight firms. The table stayed right in each.

| Fault of one firm, after its first upload | Cause | State |
|---|---|---|
| Inverted scores, some rounds after a real change of the busiest model | The fix above left out a changed model for good | Fixed. It is left out only in the round that reports the change, and in the periods up to that of the change |
| One model's costs in cents | The step was averaged over all models | Fixed. Each model is also compared alone, by the same rule for changes in cost |
| One model's scores 0.25 too high | Screening sees the mean of all periods | Open |
| Inverted scores while no other firm has new rows | A period counts only if several firms report it | Open |

**Found in these fixes,** by a fourth tester (a model). The period of a change was kept, although it holds both prices. After a tenfold cut, a firm whose requests of that period preceded it
was flagged in every later round. That period is now left out too (`test_price_cut_within_a_period_flags_no_firm_whose_requests_preceded_it`).

The fixes change no table. We did not try the last two. A step of 0.25 in one source is also what a shift of the firm's work within a topic gives, and a lone firm's step is also what a changed model gives.

**Tests.** `test_newly_inverted_scores_are_flagged_after_an_earlier_change_of_the_routed_models`, `test_new_cost_unit_of_one_model_is_flagged_in_its_first_round` and
`test_large_price_cut_flags_no_firm_that_still_logs_the_old_price`. Expected to fail: `test_scores_of_one_model_that_become_too_high_are_flagged_in_their_first_round` and
`test_newly_inverted_scores_are_flagged_if_no_other_firm_has_new_rows`.

## Open: a new discount of most firms

**Attempt.** Before change detection, we restated each source's costs at its first period's level if they had fallen by over a quarter
while three sources showed no step. Nine of twelve firms paid less for one period:

| Share of the list price that they pay | Shared cost without the attempt | With it |
|---|---|---|
| 0.5 | 0.84, reported as a change | 0.99, no report |
| 0.2 | 0.74, reported as a change | 0.99, no report or flag |

That is right for a discount. However, the same uploads arise from a real price cut that nobody has entered, if three firms compute
their costs from the pool's list prices. The gateway does that by default when a reply states no cost. The attempt then hides a cut of
80% from the table and from the operator, whom the report tells to enter it. We did not adopt it.

**Second attempt: keep the full price, and name the firms that pay less.** In each period, a source's fall of over a quarter was undone and its firm listed, if more than two sources, and
more than a tenth, clearly had no such fall. The figures are the model's cost in the table, as a share of its earlier cost, in the five rounds after the event:

| Event in a federation of 12 firms | Right value | Without the attempt | With it |
|---|---|---|---|
| Nine firms get half price | 1 | 0.74 to 0.91, reported as a change | 1.00, nine firms listed |
| Nine firms get a fifth of the price | 1 | 0.58 to 0.73, reported as a change | 1.00, nine firms listed |
| The price is halved, and all firms log it | 0.5 | 0.50 to 0.51, reported | The same |
| The price falls to a fifth, and three firms log list prices. The uploads are those of the second row | 0.2 | 0.58 to 0.73, reported | 1.00, nine firms listed |
| Answers shrink to a fifth, and three firms have prompts ten times as long | About 0.8 | 0.89 to 0.93 | 0.99 to 1.00, nine firms listed wrongly |

It removes an error of up to 42% for a discount. For a real cut with the same uploads, it raises the cost from about 3 times the truth to 5 times, until the operator enters the price.
It also takes a real change in answer length for a discount. The gateway logs list prices by default, so the fourth row is at least as likely as the second. We did not adopt this attempt either.
No rule is right in both rows, unless uploads say which costs were billed.

**Test.** `test_new_discount_of_most_firms_does_not_lower_the_shared_cost`, a strict `xfail`.
