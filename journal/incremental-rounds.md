# What ten rounds cost

Logs that grow over ten rounds should end within 10% of the regret of one round over the same rows. Worlds with small
logs miss that. The warm start is not the cause: a cold build from the tenth summaries is as bad. Figures are 1,000 times
the regret on tuning seed 1 with 400 firms at a twentieth of the data, as means over five clustering seeds.

## Where the loss is

We kept each ledger's clusters, and rebuilt the summaries from the rows with one suspect removed at a time (`flat`).

| Summaries | One round | Ten rounds | Gap |
|---|---|---|---|
| As uploaded | 1.441 | 1.729 | 0.288 |
| With the rows that wait for a full cell or group | 1.441 | 1.644 | 0.203 |
| ... and without the rows of other topics than their cluster's main one | 1.396 | 1.567 | 0.171 |

- **30% is the cell floor.** A frozen cell cannot grow, so each cluster and model ends with up to 4 evaluations that
  cannot be sent yet. One round puts that remainder into its last cell. Withheld rows rise from 2.1% to 6.4%.
- **11% is bias** from centroids that mix topics. So decomposing them in the builder would gain little.
- **59% is lost evidence on a firm's minor topics.** Such a topic brings 1 to 3 rows per round. They join another
  topic's cluster, where they are frozen, or wait in a cluster below 20 queries. A firm of 7,000 rows ends with a pure
  cluster for 23 topics instead of 37.

We had guessed that mixed centroids bias the estimates, and that missing regions cost most. Both were wrong: topics
without a region accounted for under 2% of the regret.

## What we tried in the client

| Change after a firm's first window | `flat` | `confounded` | `anisotropic` |
|---|---|---|---|
| One round | 1.44 | 3.40 | 5.33 |
| None | 1.73 | 3.69 | 5.82 |
| Twice the cluster budget | 1.74 | 3.67 | 5.88 |
| Three times the budget, with the farthest rows as seeds | 1.74 | 3.57 | 6.08 |
| Twice the budget, single-row clusters, distances corrected for the noise of small clusters, and no forced merge | 1.74 | 3.51 | 6.29 |

The last design does what it should: with three times the budget, the firm of 7,000 rows has pure clusters for 34
topics. But more rows then wait below the floor, and regret does not fall. With 200 firms, these and nine similar variants
recovered up to a third of the gap on `flat`, which did not carry over to 400. We changed nothing.

A row must be frozen or wait, before the later rows that would complete its topic are known. Sending it now and again
later in another sum is what the ledger exists to prevent. Not tried: pooling the waiting evaluations of neighboring
clusters into one cell, which could recover at most the first 30%.

## A second attempt: waiting clusters for minor topics

The variants above also doubled the number of clusters, and so the evaluations that wait. To separate the two effects, we
simulated an ideal client that knows each row's topic and each topic's final size, under the same floors. Figures in this
section score every fourth or fifth firm, so compare only within a table.

| Client | `flat`: one round | Ten rounds | `default`: one round | Ten rounds |
|---|---|---|---|---|
| Real, two clustering seeds | 1.27 | 1.63 | 3.14 | 3.33 |
| Ideal, 40 queries per centroid | 1.24 | 1.37 | 3.13 | 3.21 |
| Ideal, 120 queries per centroid | 1.19 | 1.19 | 3.06 | 3.15 |

So the floors by themselves cost at most 10%, and the rest is the price of assigning rows before their topic is known. We
then built a client that gives every row far from all clusters its own waiting cluster, outside the budget, and merges
clusters by the mean distance of their members (`benchmarks.alternatives.minor_topic_clusters`).

| Client | `flat` | `default` | RouterBench, 16 seeds | Rows of topics with 20 to 50 rows that end in a pure, released cluster |
|---|---|---|---|---|
| One round | 1.25 | 3.59 | 0.7279 | 82% |
| Ten rounds | 1.58 | 3.85 | 0.7283 | 23% |
| Ten rounds, minor topics apart | 1.46 | 3.84 | 0.7269 | 64% |
| ... and only clusters below 6 rows merge into their topic | | 3.89 | 0.7260 to 0.7281 for limits of 4 to 8 | 58% to 64% |

The committed, simplified version scores all firms of `flat`: 1.43, 1.83 and 1.64 for the first three rows.

It gains 8% to 10% where quality is constant within a topic, nothing on `default`, and loses on the only real data, where ten
rounds cost nothing to begin with. One row identifies its topic poorly: the squared distance between two rows of one topic
is about 1.0, and between neighboring topics only 0.33 more. A lower threshold makes more rows wait, and a higher one mixes
topics. The first round's clusters are also mixed for good. We kept the client as it is.

## With 36 firms, carry-over added to it

We had blamed the floors for every miss. But in tuning worlds of 36 firms, a cold build from the tenth summaries is as good as one round.
Eight worlds with three clustering seeds each, as geometric means:

| One round | Tenth summaries, cold | Ten chained builds | ... without carry-over | ... with the new rule |
|---|---|---|---|---|
| 6.75 | 6.68 | 6.89 | 6.76 | 6.71 |

Although no firm was absent, each build carried over 4 to 17 regions whose centroids had moved to a neighbor, and kept their
estimates from fewer rows. If no fewer firms take part, a region is now carried only when it has lost half of its evidence.
The clustering seed alone moves one build by up to 12% in these worlds, so a single pair of builds can still differ by more
than the target allows.

The reported run had +18.9% on `flat` at a twentieth (before: +30.4%), and +12% to +15% in three worlds of 36 firms. Rebuilt
with six clustering seeds, those three average +6%, +4% and +9%, and +2%, +4% and +10% from a cold build. They end with 11 to
13 fewer regions, whose topics no longer have a centroid from 3 firms. Nothing was changed after that.
