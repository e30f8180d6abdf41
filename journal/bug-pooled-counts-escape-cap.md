# Counts in pooled and expired sums escaped the cap

**Found by** an independent tester (a model), with a real coordinator and node.

**How it showed.** A firm with a weight of 100 uploaded small totals, and pooled sums with counts of 10^9. The table had 4 billion samples per model, and a model that only this firm had tried
won 2 of 4 topics. The same counts in the totals were capped at 400.

**Cause.** The builder measured a firm's claim by its totals, which omit pooled and expired sums, and then used all sums.

**Fix.** `Summary.summarized_weight` counts those sums too. A round's coverage uses the same number.

**Cost.** Repeated expired sums now count toward the cap, which is four times the registered weight, or four times the median firm's ratio to it. Tables in which no firm reaches it are unchanged.

**Test.** `test_claim_in_sums_outside_the_totals_is_capped`.
