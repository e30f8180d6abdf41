# Choosing the queries that explore

A firm opts in to a rate and expects it to be a cap. Three ways to pick the queries:

| Rule | Problem |
| --- | --- |
| An independent draw per query | At 2%, it exceeds the rate in 44% of runs of 1,000 queries (binomial). |
| A hash of the embedding | A repeated query explores always or never, and one template can be most of the traffic. |
| Every 50th query | It aligns with periodic traffic, such as alternating drafts and reviews. |

The node picks one random query from each block of 50, and none from the first block, so the cap holds on every
prefix. The choice is an input of the decision function and is recorded with the other parameters, so a replay needs
no random state.

## Choosing the model

Release 0.2.1 explored the model with the highest upper bound, and only on request. A model that silently improved has a
narrow bound, so it stayed at 1% of the traffic against an optimal 27%, even with 10% exploration. A node that receives
feedback now offers 2% of its requests, and the table accepts an offer with the sum of the models' weights as its
probability. A weight has one term for the estimate's error, and one that monitors a model with few recent rows on the
queries where it loses least.

These runs have 60 firms at a hundredth of the full size, with the blend. The cost is the added regret x 1,000 in an
unchanged world, beside about 10 without exploration. In the last column, a model with 1% of the traffic gains one logit.

| Monitoring | Offers accepted | Cost | Reported after one round |
|---|---|---|---|
| Within 0.8 logits, weight 1, halved at 100 recent rows | 17% | 0.1 | 1 of 4 worlds |
| Within 0.9 logits, weight 2, halved at 200 rows | 45% | 0.5 | 2 of 3 |
| Within 1.5 logits, weight 2 | 82% | 1.8 | 1 of 1 |
| Within 0.9 logits, weight 2, falling with the square of the rows | 25% | 0.3 | 0 of 2 |
| The same with weight 5 | 37% to 66% | 0.4 to 0.9 | 5 of 7 |

The last rule was chosen, with weight 4 and a range that grows from 0.75 logits to 1.35 for a model without
recent rows. On five slow worlds, that range lowered the regret of rounds 5 and 6 from 16.4 to 15.6. The square spends the offers on the models that lack traffic. Without the error
term, regret after new topics was 17.7 against 17.4, and 10.5 against 10.7 in an unchanged world: within noise, because
near ties among the ordinary decisions already try most uncertain models.

A model that got worse falls outside the monitored range, and its recovery was never seen. Its range now widens with its
loss. With only 5% of the answers graded, 95% of the offers were accepted at a cost of 1.1, and too few rows filled a cell
to detect anything, so monitoring fades below 5,000 graded rows a round.
