# Routing at the prices of the gateway's config

**Problem.** The prices of `gateway.toml` priced usage and the prompt cache, but decisions used the table's costs. In the firm campaign at 300 requests a second, follow-ups left their model:
the cache saved 1.5 at the stated prices, and the table put another model over 2 lower. Every call really cost the same on every model. The campaign's pool was then given list prices, which hid that.

## Why the table was wrong

The pool had no list prices, so the builder dropped the uploads' token counts and kept their dollars. It then assumed prompts of 2,000 tokens, and that half of a bill is fixed. Bills averaged 6, so the fixed part
was 3.0 in place of 0.008. Routed rows had other lengths on each model, which the next table took for differences in price.

These are the estimates for 1,500 input tokens on 400 queries and 5 models, from the second table of a failed run. The true cost is 1.508.

| Table | Lowest | Highest | Largest difference between two models |
|---|---|---|---|
| Shared | 3.05 | 5.55 | 2.27 |
| With the blend | 1.60 | 1.63 | 0.02 |
| With the blend and its `prices`, before | 3.05 | 5.55 | 2.27 |
| **With the blend and the stated prices** | 1.507 | 1.509 | 0.001 |
| With the stated prices and no rows | 3.16 | 4.83 | 1.43 |

A blend repaired it, but only once the client had delivered one, and `prices` switched its fit off for a model without list prices and then skipped that model.

## Options

| Option | Verdict |
|---|---|
| Compare a conversation's models at the stated prices, in the gateway | Keeps the conversation, and still routes at the wrong prices |
| Prices as parameters of a decision | Every audit record would grow by three numbers for each model |
| A file of prices in the data directory | A new format, which outlives the config that wrote it |
| **The node adds them to its blend** | The blend already has `prices`, a digest in each decision, and a stored copy for replay. A node without a blend uses one without rows |

A blend without rows leaves exploration alone. At first it also removed the table's monitoring bonuses, as for a firm without grades.

For a model without list prices, the prompt gets the stated price, and the answer the output tokens of the blend's rows. Without such rows, the answer keeps the table's dollars. Giving all models one answer length would let
a discount steer at once, but would price a reasoning model's long answers like any other's, and the table cannot tell a discount from a short answer.

## Regret with and without stated prices

This is the first table for 100 simulated firms. Regret is the utility lost at the firm's own prices, in thousandths. Discounts are 30% to 70% on half of the models.
Vectors have two worlds, from `python -m benchmarks.decisions.prices --firms 100 --seeds 301 302`, and legal text one, with `--kind text`.

| The firms have | Regret without `prices` | With the true `prices` | Error of the expected cost | The same three on text |
|---|---|---|---|---|
| List prices | 11.6, 11.3 | 11.6, 11.3 | 1% | 63.9, 63.9, 1% |
| Discounts on logged models | 10.3, 10.8 | 10.1, 10.8 | 1% | 56.1, 56.1, 1% |
| Those and a prompt cache | 10.0, 10.8 | 9.9, 10.8 | 1% | 55.1, 55.1, 2% |
| The same, and half log no tokens | 11.8, 11.5 | 11.3, 11.2 | 9%, 6% | 55.1, 55.1, 6% |
| The same, and none logs tokens | 13.4, 12.5 | 11.9, 11.8 | 13%, 12% | |
| List prices, and none logs tokens | 12.3, 11.8 | 12.3, 11.8 | 7% | |
| Discounts on untried models too | 19.9, 20.0 | 9.9, 9.9 | 16%, 22% | |

The second row and the column for text are from before the blend's [fit of each model's input price](token-sums.md#the-blends-prices-from-few-bills-and-many-dollars).
