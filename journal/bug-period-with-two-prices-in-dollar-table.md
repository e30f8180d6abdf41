# A period with two prices leaves a dollar table too high (open)

**Found by** the generated federations.

**How it showed.** No firm logged tokens, and a price fell to 30% within a period, unentered or entered eight days early. Firms that had not tried the model expected 16% to 36% too much, three rounds later. The others' blends were right.

**Cause.** A change has one first period, and all later periods count as one level, including the mixed one.

**Attempt.** We estimated the first period after a change of cost apart, and aligned the earlier periods a second time without shrinkage. Cells hold the ratio of an untried firm's cost to the truth, on seeds 104 and 1.

| Rows per firm | Entered early: before | With it | Never entered: before | With it |
|---|---|---|---|---|
| 3,000 | 1.36, 1.27 | 1.26, 1.32 | 1.13, 1.13 | 1.13, 1.13 |
| 15,000 | 1.18, 1.18 | 1.09, 1.09 | 1.19, 1.13 | 1.08, 1.05 |

With 8 firms of 12,000 rows, 1.17 and 1.22 remained, so we did not keep it. The later periods are too high as well, probably because rows wait for a cell of five and then share it with later ones.

**Cost.** None of its own.

**Test.** `test_costs_are_true_under_price_histories_without_any_tokens` (one `xfail`).
