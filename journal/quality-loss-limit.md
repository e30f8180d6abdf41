# A default that keeps a long prompt's quality

## Problem

A decision maximizes `quality - cost_weight * cost`, and the default weight of 10 makes one cent worth 0.1 in quality.
Behind 100,000 tokens, the input prices of two models differ by up to a dollar, so no difference in quality matters and
the cheapest model answers. A first measurement showed quality falling from 0.81 to 0.53. A lawyer who pastes a contract
wants the opposite. An explicit `cost_weight` must keep its meaning, and the fix must never refuse a request.

## Options

All figures are from `benchmarks.decisions.quality_loss`, on first tables of 60 firms, seeds 201, 202 and 203. "Gap" is
the true quality of a question of 100 tokens less that behind 100,000 tokens. "Spend" is for the firms' own prompts, whose
lengths are heavy-tailed, relative to no limit.

| Default | Gap | Spend | Changes requests without a length |
|---|---|---|---|
| None | 0.270, 0.218, 0.270 | 1 | |
| At most 0.2 below the best model | 0.091, 0.095, 0.102 | 1.15, 1.07, 1.12 | Yes |
| 0.15 below the best | 0.051, 0.063, 0.067 | 1.33, 1.17, 1.24 | Yes |
| 0.1 below the best | 0.017, 0.029, 0.030 | 1.74, 1.43, 1.50 | Yes |
| 0.05 below the best | 0.001, 0.004, 0.004 | 2.44, 2.05, 1.98 | Yes |
| 0.15 below the choice for the bare question | 0.071, 0.075, 0.079 | 1.19, 1.12, 1.18 | No |
| 0.1 below that choice | 0.030, 0.037, 0.038 | 1.36, 1.28, 1.38 | No |
| **0.05 below that choice** | 0.005, 0.007, 0.006 | 1.53, 1.58, 1.64 | No |

The first design was one constant, counted from the best model. It also overrides the trade-off for short questions, where
the weight of 10 is reasonable, and to bound the gap for every request it must be 0.05, which doubles the spend. Counting
from the model that the question would get without its prompt's cost limits only the loss that the length causes. It gives
the same bound for each request at 1.6 times the spend instead of 2.2. The constant design remains as the explicit
parameter, so the benchmark runs both.

A value of 0.1 meets a gap of 0.05 on average in these worlds, and is about 15% cheaper. It lost because the average depends
on the pool: with two models that differ by 0.09, every long document would get the worse one. With 0.05, the bound holds
for each request's estimates in any pool. On the unused seeds 301 to 303 the gaps are 0.006, 0.006 and 0.010, and the
spend is 1.81, 1.49 and 1.53. The `nonlinear` family gave gaps of 0.007 to 0.010 and a spend of 1.49 to 1.59.

**Wrong guess:** that the second design would be nearly free for ordinary traffic. Long prompts are few, but they are
most of the bill, and they are the requests whose model changes.

## Details

- **Qualities count less their margins,** on both sides. Otherwise a lucky sample of 15 rows would set the threshold,
  exclude the well-known models and get the traffic that the margin exists to deny it. With this rule,
  `max_quality_loss=0` equals `cost_weight=0`.
- **Excluded models stay among the fallbacks,** after all others and ordered by quality. A caller whose provider fails
  would otherwise often get an empty list. The kernel gives them a bound of `-1e300 * (2 - quality)`, so one ranking pass
  orders both kinds.
- **Exploration applies the limit after the bonus.** A strict limit would never try a new or improved model whose estimate
  is still low.
- **A stated weight or a budget lifted the default** up to release 0.4.0. [Now the limit grows with the weight](bug-stated-weight-lifts-length-limit.md).
- **A prompt cache holds no conversation on an excluded model.** That loss is also caused by the prompt's length.
- **The audit record holds both limits,** so a later change of the default alters no replay.
- **The gateway's fallbacks count from the best eligible model too.** A fallback narrows `allowed_models`, so the kernel
  counted from the best one that was left. With qualities of 0.94, 0.81 and 0.68 and a limit of 0.17, the 0.68 model answered
  once the best had failed. This was first documented as intended. The gateway now applies the limit before it narrows, and a
  test requires its attempts to be in the order of the first decision's `fallback_models`.

## Quality and spend by request

Qualities count less their margins, so a lucky small sample excludes nothing. Excluded models still follow the others in
`fallback_models`, best first. Exploration may try one that is within the limit after its bonus.

This is the true quality of a first table's choices for 60 simulated firms, whose own prompts have heavy-tailed lengths.
Spend is relative to `cost_weight=10`. The ranges cover three worlds, from
`python -m benchmarks.decisions.quality_loss --seeds 301 302 303`.

| Request | Bare question | Behind 100,000 tokens | Spend there | The firms' own prompts | Spend there |
|---|---|---|---|---|---|
| `cost_weight=10` | 0.86 to 0.87 | 0.57 to 0.67 | 1 | 0.83 to 0.85 | 1 |
| The default | 0.86 to 0.87 | 0.85 to 0.86 | 11 to 19 | 0.86 to 0.87 | 1.5 to 1.8 |
| `max_quality_loss=0.15` | 0.86 to 0.87 | 0.80 to 0.82 | 6 to 12 | 0.85 to 0.86 | 1.2 to 1.5 |
