# Each row keeps its own period and price

## Problem

A cell had the period of its middle row, and the time span of the pass that froze it. Rows wait for a cell over many passes, so both were wrong for some members. Discarded grades came back, and a late price missed the rows that had paid it.

## Periods

The obvious fix is a cell with one period. A period is one table version, and most clusters get fewer than 5 rows of a model in it. This is the share of 40 rounds' rows that is released, with 20 topics and 3 models (`python -m benchmarks.alternatives.period_cells`):

| Rows per round | Unrouted, any periods | Unrouted, one period | Routed, any periods | Routed, one period |
|---|---|---|---|---|
| 6 | 33% | 0% | 95% | 6% |
| 60 | 80% | 1% | 100% | 94% |
| 600 | 94% | 39% | 100% | 99% |

So a cell may span periods, but never a discarded boundary that is known. A discarded row joins no cell, and a cell is omitted if any member is discarded. That costs the good members of the cells that were frozen across the boundary, reversibly.

A frozen row's timestamp is not compared with the ranges, because crafted ranges would bisect it. A first log has no period of its own, so the ledger records the table in force at that pass, and its later rows count as of that table. A waiting evaluation also records the period in which a repeat last changed its score, and keeps one that is discarded.

## Prices

A cell already held one known price version. A price that is entered later cannot split it, so the question is its scale. Each evaluation now records the factor that its cost was divided by, and a span. The scale is 1 over the members' mean ratio of today's factor for that span to the recorded one. It is one number per cell, so no member's cost has its own weight, and merged cells need no rule.

| A row's span | Outcome |
|---|---|
| Its own timestamp | Exact, but backdated prices would bisect it. Not built |
| That of all new rows of its pass | A first log spans months, with most rows at its end. Not built |
| That of a slice of at least 32 rows of its pass, rounded inward | A change in the gap between two slices was missed: 5% off in the fixture of 0.4.0 |
| The same, without gaps (chosen) | Within 3% in 36 generated histories with late prices and raised floors |

A pass with fewer than 5 timed rows uses the times of the passes, as undated rows do. Cells with a change inside a span still take the firm's usual costs.

Totals now hold scaled costs, with a digest of the prices that they depend on. That replaces their grouping by span and factor.
