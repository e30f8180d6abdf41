# A forward clock step deleted feedback

**Found by** an independent tester (a model).

**How it showed.** With `--feedback-retention-days 30`, one grade during a step of 32 days deleted 20 of 21 rows.

**Cause.** The retention trusted one reading of the wall clock.

**Fix.** A process compares the wall clock with the time since the boot. A forward step of over an hour expires nothing until it has
lasted a day. Ignoring steps for good would end the retention on a node that started with its clock behind. A second tester
showed that a replaced worker still trusted the step, and that usage rows expired too. Both now use one clock, which workers inherit
(`test_record_from_a_clock_step_expires_no_request`).

**At a start.** A node that starts with its clock 32 days ahead sees the same files and clocks as one that was off for 32 days, so it
needs a second clock. The follower now stores the `Date` of each poll's reply, and adds its own running time during an outage. Nothing
expires beyond that time. A gateway that restarted 33 days ahead lost all 5 grades with release 0.3.1. It now keeps them, and deletes them
once the coordinator's clock agrees. Waiting a day after each start was rejected, because an application that restarts daily would keep
queries forever.

**Cost.** Downtime counts only after the next reply of a coordinator. If both clocks are ahead, or a proxy removes `Date`, the node has
no second clock and trusts its own.

**Test.** `test_clock_step_expires_feedback_only_once_it_has_lasted_a_day`, `test_node_that_starts_with_its_clock_ahead_keeps_its_feedback`,
`test_feedback_expires_after_a_downtime_that_the_coordinator_confirms` and `test_feedback_expires_during_an_outage_of_the_coordinator`.
