# Lucky samples won one of few topics

**Found by** an independent tester (a model). **Fixed.**

**How it showed.** Among 8 topics, a cheap model had 15 samples from 2 firms with a mean of 0.85 or 0.95, at a true 0.35. In 2 of 18 worlds it won that topic or an untried one.

**Causes and fixes**, from comparing each table with one built without those samples:

| Cause | Fix |
|---|---|
| The fit without thin evidence kept the prior that this evidence had set. With few regions, one score sets its model's loading, so that fit still gave 1.53 logits instead of 0.73. It also used only one of the eight trees. | The prior is fitted again without the evidence, and the trees are averaged. |
| An untried region kept the gain: a quality of 0.86 instead of 0.47. | The margin for thin evidence applies in busy untried regions too. |
| Fifteen samples ended the margin of one standard deviation that a region without samples has, so even a mean of 0.6 won. | In a busy region, a weaker model's bound on thin evidence is at most its bound without it. |

A region counts as busy from 2% of the traffic on, and fully at 5%.

These are wins of either topic in 60 worlds of 8 topics, on seeds 300 to 359, which chose nothing:

| Mean of the 15 samples | No samples | 0.6 | 0.7 | 0.85 | 1 |
|---|---|---|---|---|---|
| Release 0.3.2 | 0 | 14 | 4 | 2 | 2 |
| Now | 0 | 0 | 0 | 0 | 0 |

On tuning seeds, the model still won about as often as without those samples: 1 of 40 worlds. The tester's two worlds now give it 0% through the real client, coordinator and node.

**Attempts.** In all regions, the second rule cost 1% of regret on seed 1, and two forms of the third 6% and 8%. Applying the third to the strongest model too raised the regret of
worlds with honest thin evidence by 69%. Its first version also covered models without any trusted evidence. A good cheap model with 50 samples in each of 8 topics then lost all traffic, and
regret rose from 5.3 to 30.4 thousandths. The rule now needs over half of the model's samples to be trusted, which gives 4.8.

**Cost.** On the unused seed 306, with this release's fixes to screening, the first table's regret in the ten families changed by +0.4% (-0.9% to +3.9%) with 100 firms, and by
+0.1% (-1.2% to +1.9%) with 8. On seed 1, it was +1.4% with 8 firms before the last change. RouterBench stayed at 0.7305 and 0.7181. A weaker model that really is the best choice in a busy region
waits for more samples, even if its thin evidence is typical. With such evidence in four of 8 topics, regret went from 5.2 to 9.9 thousandths on tuning seeds, and from 2.6 to 2.5 on others.

**Tests.** `test_lucky_samples_in_one_of_few_topics_do_not_win_an_untried_topic`, and for the first version `test_cheap_model_that_is_almost_as_good_on_thin_evidence_in_all_of_few_topics_wins`.
