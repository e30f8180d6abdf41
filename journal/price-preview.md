# A price change shows its effect first

## Problem

A price that was mistyped by a factor of 100 was live in 0.1 s. Real spend rose by 65%, while `table diff` showed a fall,
because it priced the new decisions at the wrong price.

## The effect

`table diff` and the preview also price the new decisions at the old prices, and the old decisions at the new ones. On a
table from 24 simulated firms with 4,000 rows each, and 14 models:

| Model, and its traffic | Factor | Traffic that moves | Spend if the price is right | Spend at the old prices |
|---|---|---|---|---|
| The dearest, 1% | 0.01 | 97% | -93% | +291% |
| | 0.1 | 96% | -58% | +290% |
| | 0.5 | 33% | +20% | +75% |
| | 100 | 1% | -1% | -1% |
| The median, 10% | 0.01 | 9% | -16% | -5% |
| | 100 | 10% | +2% | +2% |
| The cheapest, 2% | 0.01 | 0% | 0% | 0% |

The preview runs the real procedure in a savepoint that it rolls back. Deriving the table in the command would have needed no
server code, but would miss the restatement of a backdated price, and every refusal. The comparison took 6 ms of CPU.

## What needs `--confirm`

| Option | Verdict |
|---|---|
| A limit on the moved traffic or spend | The table refutes it. An ordinary halving moves 33%, more than five of the six errors by 100 |
| **A limit on the price's own ratio (chosen)** | A misplaced decimal point is a factor of 10, so the limit is 6, which passes a cut of 80% |

A first price is compared with the pool's range, widened 36 times each way, which catches the wrong unit of 1,000 for most
models. An input price above the output price counts too. An error below a factor of 6 passes, and shows only in the printed
effect. A retirement never needs confirmation, because it is the emergency command. The HTTP API and `AdminClient` apply a
price as before, so that programs keep working; they can call `models/preview`.

## An error below a factor of 6

Two histories give the coordinator the same bytes. In one, a provider halves its price today and the operator enters that. In the other, the provider changes nothing, or another model's price, and the operator types the same
command by mistake. The first needs a table at the new price at once, and the second none.

| Option | Verdict |
|---|---|
| Compare the price with recent bills | Every uploaded bill precedes a price that starts now, so it shows the old price in both histories. Later bills do not decide either: with list prices and tokens, they must not enter the shared table, because they hold each firm's discount |
| Require `--confirm` for every price | The flag then says nothing, and protects against no factor of 100 either |
| **Print the effect, and keep the change reversible (chosen)** | A price with the same `--since` replaces the wrong one |

The safe side is `test_price_that_is_mistyped_by_a_small_factor_applies_until_its_correction`.

A review (by a model) agrees: when the command arrives, nothing but the operator's own input tells of the new price. On real processes, a halved price was corrected
at the time that `admin history` shows. The expected cost was then 1.00 times the true one, and 1.01 if a round had published in between.
