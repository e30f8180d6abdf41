# Token sums of five firms discarded all dollar sums

**Found by** an independent tester.

**How it showed.** Topics with eightfold answers, which only firms without token counts had, were priced like the short ones.

**Cause.** A model used either token sums or dollar sums.

**Fix.** Dollar sums are restated at the list prices, split into prompt and answer, and fitted with the token sums. At first, short topics were then 33% too dear: a firm's mean prompt also reflects its topics, so firms and regions are now fitted in turn. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_dollar_sums_price_the_topics_that_no_token_sum_has`.
