# A backup cannot repeat a held pass on a file that was rewritten at a larger size (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** An upload held all 500 rows of an export. The next export gave one of them a further field, and the firm answered `--new` and uploaded. A backup from before the hold was refused, and needed `reset-ledger`.

**Cause.** The backup [repeats the held pass](bug-backup-lacks-held-pass.md) on as many bytes as each file had then. These lack the last rows of the longer file, so the held queries differ. A Parquet file is read whole, and catches up.

**Why it is open.** [An answer's digest that ignores scores and order](bug-changed-held-rows-break-backup.md) helps only if the file is no larger. Not built: repeating the pass on the file sizes of the next recorded upload.
The whole log would not do, because it may have grown since.

**Test.** `test_backup_catches_up_after_a_file_of_held_rows_was_rewritten_at_a_larger_size` is a strict `xfail`.
