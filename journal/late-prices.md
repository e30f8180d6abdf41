# A late price gives an upper bound

**Problem.** An operator enters a price with `--since` after a round. For a model whose costs are dollars, an unknown share of that round's rows paid the new price, and the
clients did not know. The coordinator estimated that share from an earlier table, from the other models' growth and from the prompts' lengths
([the history of that rule](bug-backdated-price-applies-twice.md)). It took about 300 lines and eleven fixes. Of 300 generated histories, 25 were still off by over 10%, in either direction and without notice.

## Two histories with equal bytes

All prices double at one time, and the next round's costs are twice the last one's.

| History | The right cost |
|---|---|
| Every row paid the new prices | The round's |
| The rows paid the old prices, and requests are twice as long | Twice the round's |

The coordinator has the same tables and commands in both. The clients know their rows' times, and every later upload allows for the entered price.

## Options

| Option | Verdict |
|---|---|
| Estimate the share | Right in 92% of the histories. In the others a cost can be too low, which passes `max_cost` and draws every firm's traffic |
| Uploads state their rows' time spans, and the coordinator builds again | Exact, but the entry would wait for a build, and the next round is the same build with the clients' own division. Not built |
| Credit a change that the round has detected | Too low in the second history. Not built |
| Keep the table's costs | Too low after a rise that few rows have paid |
| **Refuse, and with `--confirm` take the highest cost that the uploads allow** | Never too low. Too high by up to the price's factor, until the next round |

The bound always refers to the build's first table, so a mistyped entry that is corrected leaves no trace. A round that was open during the mistake keeps the bound, unless it is canceled.

[A later fix](bug-backdated-price-stays-too-high.md) limits the bound by the table from before the price. The figures below are without it.

## What it costs

These are 40 generated histories (`tests/support/price_histories.py`, seeds 0 to 39), against the same history with a punctual entry.

| | Lowest cost ratio | Histories over 10% too high | Highest |
|---|---|---|---|
| After the confirmed entry | 0.99 | 32 | 5.2 |
| After the next round | 0.87 | 4 | 1.18 |

So the rule is less accurate on average than the one that it replaces, and the operator is told the factor. An operator who enters a late price just before opening a round pays it for that round's
duration. Models with token sums need no bound, and the entry needs no confirmation.

The second row is mostly the clients' error: a late price scales all cells of one pass alike, since a row's own time would show in its sum. Three of those histories had the same
figures under the old rule. That is a known issue.
A sequential table keeps a level that is within three standard errors of the round's, so up to 11% of the bound remained there, with 800 rows per model.

**A fault that the new test found.** It was the first to look at the round after the entry. Clients divided dollars by one factor for a typical request, so a cut of the input price alone to a fifth left
prompts of 4,000 tokens 40% too cheap, in every later round. A cell that sends its sum of input tokens is now converted at both prices. That is linear in two sums that it sends anyway.
