# A minority's new discount entered the shared table

**Found by** an independent tester.

**How it showed.** Eight of 20 firms negotiated 30% of the price of a model that nobody else used any more. The table reported a cut.

**Cause.** Only the eight latest sources voted.

**Fix.** Unless three of the firms with low bills had routed to the model at a higher price, every firm that paid more and still has recent bills of any model votes too. Letting all earlier payers vote in every case was the first fix. After a true cut of the most used model to a third, traffic then made 30% and 42% of the ideal move in two rounds, against 104% and 105% before, and regret was 19.7 instead of 7.8. Leaving out only the inactive firms gave 32% and 99%. The final rule gives 95% and 107%, with a regret of 8.3 (100 firms, seed 301). See [bill-model.md](bill-model.md).

**Cost.** A true cut of a model that nobody has routed to waits until most of its earlier payers have explored it. A discount that all of a model's few users get at once still passes for a cut. Each blend follows its own bills at once.

**Test.** `test_lower_bills_are_a_cut_only_for_most_of_the_active_firms_that_paid_more`, `test_lower_bills_of_the_few_firms_that_routed_to_a_model_at_its_full_price_are_a_cut`.
