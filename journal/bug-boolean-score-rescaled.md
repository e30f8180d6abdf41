# `true` was a score of 0.1 with `score_range = [0, 10]`

**Found by** an independent tester (a model), with the real client.

**How it showed.** A log mixed stars in one file with thumbs in another. Every thumb up counted as nearly the worst answer.

**Cause.** A Boolean became 1 or 0 before the range was applied.

**Fix.** `true` is the high end of the range and `false` the low end, as `100%` already was. Mapping them to best and worst was rejected, because
`score_range = [1, 0]` is how a firm says that `true` marks a failure.

**Cost.** With a range other than 0 to 1, a text column's distinct values are compared once more.

**Test.** `test_boolean_scores_are_the_ends_of_the_range` in `tests/unit/logs/test_misreads.py`.
