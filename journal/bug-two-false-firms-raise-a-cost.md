# Two false firms raise the cost of a model without list prices

**Found by** an independent tester, with a real coordinator. Release 0.4.0 has it too. **Open.**

**How it shows.** Two of a popular model's six sources among 100 firms triple its costs (`few-sources-popular`, `default`, seed 7713). The table expects 3.03 times the true cost, and the others' regret is 38% higher than without those uploads.
The results had said that two false firms never cause over 25%. That held in the 162 measured cases.

**Cause.** Any number of sources may have an undeclared discount, so the higher price counts.

**Two histories.** Four sources pay the full price and two triple it, or two pay the full price and four pay a third. The uploads are equal, and the other firms need costs that differ threefold.
[The guarantees](../docs/guarantees.md#what-scores-cannot-show) already list the case and the side taken. Believing the majority would underprice the model in the second history, so no fix was built. List prices settle it.

**Test.** `test_two_of_six_sources_that_triple_their_costs_take_no_traffic_from_an_unlisted_model`, an expected failure.

**Verdict.** A review (by a model) agrees that the uploads are equal, that the higher price is the safe side, and that list prices state the fact. The known issue stays listed, because the case exceeds the bound of 25% that release 0.4.0 stated.
