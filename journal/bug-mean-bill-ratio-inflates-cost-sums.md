# The mean ratio of bill to list price inflated cost sums

**Found by** an independent tester.

**How it showed.** With an unlogged prompt cache, 14 USD of bills were uploaded as 37. A fee per call had the same effect.

**Cause.** A cell's cost is its rows' unweighted mean ratio, times the list price of its tokens. That is biased if the ratio depends on a row's size.

**Fix.** The cell's own sum of bills would show the size of a single row that paid another price. So the ledger keeps, per model, decaying sums of the bills and the estimates of such mixed cells, and from 8 cells on their ratio corrects each new one.

**Cost.** A model's first 7 mixed cells, and those that 0.4.0 froze, stay uncorrected.

**Test.** `test_cost_sum_is_the_logs_if_the_ratio_of_bill_to_list_price_depends_on_the_length`.
