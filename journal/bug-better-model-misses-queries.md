# A better model gets under 94% of a small region

`firm-posterior.md` has the two histories that the uploads cannot separate.

**Found by** the project's thin-region benchmark. **Open.**

**How it shows.** A cheap model is better by 0.1 on every query of a small region, with 500 samples from 5 firms. In `heterogeneous` on seed 305 it gets 93.5% of the traffic, against the promised 94%.

**Cause.** It is no margin: in the 20 of 200 trials below 80%, the model's margin was 0 and its share at least 47%. The region has the slopes of its group, by which the model falls behind on a
part of the queries. Without any slopes, it gets 99.5%. Each firm sends one centroid for the region, so the uploads show nothing of its own slopes.

| Attempt | Share | Why it was not kept |
|---|---|---|
| No slopes in a region with a score whose own prior variance exceeds 1 | 98.2% | Regret rose by up to 4% on seed 1, and `min_quality` would no longer tell hard queries of such a region from easy ones. |
| A prior of its own for a score from 2 or 1.5 standard deviations on, instead of 2.5 | 93.9%, 94.1% | It leaves the cause, and would be chosen on the reported seed. At 1.5, regret changed by -12% to +5% on seed 1. |
| A slope group of its own for such a region, in which that model has the others' mean slopes | 87.3% in the quick test, as before; 87.5% from a variance of 0.3 | The failing trials did not change, probably because their scores get no variance of their own. |

**Test.** `test_better_model_gets_94_percent_of_a_small_region_where_firms_differ` is expected to fail. To be quick it has 36 firms and 12 trials, where the share is 88%.
