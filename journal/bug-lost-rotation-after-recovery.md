# A restored coordinator published with a key that it knew was superseded

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator restored a backup from before a key rotation, and ran `recover` while the only node was down. The node then returned the rotation. A later retirement published a table under the old key, which the node refused, so it kept choosing the model, also once the later key was in place.

**Cause.** Only `recover` compared the coordinator's key with the returned one.

**Fix.** A returned change or table that shows a later key raises the restore alarm, even after a recovery. Nothing is published until the operator has put that key in place and run `recover` again. Answering 503 instead would not republish the tables that the old key has signed.

**Cost.** A second `recover`.

**Test.** `test_rotation_that_returns_after_the_recovery_raises_the_alarm_again` in `tests/unit/coordinator/test_lost_history.py`.
