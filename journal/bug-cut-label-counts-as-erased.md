# A label that was cut to an erased one barred another matter's query

**Found by** an independent tester (a model), from reading the code, and then reproduced.

**How it showed.** Matter 20 was erased, and a live CSV log ended in `...,20`, the start of `2041`. That row's query was withheld for good, and recorded as one of matter 20.

**Cause.** A [last row without a line break](bug-cut-csv-row.md) went to the ledger if its label was an erased one, because a finished file can end so, and the row may have been uploaded before it had the label.

**Fix.** The row is skipped as `incomplete_line`, and its text still counts as erased for that pass. If it matches a query that has lost a row, that query is
withheld, as for an exclusion. A new row therefore leaves no trace until its line is complete. Refusing the log was rejected, because some exporters never write the last line break.

**Cost.** If a file is read while it is being written again from its start, and is cut in this way within a row that was already uploaded, that query is still withheld. A finished file with a relabeled last row has the same bytes.

**Tests.** `test_label_that_is_cut_to_an_erased_one_is_not_erased` and `test_erased_label_of_a_last_row_without_a_line_break_reaches_the_ledger` in `tests/unit/logs/test_withheld_text.py`.
