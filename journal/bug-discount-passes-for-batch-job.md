# A lasting discount passes for one more batch job (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** After two batch jobs of 150 rows at half price, a lasting discount of 50% with 400 bills was priced 1.65 times too high.

**Cause.** A regression of the rule that a recurring level of bills is no new price. Without that rule, three batch rows at the end of a log halved a model's cost, which needs less to
happen, so it stays.

**Fix.** None yet. The firm knows which rows are batch jobs, and no column records it.

**Cost.** None.

**Test.** `test_lasting_discount_is_a_price_after_two_batch_jobs`, expected to fail.
