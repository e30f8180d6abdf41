# `min_quality` ignored the differences among subjects and firms

**Found by** a review (by a model); this is what [the first fix](bug-min-quality.md) left open. **Fixed**, apart from the limit below.

**How it showed.** With eight logs of 500 RouterBench texts, a model's mean on a query's task reached its `cautious_quality` for about three in four law questions.

**Causes.** The error of such an estimate had a standard deviation of 0.125, and the table stated 0.06, that of the region's mean. Where firms differ, the bound
ignored that too, and held for 70% of the queries. And a model without a sample in a region was estimated at 0.99, where a whole logit of error is 0.01.

**Fix.** Table format 5 subtracts two standard deviations in log-odds. They include the subjects of a region and the firms' preferences, which a blend replaces
by what remains unknown for its firm. An estimate counts with odds of at most 10 plus its samples. Audit format 4 replays by this rule, and earlier formats by theirs.

The earlier attempts scaled the variance between regions. That falls as logs shrink and subjects merge: its root is 0.51 logits with whole logs, 0.36 with 500 rows
and 0.2 with 150. So thinner evidence got a narrower bound. The subjects' deviation is now assumed, and grows with the region's share of the variance of all
embeddings. Its scale of 1 was chosen on seeds 1 to 20, where 0.8, 1 and 1.2 held for 96.0%, 97.3% and 98.2% of the queries. A constant deviation refused
a third of the simulated requests at 0.7 that this rule serves. These are other seeds, before and after:

| Data | Holds: all queries | Law questions | Served at `min_quality=0.7` | Of those, below 0.7 |
|---|---|---|---|---|
| Eight logs of 150 texts, seeds 301 to 310 | 87%, 99% | 73%, 99.5% | 30%, 1% | 10%, 0% |
| Eight logs of 500, seeds 311 to 330 | 87%, 97% | 79%, 99.6% | 60%, 22% | 8.0%, 1.6% |
| Ten whole logs, seeds 301 to 303 | 84%, 94% | 76%, 97% | 70%, 45% | 6.7%, 3.2% |
| Single queries, worst of ten families, seed 305 | 69%, 97% | | 90%, 62% | 7.5%, 0.9% |

**Cost.** Many more requests with `min_quality` get `no_allowed_model`; some model truly reaches 0.7 for about 69% of RouterBench's. The choice among eligible
models does not change.

**A regression, found by an independent tester (a model).** The cooperative-wide estimates got the widest deviation, so during an embedder outage a model of quality 0.85 on every topic
failed `min_quality=0.5`. They now get the mean variance within the regions plus that between them. `test_min_quality_without_an_embedding_allows_for_the_differences_between_topics` shows it.

**A second one, from the same tester.** An erasure by release 0.3.1 stores a blended table with the header of format 5, so its records replayed by the new rule.
Such a table is now limited to the record's format too. `test_replay_applies_min_quality_as_the_release_that_wrote_the_record` shows it.

**What no fix can cover.** Take a narrow topic in which every query has a quality of 0.75, and another in which half have 0.55 and half 0.95. With binary scores,
their uploads have the same distribution. So do those of a topic where a quarter has 0 and the rest 1. A bound that holds for every subject is therefore 0 everywhere.
The first version of the test on real processes met this limit: two subjects at a cosine of about 0.55 passed for one, and 0.55 was given as 0.64. That test now has subjects further
apart. It also prompted the rule that a single subject is no wider than the median region, which changes nothing in the table above.

**Verdict** of an independent tester (a model), who did not write the argument: **not agreed, so the known issue stays.** The uploads are equal, but only because the client has merged the two subjects.
If their embeddings differ, as at a cosine of 0.55, the client's log tells the histories apart, and it could upload two centroids or record the spread. If they do not differ, `min_quality` concerns the mean of similar queries, and 0.75 is right in both.
Only a subject with too few queries for the privacy floors is hidden for good, and the issue is not limited to those.

## Does the first fix overshoot?

It also gives every choice a margin of one standard deviation without samples. That protects neither `min_quality`, which has its own bound, nor thin regions,
where the lucky model has samples, so we removed it. The tester then showed a cheap model that leads slightly elsewhere winning two untried topics in which it is poor, in three of
three worlds against one. **The margin is restored,** and its regret remains a cost.

| Against release 0.3.0 | With the margin | Without it |
|---|---|---|
| First table's regret, seed 301: median and range of ten families | +15% (4% to 36%) | +5% (1% to 12%) |
| The same on the unused seed 305 | +12% (1% to 25%) | +4% (0% to 12%) |

Without it, the lucky model gets 0.0% to 0.2% on seed 1, and 0.0% in all families on seed 305, where the truly better model gets 93% to 100%. RouterBench went from 0.7305 and 0.7181 to 0.7310 and 0.7187.

A good new model's 79% of the ideal move, against 91%, was the noise of one seed:

| Seed | 301 | 1 | 2 | 3 | 4 | Mean |
|---|---|---|---|---|---|---|
| Release 0.3.0 | 91% | 67% | 93% | 74% | 101% | 85% |
| Release 0.3.1 | 79% | 84% | 86% | 94% | 84% | 85% |
| Without that margin | 97% | 52% | 91% | 93% | 97% | 86% |

**Tests.** The `test_min_quality_*` tests of `tests/unit/policy/test_thin_evidence.py` and `tests/unit/evaluation/test_blend.py`, and on real processes
`test_node_refuses_a_min_quality_that_only_the_easier_subject_of_a_region_reaches`. Expected to fail: `test_min_quality_holds_for_a_hard_subject_within_one_narrow_topic`.
