# A lucky cheap model got traffic

**Found by** the project's thin-region benchmark.

**How it showed.** A poor model that looked best on 15 samples from 2 firms got over 1% of its region's traffic in 3 of 10 tuning worlds. If nobody had
tried it elsewhere and it was lucky in 12 regions, it won 26% to 100% of them in nine worlds.

**Causes and fixes**, from printing the counts and margins of each failed trial:

| Cause | Fix |
|---|---|
| Trust was complete at 20 samples from 3 firms, so 7 samples of a third firm removed the whole margin. | Trust grows from 0.8 to 2 times that strength. |
| In `confounded` the prior overrates cheap models, so luck added little, and the fourth power ignored it. | The third power, with a scale of 0.38. |
| A model with only thin evidence kept its level when that evidence was left out. | Such a model is believed up to one standard deviation above what its cost predicts. Feedback lifts that limit. |
| In `rare-topics`, centroids of topics without a region joined the trial's region, with 60 to 230 samples. | A centroid that projects on less than 0.4 of its region's center does not count toward the strength. |
| The benchmark dropped a full summary's smallest centroids without renumbering its pooled sums, which then landed in the trial. | It renumbers them. This was the source of some third firms. |

Seed 302 showed that `rare-topics` still had 1.6% after the first three fixes, and so prompted the fourth. A wider margin on all thin evidence did not
help: one standard deviation left the shares at 1.6% to 2.1%. The results are in `docs/policy-results.md`.

**Cost.** On tuning worlds, the first two fixes raise the first table's regret by 3%, and the others by nothing measurable. RouterBench does not change.

**A regression, found by an independent tester (a model).** The third fix also held back a model that was better by 0.1 on 500 samples, if they were spread
over 100 topics: it got 0% instead of 100%. The limit now fades between 200 and 350 samples in all regions.
`test_model_that_is_better_on_500_samples_spread_over_all_topics_wins` shows it.

**A second regression, from the same tester.** A model that was truly best in 8 of 40 topics, on 25 samples in each, fell from 62% to 0% of them. The first fix had
extended the cubic margin to evidence that is not thin, so the better such a model scored, the less it got. From the threshold on, that margin is now at most 2.5 standard
deviations times the untrusted share. This is the share of those topics for a generally weak model that leads by 0.15 in them, over four seeds:

| Samples per topic, and firms | 15, 2 | 25, 2 | 21, 3 | 25, 5 | 30, 2 | 30, 5 | 60, 1 | 40, 2 |
|---|---|---|---|---|---|---|---|---|
| Release 0.3.0 | 0% | 97% | 78% | 47% | 97% | 88% | 100% | 97% |
| Without the limit | 0% | 0% | 0% | 0% | 0% | 72% | 6% | 88% |
| With it | 0% | 0% | 31% | 6% | 81% | 81% | 97% | 97% |

Below 30 samples the model still waits, and that is the rule's price. A lucky model on 21 samples from 3 firms won in 0 of 30 seeds with a limit of 2.5, in 2 with 2, and in 12
with 1.5. With feedback, such a model had over 95% of its topics in the same round as with release 0.3.0, in three runs of the tests' closed loop: after 2 rounds from 26 or 50
logged rows per topic, and after 7 from 16.

**The rest of the 12 regions.** In `drift` on seed 302, the model without other samples still won 17% of one region, 1.4% in all. The margin for thin evidence applies as far
as a model is generally weak, and took that from the level that the third fix had just rejected. It now uses the level that is believed. The share went to 0 in the five of 30
worlds that had any. On the unused seed 304 it is 0 in every family, and a lucky model with other samples gets at most 0.2%.

With these two changes and those for [invented cells](bug-false-uploads.md), the first table's regret changed by -1.5% to +0.1% in all families on seeds 301 and 304. RouterBench stayed at
0.7305 and 0.7181. A good new model made 80% of the ideal move in two rounds, against 83%, at the same regret.

**One source in a small federation.** Below about 30 firms, a model's only source still decides its quality. A true and a false upload of one firm can
be the same bytes, and a small federation has one source for many of its models, so doubting it loses them all.

**Tests.** `test_few_samples_of_a_third_firm_do_not_confirm_a_lucky_model`, `test_model_with_only_thin_evidence_does_not_win_where_it_was_lucky` and
`test_samples_of_unrelated_rare_topics_do_not_confirm_a_lucky_model` in `tests/unit/policy/test_thin_evidence.py`. The second regression has
`test_weak_model_wins_the_topics_in_which_it_is_far_better_on_evidence_that_is_not_thin`.

With few topics, lucky samples [still won](bug-lucky-samples-among-few-topics.md) in release 0.3.2. A model that leads in all its tried topics can also win an untried one in which
it is poor, in one of the tester's three worlds. No upload distinguishes that world from one in which it is as good there.
