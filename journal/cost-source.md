# A cost records where it came from

**Problem.** A feedback row held only dollars. Two open faults followed from that.

- A gateway computed costs at its table's list prices. If a price cut to a quarter was entered late, the client took those rows for ones at the new price, and the next round moved the expected cost from $0.0014 back to $0.0056.
- Without prices, the row repeated the table's own estimate. For a new model that was a guess, which a rule refused by comparing the cost with `expected_cost`, so the grade was lost.

The gateway knew both facts. Usage records and feedback rows now have `cost_source`, `price_version`, `price_factor` and the three token counts, and the rule is deleted.

## Which price produced a cost

| What the row could name | Why not |
|---|---|
| Only the table's version | The client does not have old tables |
| The time of the price change in force | `--since` replaces later entries of the history, so a mistyped and corrected price has the time of the right one |
| The prices themselves | The client would need the surcharges and the cache's share too |
| The cost's ratio to that at the registered prices (chosen), beside the table's version | |

The client divides by that ratio, and needs no history. The result is the tokens at the registered prices, so no later price of the operator weights such a row within its sum.
`firm_price` is a fourth source, because a firm's own prices have no version and do not follow the pool's.

## An estimate is an unknown cost

Quality and cost sums share one count, and the builder reads a cost of 0 as unknown. So the client reads an estimate as 0, and freezes such rows in cells of their own. In a shared cell, one estimate would void four known costs.
Those cells then get the mean cost of the other cells of their centroid and model, as the rows of a free period do.

That was not enough. When half of the firms report 0 for a model, the builder believes it, so a new model that all gateways had graded without prices cost $0. Believing 0 only at a list price of 0 was rejected,
because logs may state a free model through `default_costs`. A sum without any known cost has the flag `UNPRICED` instead, and such a model costs what its list price implies, or as much as the dearest.

`tests/unit/client/test_cost_sources.py` has these histories. With rows that are all estimates, five rounds keep the known costs within 5%, whether or not the log rotates.

**Not solved.** Rows that earlier releases wrote name no source, and are [dated](token-sums.md#dollars-are-frozen-under-one-price) like any other.
