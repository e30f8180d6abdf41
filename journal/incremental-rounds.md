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
