# A hold of a first log missed the evaluations of later steps

**Found by** an independent tester, who uploaded one log of 3.25 million texts in [steps](first-log-in-steps.md) and in one pass, and compared the ledgers.

**How it showed.** Both uploads withheld 43,086 evaluations as suspected duplicates. After the steps, `client holds list` showed only 43,064. No row was
released wrongly, because a query is withheld as a whole.

**Cause.** A step gave its hold to the evaluations that its doubtful queries had by then. When a later step had such a query on another model, that
evaluation got no hold. So it was missing from the hold's count and its range of timestamps, from which the firm decides on its answer.

**Fix.** Each later step adds its new evaluations of held queries to the hold. Later rounds are unchanged.

**Cost.** One lookup per loaded evaluation in each later step.

**Test.** `test_hold_covers_the_rows_that_a_later_step_adds_to_its_queries`.
