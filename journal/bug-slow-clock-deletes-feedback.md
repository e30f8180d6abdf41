# The correction of a slow clock deleted feedback

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node with `--feedback-retention-days 7` ran 10 days behind, and acknowledged 50 grades. After its clock was corrected and it had restarted, the next grade deleted them all.

**Cause.** A file expires by its name and its modification time, which both came from the slow clock. The [earlier fix](bug-clock-step-deletes-feedback.md) covers only a clock that is ahead.

**First fix.** If the coordinator's time was over an hour later than a written file's modification time, the node set that to the coordinator's. It
thereby lost its own clock's reading, so rows that it wrote while the *coordinator* was 42 days ahead stayed 42 days too long.

**Fix.** Keep both readings, and compare each clock only with itself. The modification time stays the node's. While the coordinator is over an hour
ahead, a small file beside it holds the difference. A file expires once both clocks have advanced by the retention. If the coordinator's clock is set back to
the node's, it was the wrong one, and the differences are dropped.

**Rejected.** One age counter that runs with the uptime would need no wall clock, but downtime must count too, and only these two clocks can state it.
The inode's change time could hold the second reading, but an erasure and a restore reset it.

**Cost.** Two small reads for each group of rows. If the coordinator is corrected while the node is down, and the node returns after the wrong time has
really come, it cannot tell that from a correction of its own clock, and keeps the file longer by the difference. Usage records carry only the node's time.

**Tests.** `test_feedback_from_a_clock_that_was_behind_is_kept_for_the_whole_retention`, `test_feedback_expires_on_time_while_the_coordinators_clock_is_ahead`
and `test_coordinators_clock_prolongs_no_retention`.
