# One extreme cost made up its whole sum

**Found by** a review of the docs (by a model).

**Symptom.** With one cost of 100 among costs below 0.01, the transmitted sum was that cost to within 1%. One very long prompt did the
same to a token sum.

**Cause.** The floor counts a cell's members, whatever their size.

**Fix.** No member may have more than 95% of a new cell's cost. Such a cell first merges with an adjacent one of its model and cluster.
If the member dominates that too, it waits, and may later share a cell with other expensive rows. A cell without a neighbor waits whole.
A correction may not create such a cell, and a cell that one prompt dominates has no token sum. Cells that were sent before stay.

**Cost.** The mean cost of a model with a heavy tail is understated. These are 20 seeded logs of 3,000 rows, uploaded in three rounds:

| Standard deviation of the log cost | Evaluations before | After | Error of the mean cost before | After |
|---|---|---|---|---|
| 1.2 | 50,897 | 50,897 | +0.1% | +0.1% |
| 1.5 | 50,897 | 50,861 | +0.3% | -0.6% |
| 2.0 | 50,897 | 50,610 | +0.7% | -8.6% |

In a simulation of single cells at 1.5, dominant members held 5.8% of all cost in cells of 5, and 1.8% in cells of 8, which is why
cells merge first. A limit of 90% more than doubled both figures.

**Test.** `tests/unit/client/test_dominance.py`.
