# No evidence gave almost no margin, and `min_quality` ignored the error

**Found by** a review (by a model) that asked a law question of a table from eight small text logs.

**How it showed.** Models without a sample in the region had margins of 0.01 to 0.02, and expected qualities about 0.2 too high. The docs called the
estimate less its margin a lower confidence bound, but the truth was above it 44% of the time.

**Cause.** The margin was tuned for regret alone, and came to a fifth of a standard deviation. `min_quality` compared the bare estimate.

**Fix.** Without evidence, the margin is at least one standard deviation, until feedback arrives. From table format 4 on, `min_quality` applies to the
estimate less two standard deviations, or less the margin if that is larger. No doc calls either a confidence bound.

| Minimum margin, in standard deviations | Regret of the first table, ten tuning worlds | RouterBench, whole logs |
|---|---|---|
| None | 0% | 0.7288 |
| 1 without samples, falling to 0 at a strength of 30 (chosen) | +7% | 0.7280 |
| 1, falling to 0 at 60 | +9% | 0.7274 |
| 2 without samples only | +15% | 0.7270 |

Two deviations in every decision would pay that regret for requests that set no floor, so the floor has its own margin. Storing a lower estimate would
have needed no new format, but the next round compares its rows with the stored estimates to detect changes.

On RouterBench's texts with eight logs of 500 rows (seeds 301 to 310), we compared the highest `min_quality` that a model passes with its mean on the query's task:

| | Before | After |
|---|---|---|
| The task's mean reaches it: all queries | 50% | 85% |
| Models without samples in the region | 42% | 90% |
| Law questions | 20% | 72% |
| With `min_quality=0.7`: requests that get a model | 84% | 59% |
| Of those, the model's mean on the task is below 0.7 | 21% | 9% |

**Left open by release 0.3.1**, and [fixed later](bug-min-quality-ignores-subjects.md). Small logs put law questions into one centroid with easier subjects. No upload shows that difference, so the error does not include it.

We tried to add a variance for the subjects within a region, as a share of each model's variance between regions. These are seeds 1 to 10, where some model
truly reaches 0.7 for 69% of the requests.

| Added share | Holds: all queries | Law questions | Served at `min_quality=0.7` | Of those, below 0.7 |
|---|---|---|---|---|
| None | 87% | 80% | 64% | 8.3% |
| A quarter | 90% | 84% | 55% | 5.8% |
| By how far the region's spread exceeds that of the narrowest regions | 90% | 89% | 50% | 6.2% |
| All | 94% | 94% | 29% | 2.6% |

A region's spread does not find the wrong answers: that rule serves fewer requests than the uniform quarter, with more of them wrong. The uniform rules act like a
higher `min_quality`, and even the last, which refuses over half of the requests that could be served, leaves 6%. None was kept.

**Cost.** More requests get `no_allowed_model`. With the fixes for lucky models, first tables have 2% to 20% more regret on seed 302 (median 10%), and
4% to 37% on seed 301 (median 16%). From round 3 on, the `default` world's is no higher than before. RouterBench falls by at most 0.001. A decision with `min_quality` has one more subtraction per model. A node of release 0.3.0 serves a new table by the
old rule, so the audit log has format 3, and replay applies the old rule to format 2.

**Is a part of that regret a mistake?** On seeds 1 and 303 of all ten families, undoing all changes to the margin lowers the first table's regret by a median 12%.
Alone, the minimum margin accounts for 7%, the third power for 3%, the wider range of trust for 2%, and the other two rules for nothing. The client's changes account for at
most 0.8% (seed 303). We printed the cells that lose most in four worlds, and found two candidates:

- Evidence that is not thin got unbounded margins. That was a mistake, and is [fixed](bug-lucky-cheap-model.md). It cost up to 2%.
- A thin cell is charged for what its thin neighbors add too, and can get a margin of 0.5 at a standard deviation of 0.04. Charging only its own gain lowers regret by a
  median 3%, and by up to 20%. But lucky neighbors then confirm each other, and the lucky model gets up to 14% of the traffic. With up to three times the cell's own gain, it
  still gets 3.7%. So this is part of the safety rule.

**Tests.** `tests/unit/policy/test_thin_evidence.py`, `test_replay_applies_min_quality_as_the_release_that_wrote_the_record` and
`tests/integration/test_policy_safeguards.py`.

## The errors behind `cautious_quality`, and unfamiliar queries

`min_quality` applies to the `cautious_quality`: the expected quality less two standard deviations in log-odds, or less the
margin if that is larger. It concerns the mean of similar queries, not one answer, and
[holds for most estimates](../docs/policy-results.md), not for all. Three errors add up to that deviation:

| Error | It is large where |
|---|---|
| Of the region's mean | The model has few samples in the region. Without any, an estimate counts as at most 0.91. |
| Among the region's subjects | The region is broad, as all are with small logs. It is assumed to be 1 in log-odds for a region that spans all queries, and 0 for a typical one with up to a third of their variance. |
| Among firms | Firms differ, and no [blend](../docs/decisions.md) has grades of the model. |

For the cooperative-wide estimates, the model's differences between regions count too.

A query whose dot product is below 40% of the mean in its region is **unfamiliar**. It gets the cooperative-wide
estimates, and the decision has `is_unfamiliar` set.

The arithmetic rounds identically on every CPU and at every batch size, so an [audit](../docs/audit.md) can replay a decision
exactly. `policy/table/reference.py` and `reference_decisions.py` specify it in NumPy.
