# Absent firms of a small federation lose more than 0.8%

**Found by** a developer (a model), in `benchmarks.policy`. **Open.**

**How it shows.** A fifth of 36 firms miss a round. With logs at 0.005 of the full size, their regret rises by up to 1.0%, 2.6%, 4.5% and 4.9% in seeds 311 to 314. With
full logs it rises by 2.1% in seed 313, and with 100 firms by 0.1%.

**Cause.** A table has one set of features, so the slopes of a carried region are projected onto those of the new fit. With small logs, the two sets differ. We did not find the
cause for full logs.

**Attempt.** We kept the previous features if most regions were carried. The rise with small logs fell to at most 0.6%. But full logs still gave 2.1%, 1.2% and 6.3% (seeds 313,
315 and 316). And with a fifth absent in every round of `benchmarks.year` (`--size tiny --seeds 315 316 --rounds 6 --events unchanged new-topics`), the regret of all firms rose by
1.3% to 1.8% in each run. We did not keep it.

**Test.** `test_regret_of_absent_firms_rises_by_at_most_0_8_percent` is expected to fail.
