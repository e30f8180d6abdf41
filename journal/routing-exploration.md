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

## Choosing the model: one priority per model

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

## A bonus per region and model

With one priority per model, an improvement in one practice area was never followed at the small size. We counted the
improved model's rows in that area: 2 to 100 per period, of which 0 to 69 were explored. A model with traffic elsewhere had
no priority at all. Meanwhile, an explored row lost 0.09 of utility on average, because the draw ignored most of the gap.

To get a quota of rows at the least cost, a request should go to the highest utility plus a bonus, the Lagrange multiplier
of that quota. That rule needs no hash and no draw in the kernel. The builder sets the bonus from the recent rows in each
window of the change detector, and raises it where the latest residuals suggest an improvement.

These runs use an in-memory copy of the year's loop, without the blend, at the small size. The worlds are from up to seven
families, with seeds 1 to 12. Moves are median shares of the ideal move after two rounds. The cost is regret x 1,000 in
the unchanged world, beside about 11 without exploration. The area's median is noisy, because most worlds are near 0% or
100%. Other parts of the builder changed between the rows marked with an asterisk and the earlier ones.

| Variant | Worlds | Rate | Cost | Better | Better in one area |
|---|---|---|---|---|---|
| One priority per model | 6 | 2% | 0.99 | 55% | 0% |
| Bonus as the root of a row's value, up to 2 logits; tree windows; optimism of one standard error | 6 | 2% | 0.53 | 97% | 0% |
| The same | 6 | 5% | 1.27 | 88% | 2% |
| Bonus saturating at 1.25 logits; calibrated detector | 6 | 2% | 0.69 | 80% | 61% |
| The same | 6 | 5% | 1.49 | 80% | 98% |
| Optimism of two standard errors | 12 | 2% | 0.64 | 102% | 29% |
| The same with lower bonuses | 12 | 5% | 0.90 | 97% | 26% |
| Follow-up at 1.5 logits; small firms take few models | 12 | 2% | 0.99 | 100% | 38% |
| Fewer follow-ups and smaller doubtful steps* | 12 | 2% | 0.70 | | 9% |
| The same* | 12 | 5% | 1.43 | | 101% |
| **Bonus saturating at 0.9 logits*** | 12 | 2% | 0.47 | 111% | 10% |

**The rate stays at 2%.** At 5%, the area is followed in two rounds. But in that very event, the regrets of rounds 4 to 7
were 17.5, 15.7, 13.3 and 11.6, against 17.3, 15.9, 14.3 and 12.3 at 2%: a gain of 1.7 in all, for 0.7 in every other
round. The same reasoning chose the last row. It reported the area's change by round 8 in 9 of 12 worlds.

**What is possible at 2%.** The busiest area has 70 to 210 offers per period, of which about 80% are used, for five to seven
models with few rows. The improved model had a median of 44 rows there in the first period, of which 35 were released. The
standard score is about 0.4 times the root of the released rows, and its median was 2.4, among dozens of pairs of
model and window. It starts a follow-up, and a report needs a score above 5, or 100 to 200 rows.

**Large cooperatives.** Without a limit on the period's size, a row's value grew with the traffic, and the medium size paid
1.43 beside a regret of 3.7. With the limit, and with only the root of the needed share of regions monitored, it paid 0.27,
and the area's move went from 84% to 105% (two worlds).

**Small firms.** On RouterBench's texts, with 40 firms of 200 rows per period, a firm has 4 offers. Halving every bonus for
such a firm cost 0.5 and never found a large improvement of an unused model, because no cell filled. Giving each firm one or
two models at the full bonus costs 0.9 to 1.5, and found it after four or five rounds in two of three seeds. With all firms in
every follow-up, the cost was 1.2 to 2.4, and detection was one round earlier in one seed.

The rule for a model that got worse is gone: such a model loses its rows, which raises its bonus. The probe of models that
are far behind has a unit test, but no event of the benchmark measures its gain.
