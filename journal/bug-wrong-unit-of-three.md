# One of three firms that logged cents set everyone's costs

**Found by** an independent tester (a model).

**How it showed.** In a round of three firms, one logged 100 times its costs. The two correct firms were flagged, and a model cost 1.02 instead of 0.0105.

**Cause.** The first guess of a price was the source at the upper quartile, which among three is the highest. The other two then looked like firm-wide discounts.

**Fix.** From three sources on, the first guess is at most the second highest.

**Cost.** If two of three firms have a discount of over 90% on every model, the third is the one that is flagged. The uploads are the same.

**Test.** `test_one_of_three_firms_that_logs_another_unit_is_flagged_and_sets_no_price` in `tests/unit/policy/test_few_sources.py`.
