# A removed firm's evidence and nodes could return

**Found by** a review of the code (by a model). An independent tester (a model) reproduced the case after a restore.

| How it showed | Cause | Fix |
|---|---|---|
| A table that was being built during `firm remove` carried the firm's regions over | The build had already read the previous table | Publishing compares the removal mark with the one that the build read, and the build starts again |
| After a restore, the next table carried over a firm that first uploaded after the backup | The store knew no upload of it, so it set no mark, while a node returned the table | Every adopted removal of a firm or an unknown token sets the mark |
| `table republish` put the firm's evidence back in force after a table without it | No check | It is refused with `firm_removed`, for the tables from the firm's first upload to its removal |
| `node add --firm` accepted a removed firm, whose node then got tables | The check only looked for the firm's row, which stays | It is refused. A node name that is used again no longer inherits its earlier firm |

**Not changed.** Until the next round, a price change or a republish publishes estimates that include the firm. They are in force anyway, every member has them, and no table can be built without a round. Refusing would keep a wrong price or a bad table in force.

**Cost.** A removal during a build repeats the build. The first table after a removal cannot be rolled back, other than by another round.

**Review.** A second tester (a model) found three gaps in the first fix. The republish check used one mark for all firms, so a second removal allowed a barred table and barred a clean one; it now uses each firm's own entry in the change log. A removal after `recover` set no mark if the restore had lost the firm's uploads. And an adopted removal revoked a node that had moved to another firm; it now takes only the nodes that were added on the restored store. Each has a test in the same two files.

**Enrolled again.** An independent tester (a model) suspected, and a test confirmed, that enrolling the firm again lifted the republish check, which looked only at firms whose state was `removed`. A second removal moved the barred range too. The check now reads every removal from the change log, through the firm's former tokens.

**After a restore.** An independent tester (a model) republished a barred table after a restore had lost the removal and the next round. The check looked for a later table among the rounds, and a table that a node returns has none. Such a table now counts too, as `test_table_from_before_a_lost_removal_stays_barred_once_a_later_one_returns` shows. A second tester (a model) found that a returned pool change then barred valid tables, so a table counts by its origin (`test_returned_pool_change_after_a_removal_bars_no_table`).

**A returned table** was itself barred, because it counted for the last known round. If it has a new manifest and its parent was never lost, it can only be the lost round's own table, so its version now dates it. An adopted parent does not suffice (`test_lost_republish_from_after_a_removal_stays_barred`). An independent tester (a model) showed that the first version took an earlier stored round's manifest for new; it is now compared with all (`test_lost_republish_of_an_earlier_stored_round_stays_barred`).

**Open.** If another lost publication precedes the returned table, it stays barred. The histories "removal, round, pool change" and "round, removal, pool change" can leave the same change log and a table with the same version, an unknown parent and an unknown manifest. The second must be refused (`test_returned_table_of_a_round_before_the_removal_stays_barred`), so the first is too; it is the strict `xfail` case of `test_returned_table_from_after_a_removal_can_be_republished`. The round's ID in the table would decide it. That was not built: it needs a new format, and nodes of earlier releases drop unknown fields, so they would download every pool change in full.

**Failed attempt.** After any removal, each round logged its manifest digest as a setting, which dated a returned table. That passed the `xfail`, but made two cases worse in tests on a store. An entry that returned after `recover` refused the open round, and a round on a backup that was only being tested raised the alarm in production. This release could exempt the key, but coordinators of earlier releases could not, and every member's change log would grow with each round. It was not kept. The open case is a refusal and loses nothing: `recover` puts that table's estimates in force, and only a later rollback to them is barred.

**Cost of the comparison.** It runs only for a republish of a returned table, and holds the exclusive lock for 0.4 to 0.6 s after 365 rounds of 400 firms, and 5 to 6 s after 3,650, on either store. Uploads wait or retry meanwhile.

**Tests.** Those on removed firms in `tests/unit/coordinator/test_store_members.py`, and `test_removal_of_a_firm_that_the_backup_lacks_ends_the_carry_over` in `tests/unit/coordinator/test_lost_history.py`.

**Fixed in 0.4.0,** in which [a table states its origin](table-origin.md).
