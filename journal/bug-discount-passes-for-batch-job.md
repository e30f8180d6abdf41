# A lasting discount passed for one more batch job

**Found by** an independent tester (a model), on real processes.

**How it showed.** After two batch jobs of 150 rows at half price, a lasting discount of 50% with 400 bills was priced 1.65 times too high.

**Cause.** A regression of [the rule](bug-last-batch-rows-halve-blend-cost.md) that a recurring level of bills is no new price. A run had to last three times as long as the second longest earlier one.
That is too long for jobs of one size, and too short for jobs that vary.

**Fix.** A run must last twice as long as the longest earlier one. That one counts up to twice the second longest, because it may be an earlier contract. The table compares the rules on 20,000 draws
of two to eight earlier jobs with lognormal lengths (seed 301; seed 1 agrees within 0.006 and 0.02).

| Deviation of the log length | Jobs that pass for a price, before and after | Bills until a discount counts, in mean jobs |
|---|---|---|
| 0 | 0%, 0% | 3.0, 2.0 |
| 0.3 | 0.2%, 0.4% | 3.3, 2.7 |
| 0.7 | 6.3%, 6.0% | 3.4, 3.4 |
| 1.2 | 15.3%, 13.5% | 3.4, 3.6 |

**What no rule can decide.** A log ends with 125 bills at half price, after two such jobs. In one history they are a third job, and in the other the first bills of a discount. The bytes are equal, and the
next request costs 1 or 0.5. The blend keeps the higher price, which passes no `max_cost` wrongly, and follows the discount once it has lasted. The firm can state it at once in `prices`.

**Cost.** A job of over twice the longest earlier one is a price until three bills at the full price follow.

**Tests.** `test_lasting_discount_is_a_price_after_two_batch_jobs`, `test_discount_that_is_no_longer_than_earlier_batch_jobs_applies_only_if_stated`.
