# Deleting the first logs causes false reports of improved models

**Found by** an independent tester (a model), with a real coordinator and node. Releases 0.3.2 and 0.3.3 have it. **Fixed** in the builder.

**How it shows.** 60 firms with `--expired-rounds 0` delete their first logs, and each keeps 1,000 routed rows in 24 topics. The round reports gains of 0.14 to 0.56 for 2 to 5 of 6 unchanged
models, and regret rises from 0 to between 0.05 and 0.12. It did not occur with the default setting, or with five times the rows. With 12 firms, 1 of 10 runs of 0.3.2 gave a false report.

**Cause.** The client merges clusters that fall below the floor, also across topics. Their routed cells move to the merged centroid, but the offsets stay relative to the old centers. A routed
model's rows come from its best topic, so they exceed the prediction at the merged centroid.

| Attempt | Result |
|---|---|
| No merge | An upload failed, because the log had nothing to release |
| Compute this pass's offsets again after the merge | Still two false reports, and a regret of 0.06 |
| At the merge, add the old center's score minus the new one's to the offsets of all cells and evaluations | No report and a regret of 0 in two seeds, and the test passes. Two honest firms were flagged in one seed. |

We did not keep the last. It changes the offsets of released cells with a second table, whereas the [privacy design](../docs/privacy.md) computes them once. The shift also depends on the center of
a cluster below the floor, which can be a single query once the others have left. It would then reveal the table's score for that query.

**Fix.** The client sends what it sent before. The builder leaves a routed cell out of the comparison with the previous table if its centroid mixes topics: its projection on the center of its region is
under 0.8 of that center. This applies to all firms if the table is sequential, and otherwise to firms without unrouted cells. A limit of 0.9 gave the same results on seeds 1 and 2. These are the runs
with a false report, of 10 other seeds with 40 firms:

| Firms that delete their first logs | Before, and worst regret | In sequential tables only | Also for firms without unrouted cells |
|---|---|---|---|
| 40 | 10, 0.119 | 0, 0.000 | The same rule applies |
| 16, so that the table is not sequential | 6, 0.067 | Unchanged | 0, 0.001 |

With real clients and a coordinator, 40 firms got three false reports and a regret of 0.095 before, and none and 0.000 after.

**Cost.** Tables are unchanged unless they are sequential or a firm uploads only routed rows. Otherwise valid cells of mixed centroids are left out too: 1% to 5% of the evaluations in simulation, and 10% to 16%
on real text. Where eight firms had only 100 routed rows per round, over 24 topics, a loss of 0.4 was reported in
the first round for 10 of 40 seeds instead of 14, and in the second for all. The figures are regrets times 1,000 with `--expired-rounds 0`, one run each.

| Case | Before | After |
|---|---|---|
| Ten families with 24 firms, seeds 321 to 330, logs of 3 periods, and a model that changes in round 6: mean of rounds 4 to 9 | 27.7 | 27.7 |
| The same: the range of the families' differences | | -2.0 to +1.7 |
| The same: worse models reported, of 5; better ones, of 5; false reports | 5, 2, 0 | 5, 3, 0 |
| RouterBench with logs of 2 periods, rounds 5 to 8, seeds 301 and 302: unchanged | -3.6, -4.5 | -1.9, -3.4 |
| A model gets worse | 2.0, 1.8 | 2.4, 0.9 |
| A good model joins, seed 301 | 5.9, with 25% of the traffic | 5.8, with 28% |
| A rarely used model gets better, which both versions miss | 46.3 | 46.2 |

**Regression.** Another tester (a model) ran ten firms with 60 rows per round and related topics. The rule left out 77% to 100% of their evaluations, and a fall from 0.8 to 0.4 went unnoticed for three rounds.
In the test's worlds with false reports, it leaves out 3% to 17%. It now applies only if at least half of the routed evaluations remain, and the tester's script reports the fall in its first round.
Above that share, the builder compares all cells, as 0.3.3 did, so false reports remain possible there; none was seen in that run. Keeping only the mixed cells that show a loss was rejected, because it would bias the comparison.

**Tests.** `test_deleting_the_first_logs_of_small_firms_reports_no_change`, which also requires the report of a real change in the next round, and `test_loss_is_reported_if_most_centroids_mix_topics`.
