# A coordinator that ran through a restore ignored a lost table

**Found by** an independent tester (a model), on real processes.

**How it showed.** PostgreSQL was put back from a snapshot under a running coordinator. A node that held the lost table returned after `admin recover`, was not asked for it, and installed the older estimates.

**Cause.** The coordinator caches that the store has a node's table, by the state of the alarm. The alarm is unset both before the restore and after the recovery.

**Fix.** The cache's key includes the latest recovery. It has no cost.

**Test.** `test_coordinator_that_ran_through_a_restore_takes_the_lost_table_from_a_late_node` in `tests/faults/test_restores.py`.
