# Discarded rows returned in later cells

**Found by** an independent tester.

**How it showed.** After `table rollback --discard-periods`, the next table gave a model the quality 0.58 instead of 0.90. After `round reject --discard-periods`, the next round was held again.

**Cause.** Faulty rows that were still waiting joined later cells, and a cell had only the period of its middle row.

**Fix.** A discarded row joins no cell, and a cell with one is omitted. Both are counted as `period_discarded`. See [row-periods.md](row-periods.md).

**Cost.** Good rows that already shared a cell with a discarded one leave with it, until the periods are restored.

**Test.** `test_no_discarded_row_is_in_an_upload_until_its_period_is_restored`.
