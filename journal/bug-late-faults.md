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

## Open: a new discount of most firms

**Attempt.** Before change detection, we restated each source's costs at its first period's level if they had fallen by over a quarter
while three sources showed no step. Nine of twelve firms paid less for one period:

| Share of the list price that they pay | Shared cost without the attempt | With it |
|---|---|---|
| 0.5 | 0.84, reported as a change | 0.99, no report |
| 0.2 | 0.74, reported as a change | 0.99, no report or flag |

That is right for a discount. However, the same uploads arise from a real price cut that nobody has entered, if three firms compute
their costs from the pool's list prices. The gateway does that by default when a reply states no cost. The attempt then hides a cut of
80% from the table and from the operator, whom the report tells to enter it. We did not adopt it. Not tried: keeping the full price and
reporting the lower one separately.

**Test.** `test_new_discount_of_most_firms_does_not_lower_the_shared_cost`, a strict `xfail`.
