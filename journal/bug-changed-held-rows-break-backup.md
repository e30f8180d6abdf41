# A backup could not catch up if held rows had changed their order or a score

**Found by** an independent tester (a model), on real processes. It was a regression of [binding an answer to its hold](bug-lost-answer-releases-other-rows.md), and in no release.

**How it showed.** An upload held all 500 rows of an export. The next export had them in another order, or with one other score. The firm answered `--new` and uploaded. A backup from before the hold
was then refused, and needed `reset-ledger`. It caught up if the file was unchanged.

**Cause.** The answer's digest covered the scores and costs in the ledger's order. The lost ledger had those of the first export, and the backup repeated the held pass on the second.

**Fix.** The digest covers what identifies the held evaluations: a sum of their queries' hashes for each model. Sorting the values would not have covered a changed score.

**Cost.** Two holds of the same queries and models share an answer. The lost ledger would likewise have taken the second for edits of the first.

**Test.** `test_backup_repeats_an_answer_for_rows_that_changed_while_they_were_held`.
