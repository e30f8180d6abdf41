# A forward clock step deleted feedback (open at a start)

**Found by** an independent tester (a model).

**How it showed.** With `--feedback-retention-days 30`, one grade during a step of 32 days deleted 20 of 21 rows.

**Cause.** The retention trusted one reading of the wall clock.

**Fix.** A process compares the wall clock with the time since the boot. A forward step of over an hour expires nothing until it has
lasted a day. Ignoring steps for good would end the retention on a node that started with its clock behind. A second tester
showed that a replaced worker still trusted the step, and that usage rows expired too. Both now use one clock, which workers inherit
(`test_record_from_a_clock_step_expires_no_request`).

**Still open.** A node that starts with its clock 32 days ahead sees the same files and clocks as one that was off for 32 days. The
first must keep the rows, and the second must delete them. Waiting a day after each start would keep queries forever in an application
that restarts daily. Asking a coordinator for the time was not tried.

**Test.** `test_clock_step_expires_feedback_only_once_it_has_lasted_a_day`.
`test_node_that_starts_with_its_clock_ahead_keeps_its_feedback` is expected to fail for a new program.
