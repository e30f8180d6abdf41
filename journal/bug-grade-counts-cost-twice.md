# A grade at another worker counted its answer's cost twice

**Found by** CI, in 1 of 6 runs of the TLS closed loop (`check_budget_is_kept`). An independent tester found the second symptom.

**How it showed.** A budget refused requests although a whole call's cost was left. Also, the firm's page showed a mean of 0.00 after one grader had given ten answers 1.0 and another 0.0.

**Cause.** A grade was a copy of the answer's usage record with a `quality`. A worker that found the answer in a sibling's local log could commit the copy first. The store then added the cost to the grading worker's spend, while the answering worker's lease still claimed it for the rest of the month. The record had room for one grade, so the latest replaced all others.

**Fix.** A grade is a record of its own, with the outcome `grade`, no cost, and an ID made of the answer's ID and a digest of the grader. The first insert of an ID counts, as for every record, so the code that replaced grades is gone, and batches with grades take the single round trip too. A table of grades was the other option, but it needed its own erasure, expiry and import.

A graded copy in a log of 0.4.0 is read as a grade without a grader. A grade that 0.4.0 committed in the 1.5 s before a kill can therefore count twice in the page's mean.

**Cost.** One more row for each grade, for 31 days.

**Test.** `test_grade_at_another_writer_leaves_the_cost_with_the_lease_that_paid` and `test_totals_keep_callers_providers_and_each_graders_grade`.
