# A rounded rescaling of part of a cell isolated a row (partly open)

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** Five of a cell's six costs were multiplied by 0.2 and written with 4 decimals. In 6 of 30 centroids, the
two uploads gave the sixth cost to an observer who knows the factor. Scores with 2 decimals did the same.

**Cause.** A value counted as rescaled only within 0.1% of the line, and rounding moves it further. The mark that keeps
such corrections from cells that span a price change had also been removed during the work on this release.

**Fix.** The mark is back. A cell is also left out if at least 5 edited values, but not all values, are near one line:
within 2% of its largest edited value.

**Cost.** Of 2,000 simulated cells with independent new scores, 3.8% are left out at size 6 (before: 3.7%) and 12.2% at
size 9 (11.4%).

**Still open.** Values with one or two significant digits can be further from the line. Of 2,000 cells with costs from
0.001 to 0.01, multiplied by 0.2 and rounded to 4 decimals, 27% pass (before: 38%). With costs from 0.002 to 0.05, none
does (before: 20%). A cell also passes if its unedited value is so small that it is near the line too, which a wider
tolerance would make more common. The client does not know a log's precision.

**Test.** `test_rescaling_and_rounding_all_values_of_a_cell_but_one_retires_it`, of which one case is expected to fail,
and `test_cell_that_spans_a_price_change_takes_no_independent_costs`, in `tests/unit/client/test_reweighted_sums.py`.
