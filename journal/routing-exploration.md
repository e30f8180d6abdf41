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

Exploration is off by default: it sends real queries to a model that is probably worse, and gains nothing unless the
firm sends feedback.
