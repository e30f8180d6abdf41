# Sources in one topic displaced those in all others

**Found by** an independent tester (a model). **Fixed** for three or more specialists, unless a region merges a topic of each side.

**How it showed.** Three firms tried a model only on one topic, with a quality of 0.9, and two on all others, with 0.3. The two were flagged and excluded, and the table gave 0.9 everywhere.
Likewise, one or two specialists were flagged against three other sources. Every upload was true.

**Cause.** Without a common region, a difference between topics is confounded with one between firms. The prior on topics is narrow if the other models vary little, and that on firms has heavy
tails. So the firms' effects absorbed the difference, with or without an exclusion.

**Fix.** If screening finds two sides that share almost no region, it excludes neither. The scores of the side with fewer regions are no longer shrunk, so they absorb the difference and
predict no other region. A side with only thin evidence is still excluded. These are worlds with a wrong flag, and with an error over 0.08 in any topic, of 18 on seeds that chose nothing:

| Specialists, and other sources | Their qualities | Release 0.3.2 | Now |
|---|---|---|---|
| 3 in one of 8 topics, and 2 | 0.9, 0.3 | 17, 17 | 0, 0 |
| 3 in 8 of 30 topics, and 2 | 0.9, 0.3 | 5, 18 | 0, 0 |
| 2 in one of 8 topics, and 3 | 0.9, 0.3 | 14, 16 | 14, 16 |
| The same | 0.3, 0.9 | 11, 17 | 10, 16 |
| 3 in one of 8 topics, and 2 | 0.7, 0.4 | 0, 6 | 0, 6 |

In the last row, the difference can be within screening's tolerance, so the rule does not apply. In the two failures that we printed, only the specialists' own topic was wrong: 0.55 and
0.6 instead of 0.7.

**A regression, found by another independent tester (a model).** The first version also believed one or two specialists, and had no wrong flag in the third and fourth rows. But one firm
with a broken grader then won its topic for 40 firms, unflagged. Its upload equals that of a true specialist, so no rule is right for both. One or two specialists are again excluded, as in
release 0.3.2. If they are truthful, their topic gets the other topics' quality, which is too high for a hard one.

**Attempts.**

| Attempt | Result |
|---|---|
| Start with a wide prior wherever a source has a fifth of its samples in one region | Fixed one topic, but failed in 18 of 18 worlds with 8 of 30 topics. A lower share made both sides wide, and failed again with one topic. |
| Judge each source by its own overlap, of under 10% or 25% | Simulated firms overlap little, so some false sources passed while others used up the margin. Regret rose by up to 178%. |

The rule now compares whole sides, and 20 shared samples beyond one region are a contradiction. One region does not count by itself, because clustering sometimes merges two topics.

**Cost.** False sources that share no region with the others are not flagged if they are three or cover more regions, and only the margin limits them; their uploads equal those of true specialists. The first version applied in 4 of
120 cases of false uploads on seed 1, and changed their regret by under 1%. The regret with true uploads is [recorded with another fix](bug-lucky-samples-among-few-topics.md).

**Open: a region with a topic of each side.** We repeated the tests' cases on 20 seeds. Two specialists against three other sources fail on 14 with the qualities 0.3 and 0.9, and on all with
0.9 and 0.3. Three specialists in 8 of 30 topics fail on 6, also at the commit of the fix, so the second row above does not hold for the tests' generator. In each of those worlds, the 30 topics had only 28 or
29 regions. The merged region shows both sides on what seem to be the same queries, so the difference becomes a firm effect. The other 22 topics then get 0.56 to 0.92 instead of 0.3, without a flag.
Given those regions, the evidence equals that of two strict graders. A fix would have to change the clustering of every table, and we did not try one. Expected to fail:
`test_two_specialists_that_report_a_failure_decide_their_own_topic` and `test_three_specialists_do_not_decide_other_topics_if_a_region_merges_two_topics`.

**Tests.** `test_three_sources_in_one_topic_do_not_displace_two_in_all_other_topics`, `test_sources_without_a_common_topic_decide_their_own_topics`,
`test_false_specialists_are_flagged_and_do_not_win_their_topic`, and on real processes
`test_node_does_not_rate_a_model_by_the_one_easy_topic_of_three_sources`.
