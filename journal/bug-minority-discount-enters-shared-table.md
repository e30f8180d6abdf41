# A minority's new discount entered the shared table

**Found by** an independent tester.

**How it showed.** Eight of 20 firms negotiated 30% of the price of a model that nobody else used any more. The table reported a cut.

**Cause.** Only the eight latest sources voted.

**Fix.** All firms that paid more before vote, each with its latest bill. See [bill-model.md](bill-model.md).

**Cost.** A true cut of a model that few firms use waits until most of its earlier payers have explored it. Each blend follows its own bills at once.

**Test.** `test_lower_bills_are_a_cut_only_for_most_of_the_firms_that_paid_more`.
