# A rounded rescaling of part of a cell isolated a row

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** Five of a cell's six costs were multiplied by 0.2 and written with 4 decimals. In 6 of 30 centroids, the
two uploads gave the sixth cost to an observer who knows the factor. Scores with 2 decimals did the same.

**Cause.** A value counted as rescaled only within 0.1% of the line, and rounding moves it further. The mark that keeps
such corrections from cells that span a price change had also been removed during the work on this release.

**Fix.** The mark is back. A cell is also left out if at least 5 edited values, but not all values, are near one line: within 2% of
its largest edited value, or within one unit of the last decimal digit that its edited values have. An unedited value other than 0 is
never near the line, however small it is.

The measurement showed the opposite fault too, which 0.3.0 has: if all costs were converted and rounded, two equal ratios passed for a
partial rule, and most cells were left out. A line that all values follow within both tolerances is now a common rule.

| Share of 2,000 simulated cells of 6 that is left out | 0.3.0 | First attempt: 2% only | Now |
|---|---|---|---|
| Five costs from 0.001 to 0.01, times 0.2, 4 decimals | 61.5% | 72.6% | 100% |
| Five log-normal costs, times 0.2, 4 decimals | 72.2% | 98.8% | 100% |
| Five scores on another scale, 2 decimals | 83.4% | 98.8% | 100% |
| The same with 1 decimal | 96.6% | 96.6% | 99.9% |
| All log-normal costs, times 0.92, 4 decimals (harmless) | 96.7% | 96.7% | 9.0% |
| Independent new scores, 2 decimals (harmless) | 2.7% | 2.7% | 2.7% |

The rule is statistical. In the cells with 1 decimal that passed in a second sample, the sixth score was at most 3 units from the
line, and the rounding of the other five can move the sum by 2.5.

Giving an unedited value the last digit's tolerance failed: 7% of the cells passed at a factor of 0.92.

**Test.** The tests named `test_rescaling_and_rounding_*`, and `test_cell_that_spans_a_price_change_takes_no_independent_costs`, in
`tests/unit/client/test_reweighted_sums.py`.
