# Small logs reported false gains after the first logs were deleted

**Found by** a review of [the earlier fix](bug-merged-clusters-cause-false-changes.md), which left this case open without having seen it.

**How it showed.** 24 firms with `--expired-rounds 0` keep 180 routed rows in 12 topics, or 260 in 18. The round reported gains of 0.23 to 0.57 for one or two unchanged models, and regret rose from 0.000 to between 0.010 and 0.051.
With a third fewer rows, most centroids pass for new topics and are not compared. With 60 or 100 rows per round in 24 topics there was no report either.

**Cause.** A routed model's rows come from its best topics, so they exceed the prediction at a centroid that mixes topics. Such cells were left out only while they were at most half of the routed ones, because a loss must still show.

**Fix.** The error has one sign. A model is first tested on all cells, as before. If the result is a gain, the model is tested again without the mixed cells, and that result counts. No single cell is selected by its score.

| Seeds 301 to 305, both sizes (1 to 3 were for tuning) | Before | After |
|---|---|---|
| Runs with a false report, of 10 | 10 | 0 |
| Highest regret | 0.051 | 0.001 |
| A fall to 0.25 is reported in its round | 10 | 10 |

Leaving the mixed cells out of the sequential correction too changed no result, so they stay in it.

**Cost.** In such a federation, a true gain shows only in the unmixed cells, and so later. Other tables are unchanged: the second test runs only where mixed cells hold most of the routed rows.

**Test.** `test_small_logs_whose_centroids_mostly_mix_topics_report_a_loss_and_no_false_gain`.
