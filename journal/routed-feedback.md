# Feedback on routed queries

Figures are 1,000 times the regret on tuning seeds with 36 firms, as geometric means over worlds.

## The problem

A new model found by exploration captured only 79% of its possible gain in one world. The new model was estimated well,
but an older one that few firms had tried was overrated by 0.08 after the second round.

We printed each model's mean error after each round in six tuning worlds, and added a third round in which firms send
feedback on ordinary routed queries, as many as a tenth of their logs. Exploration was only the mild case:

| Round | Regret | Largest mean error of a model's quality |
|---|---|---|
| The new model on 1% of the queries | 6.37 | 0.02 |
| Exploration on a further 1% | 6.40 | 0.07 |
| Routed feedback on a further 10% | 8.56 | 0.11 |

So more data made the table worse, by up to 85% in one world, and every firm that sends feedback adds such rows.

The builder takes a cell for a random sample of its centroid's queries. A router gives a model those on which it looks
best, and gives cheap models the easy ones. Each firm has about one vote in a model's level, so 30 firms with selected
rows outvoted the 3 that had tried the model at random. The existing selection term models only a preference by
difficulty that holds for all of a firm's rows.

## Options

| Option | Why not, or result |
|---|---|
| Explore by region instead of by query | Changes decisions for stored tables, so audits could not be replayed. It leaves routed feedback, the larger bias. |
| Mark routed rows in summaries | A new format and twice the cells, each with its own floor. Logs of a firm's earlier router have no such mark. |
| Simulate the previous table's choices within each centroid | Needs each firm's cost weights, constraints and table version. |
| **Estimate the routed rows from the counts** | Chosen. |

A model that a firm tries at random has the same share of all its centroids. The surplus over a low quantile of that
share counts as routed. If a model takes the share p of a centroid's routed rows, its queries lie at the mean of the top p
of a normal distribution, as in Heckman's correction. That is 0 if one model takes them all, so a trial of one model on
one topic is not mistaken for routing. There are two covariates: this shift, and the same with the sign of the price
difference to the other routed models. Both have a fitted mean and a deviation per firm.

## What each part gains

Nine worlds of seven families. The first round changes by under 0.3% in every row.

| Builder | After exploration | After routed feedback |
|---|---|---|
| No correction | 6.03 | 8.27 |
| Only a wider prior on the firm's effect for a routed model | 5.34 | 5.87 |
| ... and the shift | 5.33 | 5.49 |
| ... and the signed shift instead | 5.32 | 5.40 |
| ... and both | 5.29 | 5.13 |
| Final, with the two changes below | 5.37 | 5.15 |

On five of those worlds, the covariates without the wider prior reached about 6.2 against 5.1: what they miss differs by model
and is shared by all firms, so it does not average out. A prior deviation of 0.15, 0.25 and 0.4 logits per unit of
shift gave 5.21, 5.11 and 5.10. Leaving the covariates out of the cost regression gave 5.21. More noise variance for each
routed cell did not help (5.17 and 5.57 for two strengths).

## Two false alarms

- **Withheld counts look like routing.** On RouterBench most counts are near the floor of 5, so a random model shows as
  zeros and a few cells. The first version lost 0.001 there. A surplus now counts only if it is significant against an
  expected count of at least 4. Minimums of 2, 3 and 5 scored 0.7273, 0.7275 and 0.7278, against 0.7279 without the
  correction (16 seeds). In the simulation, 5 cost 1.7% after exploration.
- **The coefficients absorbed topics.** In a unit test, firms left one model out of one topic, which raised the other
  two models' shares there. In the first iteration, when all regions are still equal, the coefficient went to -1.5, and
  backfitting needed over ten iterations to undo it. The covariates now start in the third iteration.

## Cost and limits

Two more covariates would have doubled the `bincount` calls of the firms' normal equations. Sorting the cells by firm
once and using one small matrix product per firm left the build time as it was (3.3 to 3.9 s against 3.0 to 3.8 s).

With twice as many routed as random rows (60 firms, one table for all routed rows), regret changes against the first
round as follows. The correction is partial, and it costs a little where selection has no effect.

| | `default` | `confounded` | `heterogeneous` | `flat` |
|---|---|---|---|---|
| No correction | +92% | +147% | +11% | -12% |
| Corrected | -19% | +11% | +4% | -7% |

## The reported run

Exploration now captures at least 97% in all 30 worlds. We had tuned on small worlds only, and the fault was far larger at
full size: routed feedback on 10% more rows raised the regret of `default` by 747% uncorrected, and by 37% corrected.
Two costs showed only there, and nothing was changed after them.

- **`confounded` pays in the first round**: +8.7% at full size, -1.0% at a twentieth and +4.1% with 36 firms. The other 27
  worlds moved by under 0.5%. Its logs choose models by difficulty, which looks like routing although the selection term
  already explains it. With two clustering seeds, the wider prior alone costs 4% and the covariates alone 3%. Subtracting
  the shares that the selection term predicts, instead of a constant share, is the obvious next step.
- **`flat` loses 20% to 60% after routed feedback** in two sizes, with or without the correction, although selection has no
  effect there. With 36 firms and three clustering seeds, the change is +20%, +17% and +3%, and +14%, -1% and -9% without the
  older selection term. That term takes routed rows for a preference by difficulty.

## Replaced by marked rows

Summaries now mark routed rows and carry their predicted offset (`learning-in-operation.md`), so the guess has left the
builder. `python -m benchmarks.alternatives.routed_row_guess` adds its two covariates to the present quality regression,
without the wider prior. With 36 firms at 0.3 of full size and a tenth more rows that are routed but not marked:

| Family | First table | After the feedback | The same with the guess |
|---|---|---|---|
| `default` | 12.5 | 10.9 | 10.0 |
| `discrete` | 8.8 | 8.5 | 7.5 |

So unmarked rows, as from a client of release 0.2.1, still help at this size, and the guess would gain a further 9% to 12%.
We did not repeat the full-size case, where the uncorrected bias was largest.

## Unmarked rows over many rounds

These closed loops have 60 firms. Old firms send version 1 summaries, and neither blend nor explore.

| Old firms | Their nodes use the prompt's length | Size | First table | Highest later regret |
|---|---|---|---|---|
| All | No, as in release 0.2.1 | Medium, 7 rounds | 10.6 and 8.0 | 7.8 and 7.2 |
| Half | Yes | Small, 12 rounds | 20.1 and 16.2 | 17.9 and 13.8 |
| All | Yes | Small, 14 rounds | 19.6 and 15.7 | 18.5 and 20.5 |
| All | Yes | Medium, 6 rounds | 10.5 | 13.3 |

The two figures are for `default` and `confounded`. Regret rose only when every firm routed by length and uploaded no token
sums, which takes new nodes and old clients in all firms. The guess concerns quality and not length, so we did not restore it.

## What a routed sum states

A routed model gets the queries that suit it, so each sum states how much better the table expected its queries to do, and
the coordinator subtracts that. A rarely chosen model's rows are pooled over the nearest topics to reach the floor of 5.
[Privacy](../docs/privacy.md) lists every field.
