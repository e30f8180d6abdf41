# Absent firms of a small federation lose more than 0.8%

**Found by** a developer (a model), in `benchmarks.policy`. **Partly fixed.**

**How it shows.** A fifth of 36 firms miss a round. With logs at 0.005 of the full size, their regret rises by up to 1.0%, 2.6%, 4.5% and 4.9% in seeds 311 to 314. With
full logs it rises by 2.1% in seed 313, and with 100 firms by 0.1%.

**Cause.** A table has one set of features, so the slopes of a carried region are projected onto those of the new fit. With small logs, the two sets differ. With full logs, a
carried estimate without samples took that of the nearest new region, whose samples lay outside the carried region's borders. In seed 316, 22 such estimates explained 5.8 of 6.2 points.

**Attempt.** We kept the previous features if most regions were carried. The rise with small logs fell to at most 0.6%. But full logs still gave 2.1%, 1.2% and 6.3% (seeds 313,
315 and 316). And with a fifth absent in every round of `benchmarks.year` (`--size tiny --seeds 315 316 --rounds 6 --events unchanged new-topics`), the regret of all firms rose by
1.3% to 1.8% in each run. We did not keep it.

**Fix.** If the round has no new period and fewer samples than the carried regions, the table keeps the previous features, and an estimate is renewed only by samples within its own
borders. In 60 cases (four absent sets; small logs with seeds 311 to 314 and 321 to 326, full logs with 313, 315, 316, 321 and 322), the rise is at most 0.3% in 59, and 1.3% in one.

**Failed attempts.** Applying both rules in rounds with new rows too raised the regret of the closed loop above by 0% to 5.8% (seeds 311, 312, 315 and 316), so those rounds are built as
before. Keeping both sets of features gained nothing more. Keeping the previous region borders changed the rise by at most 0.3 points.

**Test.** `test_regret_of_absent_firms_rises_by_at_most_0_8_percent` passes for seed 314, and is expected to fail for seed 323.
