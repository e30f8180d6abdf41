# The rule against templates raises regret (open)

**Found by** the benchmark of the ten families, when [the rule](disclosure-measurement.md#what-tables-reveal) was added.

**How it shows.** With 100 firms, regret is 6% to 12% higher than without the rule in `default`, `nonlinear` and `discrete`. With 30 firms and 64 dimensions it is 6% higher on average over 24 worlds, and up
to 18%. One world with 32 dimensions was 52% worse.

**Cause.** The builder removes from the centroids each direction that only one or two firms have, because a table would publish its words. A subject that only they ask about is such a direction too.

**Tried.** My guess was that the moved centroids land among other topics and distort their estimates. So their cells were weighted by 1 / (1 + (d / k)^2), where d is the squared distance moved over the median
squared distance from the mean. Regret x 1,000:

| Worlds | No rule | The rule | k = 0.3 | A smaller k |
|---|---|---|---|---|
| `nonlinear`, 100 firms, seed 1 | 15.3 | 16.9 | 16.2 | 16.2 (0.1) |
| `discrete`, the same | 7.5 | 7.8 | 7.7 | 7.9 (0.1) |
| `default`, the same | 8.3 | 8.5 | 8.5 | 8.8 (0.1) |
| The three with 30 firms, mean of seeds 0 to 7 | 29.8 | 31.5 | 31.9 | 32.7 (0.03) |

So the guess was mostly wrong, and the weights were not kept. The loss is probably in the subject's own queries, which no longer have a region. A table that served them would show the subject.

**Left to try.** Let the blend, which stays in the firm, add regions of its own.

**Test.** `test_removing_private_directions_raises_regret_by_at_most_5_percent`, expected to fail.
