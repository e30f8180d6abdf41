# A change in other firms' topics voided a firm's own grades for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** 800 rows showed that a model was worse by 0.2 for one firm. The model then got worse in topics that only others have. The firm's blend went from giving it no traffic to
90%, and 500 new evaluations changed nothing.

**Cause.** After a reported change, the blend dropped every row of the model without a later `table_version`. Rows of a log or a calibration have none, however new they are. And a table
does not say where a model changed.

**Fix.** A row without a version is dated by its timestamp. Earlier rows are dropped only if a change of the reported sign can explain how they differ from the later ones, or from the
table: after a loss, rows that look worse can only understate the firm's preference. Recording the changed regions in the table would be exact, but regions differ between tables and a
sequential table does not estimate a change again, so that was not built.

**Cost.** A firm that rates a model above the table still loses those rows after a loss elsewhere, until it has new ones.

**Test.** `test_earlier_rows_that_a_change_cannot_explain_keep_their_preference` and `test_unrouted_rows_count_after_a_change_by_their_timestamps`.
