# `client evaluate` overstated the gain on a log that the table had routed

**Found by** an independent tester (a model), on real processes.

**How it showed.** The table's utility was 0.802 +/- 0.012 against a true 0.773. The interval missed in 11 of 15 routed logs.

**Cause.** The probability that the log uses a model came from the training rows. Later rows had been routed, so their true probability was 1, and each correction was weighted several times
too much.

**Fix.** The probabilities also rest on the table's own choice at eight weights, and on the models of the other half of the held-out queries in the same cluster. Leaving out only the row
itself was not used, because a regression can read the missing count. Choices that the log never makes rest on the own router's prediction, so the intervals now add its variance, which more
held-out rows do not lower. In 12 generated logs the errors fell from 6 to 11 half-widths to at most 1.2.

**Cost.** On 100 simulated firms with random and confounded logs, the half-widths grew from 0.055 and 0.079 to 0.056 and 0.081, and coverage went from 95% to 97% and 95%.

**Test.** `test_intervals_cover_the_truth_in_logs_that_the_table_routed`.
