# A backup that was copied over the state directory could not catch up

**Found by** an independent tester.

**How it showed.** Backup, upload, erasure, then `cp -a backup/. state/`. Every upload failed with "old or diverged copy", and only `reset-ledger` remained. A review of the fix found a leak in the same history: the
backup brought back cached vectors of the erased texts, which `erasures.json` had marked as deleted.

**Cause.** The later `erasures.json` survives the copy, and the first command with the lock applied it, ahead of the upload that had preceded it.

**Fix.** The erasure's record beside the log names the release before it. The lock applies a recorded erasure only directly after that release. Otherwise it waits: readers of the log omit the rows, and the catch-up reads
the log with the ledger's own erasures. Whatever releases sums (`upload`, `summarize_log`, `reset-ledger`) first applies all that still waits, because the coordinator may accept a ledger that lacks an upload which was never sent.
An entry that a ledger applies late is applied to the caches again.

Rejected: keeping a copy of the ledger from before the erasure, which would keep what was erased; and catching up before the lock's clean-up, which `holds list` or `check` would have preceded.

**Cost.** Each lock lists `.fedrouter-uploads/`, and an upload reads the erasure log three times in place of once.

**Test.** `test_backup_that_is_copied_over_the_state_directory_catches_up`, `test_backup_of_texts_that_is_copied_over_the_state_directory_keeps_no_erased_vector`,
`test_erasure_after_an_upload_that_was_never_sent_reaches_the_next_upload_of_the_backup`.
