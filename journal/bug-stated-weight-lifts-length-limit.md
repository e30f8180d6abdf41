# A stated `cost_weight` lifted the limit for long prompts

**Found by** a review.

**How it showed.** Behind 100,000 tokens, the default gave a quality of 0.85 to 0.86. A request that stated the same weight of 10 got 0.57 to 0.67, and one that asked for more quality with a weight of 3 got 0.63 to 0.74.
A budget that raised the weight by any amount had the same effect.

**Cause.** [The limit](quality-loss-limit.md) applied only if the request stated nothing, so that a weight would keep its meaning.

**Fix.** Only `max_quality_loss` replaces the limit. It is 0.05 up to a weight of 10, and `cost_weight / 200` above. A constant limit was not built: where answers are short, it would keep the best model at almost any weight, and a spent budget needs the cheapest.
`client evaluate --budget` predicts with the limit. `max_quality_loss=1` gives the earlier decisions, and no longer counts as a restriction in the gateway. Each audit record holds its limits, so replay is unchanged.

**Cost.** From `python -m benchmarks.decisions.quality_loss --seeds 301 302 303 --cost-weights 3 10 30 100`:

| Weight | Quality behind 100,000 tokens, before | Now | Spend on the firms' own prompts, against before |
|---|---|---|---|
| 3 | 0.63 to 0.74 | 0.87 to 0.88 | 1.11 to 1.24 |
| 10 | 0.57 to 0.67 | 0.85 to 0.86 | 1.51 to 1.77 |
| 30 | 0.46 to 0.59 | 0.72 to 0.76 | 1.24 to 1.60 |
| 100 | 0.43 to 0.56 | 0.44 to 0.56 | 1.00 |

The limit gives up utility for quality, so the benchmarks of regret now state `max_quality_loss=1`, as do the fault campaigns whose checks assume the plain utility.

**Tests.** `test_length_costs_a_limited_quality_at_each_moderate_weight`, `test_stating_the_default_weight_changes_no_choice`, `test_recommended_weight_has_its_predicted_cost_on_a_node_behind_long_prompts`.
