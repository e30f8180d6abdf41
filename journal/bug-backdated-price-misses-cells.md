# A backdated price left a model's cost wrong for good

**Found by** a developer (a model), on real processes, in a control run for [undated rows](bug-round-undoes-price.md).

**How it showed.** A price tripled in the last third of a period, the firms uploaded, and the operator then entered it with `--since`. The next table had 1.40 times
the true cost, and the one two rounds later 1.37. The rows had timestamps.

**Cause.** The client restated a frozen cell, or left it out, only if most of its rows had a new price factor. Any other cell kept its rows at the new price as if they
had paid the old one. Those cells were the latest period, so the builder took them for a further change. A model that has become expensive gets few later rows to correct that.

**Fix.** Such a cell is left out if the new factors change its mean log cost by over 0.05. The case now has 0.99 of the true cost. Scaling the cell would give the operator
the ratios of one or two rows.

**Cost.** The scores of those cells leave the uploads too. An operator who backdates prices can now find the time of a cell's last row, beside that of its median row.

**Test.** `test_backdated_price_leaves_no_cell_with_rows_at_the_new_price` in `tests/unit/client/test_undated_rows.py`.
