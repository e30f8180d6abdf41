# An admin change during a failover was missing from the admin's copy

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** The coordinator died just after it confirmed `firm add`. The command warned and exited 0, and the account's copy of the change log lacked the enrolment. No other copy can return one after a restore.

**Cause and fix.** The exchange after a change was tried once. It now retries like every other request. If it still fails, the command exits 75, says that the change took effect, and keeps its credential files.

**Not changed.** If the account's own state directory cannot be written, the command still only warns. Refusing there would prevent a revocation.

**Cost.** A command can wait for its retry time once more.

**Test.** `test_change_succeeds_only_once_the_copy_of_the_change_log_has_it`.
