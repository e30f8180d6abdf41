# One false token count raised a blend's costs 21 times

**Found by** an independent tester.

**How it showed.** One row of 30,000 had 10^9 input tokens and an ordinary bill.

**Cause.** The typical length was a plain mean.

**Fix.** A count whose price is 55 times its row's bill is ignored. Any value counts up to three times the third highest ratio, or that which 0.2% of the rows exceed. See [bill-model.md](bill-model.md).

**Cost.** True outliers that are rarer than that are understated.

**Test.** `test_rows_with_false_token_counts_change_no_cost`.
