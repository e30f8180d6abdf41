# A model's mix of task tags moved its costs

**Found by** an independent tester, whose script for [tagged costs](bug-task-tags-distort-costs.md) failed in 2 of 12 runs. The other causes came from generating further histories for it.

**How it showed.** Three tasks have answers of 4, 1 and 0.2 times the usual length. Cells hold the expected cost over the true one.

| History | Before | Now |
|---|---|---|
| A table routes both long and short tasks to one model, in three worlds | 1.04 to 1.26 | 0.99 to 1.03 |
| One period's feedback has only the long task: all models, with a tag | 0.70 to 0.83 | 0.89 to 1.05 |
| First logs have one model only on the short task: that model, with any tag | 0.09 to 0.10 | 0.91 to 1.02 |
| After a round of feedback: that model on its task | 11 to 13 | 1.02 to 1.03 |
| The same: the other models | 1.4 to 1.8 | 0.92 to 1.08 |

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Cells of different tags or periods were merged with the arithmetic mean of their costs, but the mean of their log offsets. We had blamed the restored limit on offsets, and models that get only short tasks; those were exact | The merged offset is the logarithm of the mean factor |
| The tags' effects were centered on the mix of all cells. The table's other terms hold each model's own mix, less what its offsets have removed | The effects on quality and cost are centered on that |
| Each source's ratios have a mean of 1, but their predictions did not. For a source with one cheap tag, the Gauss-Newton steps were ten times too long | Both have that mean |
| The members of a cell without its tag were assumed to have the overall mix | They have that of their model and period |

The client also merges cells, but only of one tag. Its uploads are unchanged, because a restored ledger must repeat their bytes.

**Cost.** `policy-remeasurement.md` has the regret with tags.

**Open.** In the third history, a request without a tag still costs 0.09 of the truth on that model, as it would if nobody used tags. After feedback, its untried tags are at 0.46 to 0.94.
Moving the correction from the tags' scores to the other terms would fix one table. The next fit would then see the first logs, which have no offsets, at a tenth of the routed rows' level, so we did not build that.
More Gauss-Newton steps, a higher limit on a cell's ratio and no prediction of tags from the embedding each left the untried tags under 0.5.
If the tasks' answers differ 600-fold, the shortest is 7 times too expensive on the other models, as it was before.

**Tests.** `test_model_that_is_routed_long_and_short_tasks_keeps_its_cost`, `test_model_that_was_tried_on_one_task_has_its_cost_there_and_moves_no_other_cost`.
Expected to fail: `test_model_that_was_tried_on_one_task_has_the_cost_of_other_requests`.
