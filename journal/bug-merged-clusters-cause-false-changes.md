# Deleting the first logs causes false reports of improved models

**Found by** an independent tester (a model), with a real coordinator and node. Release 0.3.2 has it too. **Open.**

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
a cluster below the floor. We had no time to bound what that reveals. Not tried: marking the moved cells, so that the change analysis ignores them.

**Test.** `test_deleting_the_first_logs_of_small_firms_reports_no_change` is expected to fail.
