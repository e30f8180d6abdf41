# Any entered price erased what a blend knew from dollars

**Found by** an independent tester.

**How it showed.** After a cut of 5%, a firm's discount of 60%, or its eightfold lengths, were gone from that model's expected cost.

**Cause.** Dollar rows from before the latest price change were dropped.

**Fix.** Each row is compared with the list prices of its own time. A row without a time may be at any of them. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_price_change_of_5_percent_moves_a_blends_cost_by_5_percent`.
