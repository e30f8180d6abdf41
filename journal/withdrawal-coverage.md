# Keeping the cells when rows are withdrawn

## Problem

Four firms each excluded 3.2% of their rows, scattered over all topics. The next round's coverage fell from 99.9% to 60.1%, one step from a refusal, although every firm uploaded.

A withdrawal retires every group and cell with such a row, and their other members are never released again. A group of 20 to 39 survives with a probability of 0.3 to 0.54, and a cell of 5 to 9 with 0.76 to 0.86. A cluster has about two groups, so over a quarter of the clusters lost their centroid, and their intact cells had nowhere to go. The next pass merged those empty clusters as a side effect, which is why coverage came back a round later.

## Options

| Option | Result |
|---|---|
| Group the survivors again | Refused: the old sum minus the new one is the withdrawn rows |
| Send the cells as pooled sums of the nearest centroid | Not built. They would leave the totals, and the cluster would be merged a round later anyway |
| Merge such a cluster in the same pass, into the nearest one that has a group | Chosen. It changes no sum, and clusters may always merge |

`python -m benchmarks.client.withdrawal --seed 1`: 12 firms each withdraw 3% of their queries at random. Shares of the first upload's evaluations in the next one, for the default family:

| Rows per firm | Before | After | Worst firm, after | Coverage, after |
|---|---|---|---|---|
| 500 | 63.7% | 82.3% | 78.9% | 81.0% |
| 1,500 | 60.0% | 82.4% | 81.3% | 81.8% |
| 5,000 | 60.3% | 82.3% | 81.5% | 82.1% |
| 20,000 | 75.6% | 83.2% | 82.0% | 83.2% |

The four firms above reach 81.2%. With cells of exactly 5 the limit is 0.97^5 = 85.9%. The rest is the last cell of each run, which takes the remainder so that no row waits.

I first allowed the merge only within a topic, by the rule for pooled cells: a projection of at least 0.7 on the other center. That sufficed for the simulator's vectors, but not for 5,000 generated legal texts that were uploaded over five rounds (three seeds):

| Least projection | Evaluations left |
|---|---|
| 0.7 | 69%, 75% (two seeds) |
| 0.5 | 71%, 79%, 76% |
| 0.25 | 75%, 84%, 80% |
| 0, chosen | 84%, 85%, 83% |

The price is that such cells are credited to a centroid that lacks their queries, and may be of another topic. Its effect on regret is not measured.

## Survivors of a rotation

A rotation retires a cell once most of its rows have left, and strands the others in the same way. With a third of a log of 3,000 rows replaced in each round, two seeds gave 2,649 and 2,743 evaluations in the third round, and 2,828 to 2,930 in the next three, against about 2,990 for a new ledger.

| History | The bytes that the client has read | Right answer |
|---|---|---|
| Three of a cell's five rows were dropped because a retention rule ended their use | A log without those three | The cell leaves |
| They were dropped to save space | The same | The cell stays, so that the other two count |

A cell can only be sent whole, because a sum of the two survivors with new rows, beside the old sum, would break the rule that each evaluation is in one cell. The client takes the first answer.

A second model does not accept this as inherent. The firm knows why it drops rows, and could state that once, as `--max-age-days` and `--expired-rounds` do for routed rows.
