# A clock step misdated the grades in a shared store

**Found by** a review, after a tester had found the same for audit records.

**How it showed.** With `feedback_retention_days`, a grade from a moment in which the node's or the store's clock was 400 days ahead stayed for 400 days too long. If both ran on one machine whose clock was behind, the grade was deleted
soon after the correction. So were the rows that a lone node had written with a slow clock, once it joined a store.

**Cause.** The later of those two clocks dated a row, for good. The expiry itself was safe: it takes the earlier of the node's and the coordinator's clock.

**Fix.** The latest of all three clocks dates a row, and the row records whether they disagreed. Once such a row is in the future of all three, it is dated to the present. An import adds the offset that the lone node had recorded for the file.

Taking the median needs no correction, but one machine can hold two of the clocks. Correcting every future row would delete all grades after a machine with all three has been behind.

**Cost.** One read of the node's state file for each group of grades, and a column.

**Test.** `test_step_of_one_machines_clock_misdates_no_grade`.
