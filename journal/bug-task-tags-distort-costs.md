# Task tags overpriced requests by up to 60%, and caused false reports

**Found by** an independent tester.

**How it showed.** Three tasks had answers of 4, 1 and 0.2 times the usual length. Tagged costs were too high, and a round of feedback reported changes of cost.

**Cause.** A cell mixes tags, so its cost is linear in their factors, but the fit was linear in their logarithms and centered on their geometric mean. Clients also limit a member's cost offset to 1, so a model that got only the cheapest task seemed to have become cheaper. With an assumed split, the test for a change did not scale the prompt as a decision does.

**Fix.** Five Gauss-Newton steps fit the mixture, and the factors have a mean of 1. The builder restores the part of a tag's effect that the limit has cut. Widening the limit would have weakened its protection of single queries. See [bill-model.md](bill-model.md).

**Cost.** The restored offset is an estimate. A model that got a mix of two cheap tasks was 14% too dear in the shared table, and 2% with a blend. Regret on legal text with tags went from 34.1 to 34.3.

**Test.** `test_costs_are_true_with_and_without_tags`, `test_model_that_gets_only_the_cheapest_task_has_no_change_of_cost`.

That error had [another cause](bug-mix-of-tags-moves-costs.md), and is fixed.
