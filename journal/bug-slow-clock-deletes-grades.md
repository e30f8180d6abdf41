# Grades that a gateway with a slow clock confirmed were deleted

**Found by** an independent tester.

**How it showed.** With `feedback_retention_days = 30`, a gateway whose clock was 40 days behind confirmed 5 grades. A healthy gateway deleted them with its next grade.

**Cause.** A row's `write_time` came from its writer's clock, and any node expires the rows.

**Fix.** A grade is dated by the later of the store's clock and the writer's. The store's alone would lose grades after a backward step of that one. Expiry already needs both the node's and the coordinator's clock. The workers' reports for rate limits now use the store's clock too.

**Cost.** One statement for each group of grades. A grade from a node with a fast clock is kept longer by that amount.

**Test.** `test_grades_of_a_node_with_a_slow_clock_do_not_expire`.
