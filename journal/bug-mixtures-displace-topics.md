# Mixed centroids displaced the topics of a sequential table

**Found by** an independent tester, with real clients and a coordinator. **Narrowed.**

**How it showed.** 20 firms with `--expired-rounds 0` keep 180 routed rows in 12 topics, and nothing changes. In the second sequential round, regret rose from 0.000 to 0.116, and later rounds reported false losses.

**Cause.** Such small logs merge their topics into a few centroids. The mean of several topics is short, so it passed for a new topic and got a region, with scores from routed rows alone.
In the next round, those regions were the nearest to most centroids. A region without a centroid is dropped, as an erasure requires, so the real topics were lost for good.

**Fix.** A center is a new topic only if its projection on the nearest region is small in both directions. The share is the same 0.6. A topic projects on a mixture that holds it with about the mixture's whole length.

Cells are the regret x 1,000 of the tests' closed loop in its fourth sequential round.

| Topics, firms, rows per round | Before | After |
|---|---|---|
| 12, 20, 50 | 334 | 79 |
| 12, 20, 70 | 138 | 40 |
| 12, 24, 90 | 209 | 0 |
| 12, 8, 90 | 127 | 0 |
| 12, 40, 70 | 201 | 0 |
| 18, 24, 130 | 113 | 0 |
| 24, 24, 100 | 314 | 0 |
| 12, 20, 120 | 0 | 0 |
| 12, 20, 160 | 27 | 24 |

`benchmarks/alternatives/sequential_mixtures.py` runs two other options.

| Option | Result |
|---|---|
| Keep every region | A regret of 0 in three worlds, but an erased topic would stay in the table |
| Also compare the mixtures' cells with the previous table | A large loss showed one round sooner in one of five worlds. Not used, because those cells overstate their models, and it would change tables that are not sequential |

**Regression.** A review added a real topic with a cosine of about 0.5 to four known ones. It passed for their mixture, and its best model got none of its traffic for three rounds, against 97% before the fix.
Queries have unit length, so a mixture's squared norm is lower than its main topic's by at least their squared distance, and a single topic's is not lower. A mixture now needs half of that difference.
The new topic's model then got 100% in the first round, and the nine worlds above kept their regret in every round.
With real clients and a coordinator, regret fell from 0.065 to 0 in one such world. A second one, with 11 known topics, had 0 before too.
A topic with a cosine of about 0.6 to two known ones is within a known region by the share of 0.6, and got no region in four rounds. Before the fix, its model got 75% to 79% through the region of a mixture. That is open, and no fix was tried (`test_sequential_table_adds_a_new_topic_that_is_close_to_two_known_ones`).

**Open.** A topic that is not the main one of any centroid still loses its region. The uploads do not say which topics a centroid holds.

**Cost.** A mixture's rows are compared with no region, so changes show later in such logs. A fall to 0.15 was reported in its round in four of five worlds, and in the next in the fifth.
A loss of 0.25 was reported later or not within four rounds, and a gain of 0.2 not at all, at a regret of at most 25 against 17 to 108. Where a topic loses its region at once, no mixture covers it: one world had 79 instead of 2 in that round, and 83 instead of 378 in the next.
Nine simulated years of 24 firms with logs of two periods, in part with new topics or a worse model, had a mean regret of 34.0 against 34.2. Real text was not measured. Tables that are not sequential are unchanged.

**Test.** `test_sequential_table_keeps_its_topics_when_the_centroids_of_small_logs_mix_them`, whose case of six firms is an expected failure, and `test_sequential_table_adds_a_new_topic_that_lies_between_four_known_ones`.
