# A period with two prices leaves a dollar table too high (open)

**Found by** the generated federations.

**How it showed.** No firm logged tokens, and a price fell to 30% within a period, unentered or entered eight days early. Firms that had not tried the model expected 16% to 36% too much, three rounds later. The others' blends were right.

**Cause.** A change has one first period, and all later periods count as one level, including the mixed one.

**Fix.** None yet. The first period after a change of cost could be estimated apart, as the bills of token sums are.

**Cost.** None of its own.

**Test.** `test_costs_are_true_under_price_histories_without_any_tokens` (one `xfail`).
