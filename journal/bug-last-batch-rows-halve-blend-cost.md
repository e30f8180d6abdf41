# Three batch rows at the end of a log halved a model's cost

**Found by** an independent tester. 0.4.0 has it too.

**How it showed.** A tenth of all rows were batch calls at half price. Whenever a model's last three rows were such, its expected cost was 0.53 of its mean bill.

**Cause.** Three bills at another level were a new price, although that level had occurred many times.

**Fix.** A level must last three times as long as its second longest earlier run. The longest does not count, because it may be an earlier contract.
[A later fix](bug-discount-passes-for-batch-job.md) changed those ratios.

**Cost.** Such a firm follows a true cut to the batch price later.

**Test.** `test_batch_rows_at_the_end_of_a_log_are_a_price_only_if_they_last`.
