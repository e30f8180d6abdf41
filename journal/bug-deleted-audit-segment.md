# A running node kept writing to a deleted audit segment

**Found by** a review of the code (by a model).

**How it showed.** The files in a running server's `audit/` were deleted, as after archiving them. None of the next 100 decisions had a record.

**Cause.** The writer kept its open segment until that was full or the table changed.

**Fix.** Before a write, and at most ten times a second, the writer checks whether its segment is deleted. It then starts another, and repeats its
label lists, which an erasure needs. All 100 decisions now replay.

**Cost.** Each process keeps its label lists in memory. Decisions within 0.1 s of the deletion can still go to the deleted file.

**Test.** `test_decisions_are_recorded_after_the_log_of_a_running_node_was_deleted`.
