# One small erasure ruined a sequential table

**Found by** an independent tester (a model), on real processes, in an unreleased fix of [erased scores in shared regions](bug-erased-evidence-in-tables.md).

**How it showed.** 12 firms with `--expired-rounds 0` deleted their first logs, and one then erased 32 to 41 queries. The RMS error of the expected quality rose from 0.008 to 0.13 and 0.14 in two
seeds, and regret from below 0.001 to between 0.03 and 0.07. The next round reported changes of unchanged models.

**Cause.** The fix restarted the estimates of every model with a sum in a withdrawn centroid. With unrouted rows, those are all the models that the firm tried. The new fit had seen each model
only where it was best, and extrapolated that.

**Fix.** We reverted the restart. In the tester's two seeds, the erasure no longer raises the error.

**Cost.** Erased scores stay in a shared sequential region and fade slowly, as in 0.3.2.

**Test.** `test_erasure_keeps_the_evidence_of_other_firms_in_a_sequential_table`.
