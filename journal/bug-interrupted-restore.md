# An interrupted `restore`, `backup` or first `cluster up` could not be repeated

**Found by** an independent tester (a model), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After SIGTERM, `restore` and `backup` refused their own directory as not empty. `init` accepted it, and made an empty federation with the real signing key | Only an exception cleaned up, and nothing marked a partial copy | The file `incomplete-copy` exists until the settings are saved. A repeat replaces such a copy, and `init` refuses it |
| A `restore` into PostgreSQL that exited 75 in its last commit refused the database at every repeat | That commit had taken effect | A repeat accepts a database whose federation row equals the backup's. The row holds the backup's time, and a coordinator's start changes it |
| After Ctrl-C, every `cluster up` failed with "settings.json does not exist" | It took `admin.json`, which `init` writes first, for a finished `init` | It also requires `settings.json` |

**Cost.** None.

**Tests.** `test_killed_restore_can_be_repeated_and_is_not_initialized` and `test_restore_that_fails_after_its_last_commit_can_be_repeated` in `tests/unit/coordinator/test_recovery.py`, and `test_interrupted_initialization_can_be_repeated` in `tests/integration/test_cluster_launcher.py`.
