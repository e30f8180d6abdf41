# One large log lowered every firm's cost of tagged requests

**Found by** an independent tester, with real clients, a coordinator and a node.

**How it showed.** Beside 12 ordinary firms, one had 400,000 rows of the task with the longest answers, and a registered weight of 1,000. The others expected 0.55 of their bill for that task, and their regret rose from 0.014 to 0.026.

**Cause.** The tags' effects are centered on the mix of tags that the table's other terms hold. Those terms describe a typical firm, but the mix was that of all uploaded counts, without the firms' credits.

**Fix.** Three steps. Cells are the expected cost of the longest task over its bill, with 150,000 rows in the large log.

| | Seed 777 | 813 | 821 to 826 |
|---|---|---|---|
| Before | 0.55 | | |
| A firm counts with its credit, and with at most the median firm's rows | 0.80 | | |
| A model's mix is that of its median source, weighted by those counts | 0.92 | 0.51 | |
| There, a source counts with at most 100 rows | 0.92 | 0.78 | 0.85 to 0.91 |
| A cell's unnamed tags follow its firm's other cells first, and then all firms' | 0.95 | 0.87 | 0.87 to 0.95 |
| The large firm logs no tags | 0.98 | 0.93 | |

The steps were chosen on seeds 777, 778 and 813, and the last was kept after it had improved or matched each of the others.

**Cost.** Without such a firm, ratios moved by at most 0.01 and regret by 0.0003. The benchmarks of tags on legal text and RouterBench were not run again.

**Test.** `test_large_log_of_one_expensive_task_does_not_lower_the_costs_of_other_firms`.
