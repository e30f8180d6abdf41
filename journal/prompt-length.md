# Pricing a request by its length

## Problem

A table priced a 50-page prompt like one line on the same topic. In two worlds of 100 firms from another simulator, where
half of the cost is for input, regret was 0.0188 and 0.0156. A prototype that logged only the output cost and added
`input price * input_tokens` reached 0.0118 and 0.0090.

## Design

The table stores each region's cost without the input part, one cost per token for each model, and a typical length.
Lengths are heavy-tailed, so removing them from the logged costs also removes most of the noise in those costs.

First-round regret times 1,000 for 60 firms, on seeds 201 to 203, from
`python -m benchmarks.decisions.lengths --baseline-python PYTHON_OF_0.2.1`:

| Size | Release 0.2.1 on the same logs | With lengths | And the blend | Reduction | Worst decile's cost error |
|---|---|---|---|---|---|
| `small` | 22.2; 22.1; 33.0 | 13.8; 14.6; 23.1 | 13.7; 14.3; 22.5 | 38%; 35%; 32% | From 65 to 84%, to 1% |
| `medium`, 8 times the rows | 13.6; 14.2; 19.0 | 5.3; 6.1; 7.8 | 5.3; 6.0; 7.8 | 61%; 58%; 59% | From 66 to 86%, to under 1% |

The target was a reduction of 40%. The gain is 8 to 11 at both sizes, so small logs miss it: most of their regret comes
from errors in quality. With the [factor prior](factor-prior.md), seeds 301 to 305 give reductions of 63%, 39%, 47%, 40% and
35% at the small size, and seeds 301 to 303 give 73%, 61% and 57% at the medium size.

## Without token counts or list prices

Leaving the cost per token at 0 would let a long prompt pass any `max_cost`. `pricing.complete_input_costs` assumes that
the prompt was half of the logged cost, which has the lowest maximum error.

The first version raised first-round regret by 5% on logs without lengths, over 40 worlds. The cost slopes had been fitted
to the whole cost, but multiplied only the half that remained. Now `has_assumed_split` applies them to the typical
length too, and a request without a length costs what it did before.

## RouterBench

Ten firms, mean of five reported splits, with a token taken as four bytes
(`python -m benchmarks.decisions.routerbench ... --seeds reported`). A higher score is better.

| Variant | Score | Squared error of quality | Relative error of cost |
|---|---|---|---|
| No lengths | 0.7305 | 0.16946 | 0.143 |
| Lengths and list prices | 0.7310 | 0.16946 | 0.060 |
| The same, and a slope of quality on log length for each model | 0.7311 | 0.16917 | 0.060 |
| Lengths in requests only, with list prices | 0.7289 | 0.16946 | 0.379 |
| Lengths in requests only, without | 0.7283 | 0.16946 | 0.339 |
| Lengths in logs too, no list prices, blended | 0.7295 | 0.16933 | 0.209 |

**Length does not predict quality here.** The slope was fitted to every model's score on every training row, far more
than a federation has. It removes 0.2% of the squared error, so the table has no such term. These prompts are
benchmark questions, and long documents might behave differently.

**The assumed split has a price.** It loses 0.002 here, probably because the prompt is far more than half of
the cost, which the embedding already predicts well. In the simulated worlds it removes a third of the regret. It stays, because an underpriced long
prompt is the worse error.
