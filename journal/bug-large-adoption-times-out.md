# `recover` never finished after 800 lost enrolments

**Found by** an independent tester (a model), on real processes.

**How it showed.** With PostgreSQL 6 ms away, every attempt exited 75 and adopted nothing. After a snapshot restore that had lost 400 revocations, the timeout also discarded the alarm, so the revoked tokens worked again.

**Cause.** Each lost change takes about 5 round trips, in one transaction with a fixed deadline of 20 s. The recovery's report took two more for each.

**Fix.** The deadline grows by 0.25 s for each offered change, and the report reads all token holders at once. The same case now recovers in 34 s. Before an adoption of over 50 changes, the alarm is committed by itself, and it stops members' table downloads too. Several shorter transactions were rejected: between two of them, a token that a later change revokes would be valid.

**Cost.** The exclusive lock is held for that time, while the restore stops the rounds anyway. If the adoption outlasts the command's retries, the command exits 75 and must be repeated.

**Tests.** `test_timeout_of_an_adoption_grows_with_the_lost_changes` and `test_alarm_of_a_long_adoption_is_committed_before_it`.
