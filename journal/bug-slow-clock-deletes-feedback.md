# The correction of a slow clock deleted feedback

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node with `--feedback-retention-days 7` ran 10 days behind, and acknowledged 50 grades. After its clock was corrected and it had restarted, the next grade deleted them all.

**Cause.** A file expires by its name and its modification time, which both came from the slow clock. The [earlier fix](bug-clock-step-deletes-feedback.md) covers only a clock that is ahead.

**Fix.** If the coordinator's last stated time is over an hour later than a written file's modification time, the node sets that to the coordinator's, before it acknowledges the row.

**Cost.** One small read for each group of rows. A node cannot tell its slow clock from a coordinator's fast one, so rows that it writes while the coordinator is ahead stay longer by that difference.
Usage records still carry the node's time, which also decides their month.

**Test.** `test_feedback_from_a_clock_that_was_behind_is_kept_for_the_whole_retention`. `test_clock_step_expires_feedback_only_once_it_has_lasted_a_day` had set the coordinator 42 days ahead from
the start, which is this bug's trigger. Its coordinator now takes each step with the node, and its expected counts are unchanged.
An independent reviewer (a model) called that narrower, so the longer retention has the strict `xfail` test `test_feedback_expires_on_time_while_the_coordinators_clock_is_ahead`.
