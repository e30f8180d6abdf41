# Surcharges on long prompts and rounded bills mispriced a blend

**Found by** an independent tester.

**How it showed.** With double prices above 50,000 tokens, a model's expected cost was 0.76 of its mean bill, against 0.85 in 0.4.0. With costs rounded to 0.001 USD, the cheapest model's was 2 to 3.2.

**Cause.** The new robust fit took the sums of long prompts for outliers. Rows whose cost rounds to 0 are skipped, so the others were long and rounded up.

**Fix.** A group's paid share takes what the fit leaves of its total bill for counted tokens. A model whose bills are often one unit of the last decimal is priced like an untried one. Our first rule looked for the rows with a cost of 0, which never reach a blend. See [bill-model.md](bill-model.md).

**Cost.** The surcharge is spread over all of the model's requests.

**Test.** `test_surcharge_on_a_few_long_prompts_enters_the_mean_cost`, `test_bills_that_are_rounded_to_cents_are_no_surcharge`.
