# A backup of the ledger could not repeat its lost uploads

**Found by** an independent tester.

**How it showed.** With a log that had only grown, the catch-up failed after rows had passed `--max-age-days`, after a table was published within the lost round, after a feedback key had arrived, or after a change of a floor or a price.

**Cause.** The replay used today's time, settings, prices, keys and discarded periods, and the table from the round's opening.

**Fix.** The record beside the log, now version 2, holds the pass's time, table, pool, tasks, limits, discarded periods and key IDs. For a read-only log, the coordinator also lists the round's later tables, and the client tries each. Later fixes cover [erasures and answers](bug-backup-lacks-erasure-or-answer.md), and [the time of a pass over a read-only log](bug-read-only-log-has-no-pass-time.md).

**Cost.** A read-only log may take one pass for each table of the round.

**Test.** `test_backup_repeats_an_upload_that_used_a_table_from_within_its_round`, `test_backup_repeats_an_upload_whose_rows_have_since_passed_the_maximum_age`, `test_backup_repeats_an_upload_after_a_later_change`, `test_copied_feedback_waits_for_the_key_of_its_node`.
