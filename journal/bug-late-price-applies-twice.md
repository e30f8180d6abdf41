# A price that was entered with `--since` applied twice

**Found by** an independent tester.

**How it showed.** Logs reached back 90 days, a price tripled, and one round passed before it was entered. The next table had up to three times the true cost. A raised `--min-cell-size` had the same effect later.

**Cause.** All cells of a pass shared one time span. A few waiting rows stretched it over months, so the new rows were not scaled. A merge of cells kept the first one's span and factor.

**Fix.** Each evaluation records its own span and factor, and a cell's scale is computed from its members. See [row-periods.md](row-periods.md).

**Cost.** 24 more bytes per evaluation, and 8 for its periods. A backdated price loads the whole ledger once.

**Test.** `test_each_price_change_applies_once`, `test_late_price_follows_uneven_traffic_within_one_upload`, and `test_round_after_a_late_price_has_the_true_cost_of_a_cumulative_log`, which was an `xfail`.
