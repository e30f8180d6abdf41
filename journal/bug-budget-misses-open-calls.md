# The budget could miss a call in progress

**Found by** CI, once: a burst got five answers where the budget admits four.

**Cause.** Three races can do that, and each repeats when forced. Which one occurred is unknown.

| Race | Fix |
|---|---|
| A read of the spend took a call for spooled while it was still being written | The read takes the writer's lock first |
| A spool file was rotated between the listing and the opening, which hid its open calls | The reader lists the directory again |
| The allowance for a locked database was computed without the open calls | It includes them |

**Cost.** With a budget, each process reads the spend once more each second.

**Test.** `test_admission_counts_a_call_that_is_being_spooled`, `test_open_call_counts_when_its_spool_rotates_during_the_read` and
`test_open_call_counts_while_the_database_is_locked`.
