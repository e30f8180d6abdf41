# A tripled price was never learned from feedback without tokens

**Found by** an independent tester.

**How it showed.** The first logs had tokens, and later grades only costs. After four rounds, neither the table nor a blend had moved.

**Cause.** The builder dropped those dollars, and the blend took its prices from the last bills with tokens.

**Fix.** A source's dollars after its last token sums imply bills, which enter the same test as the others. We first used them only where fewer than three firms had recent token bills. Outdated bills of the other firms then outvoted a true change. See [bill-model.md](bill-model.md).

**Cost.** Dollars show a step only beyond 22% and their noise, so three such sources hide a smaller cut from the shared table.

**Test.** `test_feedback_without_tokens_shows_a_price_that_nobody_enters`.
