# A rollback discarded every row ever logged

**Found by** an independent tester.

**How it showed.** After a recovery under 0.3.4 and the upgrade, `table rollback --discard-periods` to the recovered table left no firm anything to upload.

**Cause.** An adopted table of that release names no build, which is recorded as version 0, and the range started there.

**Fix.** The range then starts at the first stored table with those estimates.

**Cost.** None.

**Test.** `test_discarded_period_of_a_table_that_names_no_build_starts_at_that_table`.
