# Firms with other lengths were flagged, or got all others flagged

**Found by** an independent tester, and the generated federations.

**How it showed.** A firm with 3% of the usual answers was flagged although each bill matched its tokens. With three firms of twelve at six times the lengths, eight honest firms were flagged and excluded, and untried models were off by up to a factor of 4.

**Cause.** Screening took the upper quartile of each model's sources for its full price, and everything far below for a discount. Tokens hold no discount.

**Fix.** `estimate_firm_lengths` removes what a firm's token costs share before screening. For dollars, the first levels are taken again after each firm's own ratio is removed. See [bill-model.md](bill-model.md).

**Cost.** False token counts on all of a firm's models are no longer flagged, unless its bills contradict them. They set no level.

**Test.** `test_firms_with_other_answer_lengths_cause_no_flag_and_set_no_cost`.
