# An upgrade that finished by itself logged nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** Under release 0.2.1, a sole coordinator on SQLite was backed up. The operator then revoked a firm, raised a privacy floor, enrolled a firm and upgraded. After a restore, the revoked token worked, the floor was 20 and the new firm got 401, although a node and the admin's copy were present. With two coordinator URLs, all three changes returned.

**Cause.** A sole coordinator only cleared `is_upgrade_pending` at its start, and skipped [what `finish-upgrade` logs](bug-enrolments-during-upgrade.md). That command then did nothing.

**Fix.** The start logs the members, the revocations and the settings. Nobody has confirmed the store at that point, so two precautions apply:

- The entries are dated by the store's last admin request. With the present time, the values of an old disk would outrank the changes that it has lost.
- A restored backup logs nothing. Its entries would reach the admin's copy during a test of that backup, and raise the alarm in production.

**Not repaired.** A store that has already finished this way has no record of it. Its backups from after the upgrade hold these changes, so only those from release 0.2 are affected.

**Test.** `test_changes_of_release_0_2_return_after_a_sole_coordinator_has_finished_the_upgrade` in `tests/unit/coordinator/test_stored_formats.py`.

**Found in the fix,** by a second tester (a model). A logged removal has the date of its entry, so `table republish` refused the clean tables between a removal under release 0.2 and the upgrade, as it already did after `finish-upgrade`. A table of a stored round after `removal_round_id`, which release 0.2 sets too, is now always allowed (`test_removal_from_before_the_upgrade_bars_only_the_tables_that_precede_it`). That mark is shared by all firms. Once a firm that joined later is removed too, those tables are refused again, which exposes nothing.

The same tester went back to a backup of release 0.2, added a retired model again, and upgraded a second time. The first version of the fix had logged that retirement, a node returned it, and no entry outranked it, because default values were not logged. The start now logs every setting that release 0.2 can change, and nothing about the pool, which returns with a node's table as before (`test_second_upgrade_keeps_what_release_0_2_has_reset_since_the_first`). Logged pool values had also kept such a table from returning a price or a model to an old disk, as that tester showed too (`test_table_returns_the_pool_to_an_old_disk_whose_upgrade_has_finished_by_itself`). A setting that was changed after the first upgrade, and not again under release 0.2, therefore does not return with the second.

That tester also showed that such an entry, returned after `recover`, refused the open round although no setting had changed. Only an entry that changes a value now does (`test_setting_that_returns_late_refuses_the_round_only_if_it_differs`).

**Open.** With several coordinators or PostgreSQL, a second upgrade still takes back what the first `finish-upgrade` logged, and so can undo a later change under release 0.2. Logging every value at that command [was tried](bug-enrolments-during-upgrade.md) and outranked lost changes. It would also come too late, because members return their entries while the upgrade is pending. Release 0.2 logs nothing, so the store is the same whether it has reversed such an entry or a restore has lost it. This is the strict `xfail` case of `test_second_upgrade_keeps_what_release_0_2_has_reset_since_the_first`.

A further tester (a model) showed that this also reset privacy floors from 50 and 10 to 20 and 5, although nobody had set them under release 0.2. The store cannot tell that from a deliberate reset, so a floor at its minimum is not logged, and the
higher one returns, as in 0.3.3 (`test_floor_from_after_the_first_upgrade_returns_after_the_second`). The earlier test now resets another setting to its default, and lowers the floor to 30.

**Still open.** The last tester (a model) showed the same loss if the backup's floors are 25 and 6, which 0.3.3 does not have, and noted that a deliberate reset to the minimum is undone. Both are strict `xfail` cases of that test.
Logging no floor would bring back the original loss, which needs only one upgrade, so the fix stays. Adopting the higher of two floors was not tried.

## `finish-upgrade` during a round restated an old price

**Found by** a review of the code (by a model) for that fix, and confirmed on a store.

**How it showed.** Release 0.2 had halved a price before a round opened, and `finish-upgrade` ran during the round. The table's cost for that model was 0.010 instead of 0.006. Without a table from before the price change, the model lost all its evidence.

**Cause.** The price's first entry in the change log fell within the round, so it passed for a backdated price that the uploads had not known.

**Fix.** Such an entry has the field `is_missed`, and restates nothing. Earlier releases ignore that field, so their builds still restate.

**A `set-price` during a round** had the same effect if it wrote the model's first entry, as an independent tester (a model) showed on real processes. The history before such an entry now keeps the changes that precede its command's time. On a store that release 0.2 never changed, there are none.

**Test.** `test_first_price_entry_during_a_round_does_not_restate_a_price_of_release_0_2` in `tests/unit/coordinator/test_lost_history.py`.

**Since 0.4.0** a migration writes [a baseline](change-log-commands.md#the-baseline) that ranks below every command, which fixes both. A floor that release 0.2 lowered between two upgrades is [a limit](inherent-store-limits.md).
