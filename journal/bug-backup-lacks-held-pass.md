# A backup that lacked a pass which had held every row could not catch up

**Found by** an independent tester.

**How it showed.** The log was replaced, so an upload held all rows and sent nothing. The firm answered, and uploaded. A backup from before that was refused.

**Cause.** Such a pass is committed for its holds, but has no sequence number, so nothing recorded it. The answer named a hold that the backup lacked.

**Fix.** The pass leaves its inputs beside the log, under a keyed digest of the release and the number of holds before it. The catch-up repeats it at that position. No receipt proves it, so the record has a keyed digest of
the held queries: otherwise a lost `--new` could release other rows of the same number. Rejected: a further kind of release, which changes the ledger's format, and which the coordinator would have to learn of.

**Cost.** One small file for each such pass.

**Test.** `test_backup_repeats_a_pass_that_held_every_row`, `test_lost_answer_does_not_release_other_rows_of_the_same_number`.
