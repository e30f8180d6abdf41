# A half-written last CSV row escaped its exclusion

**Found by** an independent tester (a model), with the real client and a mock embeddings endpoint.

**How it showed.** A live log ended in `...,Acme C`. The row was used, and its text went to the hosted embedder. A cut at another byte stopped the read as malformed.

**Cause.** Only the JSON reader knew an incomplete last line. In CSV, a last row without a line break is legal.

**Fix.** Such a row is skipped as `incomplete_line` if it ends inside quotes or lacks a required cell, and always if the firm has exclusions or erasures.
Skipping it in every case was rejected, because hand-made files often end so. The file's age was rejected as a sign, because a buffered writer can idle for hours.

The first version also skipped a last row whose label had been erased, so the ledger never retired its sums. An independent tester (a model) found that
(`test_erased_label_of_a_last_row_without_a_line_break_reaches_the_ledger`).

**Cost.** A firm with exclusions loses the last row of a finished file that has no final line break; `client check` names it. Without exclusions, a number that is cut
in the last column cannot be told from a whole one, and is read as it stands until the line is complete.

**Test.** `test_row_that_is_cut_at_any_byte_is_not_used` in `tests/unit/logs/test_withheld_text.py`.
