# `recover` could finish before the copies had arrived

**Found by** an independent tester (a model), once in a run and once by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Nodes whose token was newer than the backup were not heard, so `recover` published without their table | The wait for nodes counted from the coordinator's start, and their tokens returned only with `recover` | It starts again when the admin's copy returns something |
| `recover` cleared the alarm although the admin's copy had not arrived | That exchange had one attempt, and its failure was a warning | Before a change it is retried like the change itself, and its failure ends the command with status 75 |

**Cost.** `recover` takes up to 2.5 s longer.

**Tests.** `test_recover_keeps_the_alarm_if_the_admins_copy_did_not_arrive` and the one after it, in `tests/unit/coordinator/test_admin_commands.py`.
