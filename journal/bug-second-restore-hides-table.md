# After a second restore, old estimates outranked a later round's

**Found by** an independent tester (a model), on real processes.

**How it showed.** One backup was restored twice while the only holder of a later round's table was down. Another node returned the first recovery's table, which has the backup's estimates. When the later round's table came back, it was adopted but not put in force.

**Cause.** A table does not state why it was published, so every adopted one counted as new estimates, and the highest version won.

**Fix.** An adopted table that has the manifest of its parent ranks as that parent does. The cost is reading those ancestors during an adoption or a recovery.

**A lost parent.** After two publications on the first restored store, the table looks like one from `table republish`, which must outrank the round that the operator has rejected. A recovery therefore logs the version of its source as `setting recovery`, and a later republish logs that it no longer applies. A node returns its change log before its table, so the store can follow that entry where the parent is missing. Only an entry that was itself lost counts, so a single restore ranks tables as before. Earlier releases ignore the entry's field, and their recoveries write none. It costs one entry for each recovery, and for each republish after one.

**Review.** An independent tester (a model) restored a backup as a test, and the admin's copy carried the new entry to production, which raised the alarm. That copy no longer holds it (`test_recovery_of_a_tested_backup_raises_no_alarm_in_production`).

**A lost source.** An independent tester (a model) published a round after the backup, and then restored and recovered twice. The first recovery's source was thus lost too. Following the entry raised 404, so no node could return its table, and none got another until the next round: a retired model was still chosen. The search now ends at a missing table, and the returned one ranks by its own version (`test_table_of_a_lost_recovery_returns_without_its_source`).

**Tests.** `test_table_of_an_earlier_recovery_does_not_outrank_a_later_round` and the two after it, in `tests/unit/coordinator/test_lost_history.py`.
