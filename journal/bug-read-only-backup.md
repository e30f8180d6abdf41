# A backup on a read-only mount could not be restored

**Found by** an independent tester (a model), on real processes.

**How it showed.** `coordinator restore` retried for a minute and exited 75, naming the backup's lock file.

**Cause.** A backup is read as a store, which takes a write lock and may try a migration.

**Fix.** A backup that is not writable is first copied to a private temporary directory.

**Cost.** Temporary space of the backup's size.

**Test.** `test_read_only_backup_is_restored_without_a_write_to_it`, in `tests/unit/coordinator/test_recovery.py`.
