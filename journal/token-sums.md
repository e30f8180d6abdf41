# Uploads state tokens, and the node prices them

The rules for bills in the blend and the builder have since been [replaced](bill-model.md).

**Problem.** An upload stated dollars, which mix three things: the lengths, the list price of that day, and the firm's own discount and prompt cache.
Four places tried to take them apart again. The client divided each row by a price factor and rescaled frozen cells, the builder guessed discounts, the
coordinator restated tables, and the blend scaled the result. In an earlier experiment, hidden discounts on seven models raised regret from 7.0 to 14.4.
With caching, expected costs were 17% to 20% off, and true own prices raised regret by 40% in one of three worlds. Each price change made every client read its whole log again.

The provider's reply has the lengths, and the firm's log has the bill. So both are now recorded.

| Where | What it holds |
|---|---|
| A cell | Sums of input, cached and output tokens, and the ratio of the bills to the list price. Without tokens or list prices, dollars |
| The table | Output tokens times the registered price, the input price, and each region's cached share |
| The blend | The firm's rows, from which a node fits its prices, its answers' lengths and its cached shares |

The table keeps its array of costs instead of a new one of tokens. The two differ by a constant per model, and earlier tables then replay through the same kernel.
A decision's products stay integers, and its price is float32 in a fixed order. With a cached share of 0, that order rounds as before.

## What a cell may send

The generated histories of `test_release_privacy.py` came first. A prompt's tokens are now one variable for all models, and every token sum must equal that of the rows which its quality sum decodes to.

| Beside the token sums, send | Why not |
|---|---|
| The exact dollars | Less the tokens at the list price, they leave the one row that paid a fee or a new price |
| The exact dollars if no row deviates | The test needs list prices, which the operator can falsify for a round |
| No dollars | `cost_sums` would be wrong, and only a firm's own bills could show an unentered price |
| The median ratio of bill to list price | It is one row's ratio, and with a crafted price that row's mix of tokens |
| The mean ratio, frozen once (chosen) | It is exact if the rows agree, and otherwise rounded to 4% |

- A cell that shares only some queries with another model's sends no input tokens. Its dollars would give them away, so they use the mean prompt of its centroid.
- A cell that has sent dollars never gets tokens, for the first reason in the table. So an upgraded firm's old rows stay in dollars.
- Without tokens and with answers of one length, two models' dollars still gave a prompt. The client can see that, as a line through the two models' costs, and then rounds the
  overlapping cell to steps of four rows. Rounding every overlapping cell would add 23% noise to each cell of five in every calibration run.

## Dollars are frozen under one price

Rows on different sides of a known price change share no cell, so no row has a weight of its own. That strands up to four rows per cluster and model at each change.
A price that is entered later scales all cells that one pass froze by one factor, from the share of the pass's time span that follows the change. The span is rounded, and
no row's own time enters, which closes the leak of a row's time. `undated_rows.py`, `price_factors.py` and a third of `corrections.py` are deleted, and a price is no longer part of a segment's fingerprint.

If the change falls within the span, traffic need not be even. Those cells are then scaled to the firm's usual costs of that model. Two versions failed first:

| Version | Result |
|---|---|
| Give them the mean cost of their centroid's other cells | 23% of the rows were in centroids without any, and became unknown |
| Scale them by the ratio in the centroids that have others | 9 of 30 centroids had, and their mix of old and new rows left an error of 6% |

Costs of this design: a query that is repeated across a change counts at its first row's price. In the family `drift`, whose first logs span three changes, regret rose by 0.5% to 1.0% (seeds 301 to 303).
`default`, `discrete` and `anisotropic` gave the same regret to every digit. A first pass over a million rows took 10% to 14% more CPU, measured together with unrelated changes, and a later one the same.

## The builder

A model uses token sums alone if they come from most of its sources or from five, and hold most of its samples or 2,000. With a lower limit, two false firms could displace all dollar sums, and after an upgrade a few new rows would replace years of evidence.

Bills show an unentered price. The table holds it as a factor in the header, apart from the arrays, and any entered price deletes it, so nothing can apply twice and nothing is restated.
The level of a rise is the upper quartile of the latest ratios. Three firms that pay in full refute a cut, now also in dollar sums. A discount draws its firm's traffic to the model,
so all recent bills can be discounted ones. A cut is therefore the median step in the firms' own bills, unless half of all firms pay one price.

We first took the third highest ratio as the new price. With 400 firms, some small firm's latest cell always holds rows from before the cut. After a cut to a third, traffic
made 61% of the ideal move in one round and 77% in two (seed 301). With the median step it made 107% and 102%, on seed 302.

We meant to delete the guessing of discounts. Logs without `output_tokens` still need it, and feedback that gives only a cost is such a log. Replacing the estimate of a prompt's paid share by a plain half left a cost 44% too high after a cut of
the input price alone, so it came back. So did the guess for models without a list price. Without it, one of two tests with equal uploads passed instead of the other, and the
error became a price that is too low, which attracts every firm's traffic.

## The blend

Per model, the ratio of bill to list price is linear in the prompt's share of the list price, which gives both prices. A search for the last step in that ratio selects the rows: three rows follow a new price, and one fee does not.
Where the log lacks `cached_tokens`, the median model's lower input price is read as cache use, so that it also applies to untried models and to stated prices.

The first version took any row after the table's billed change as proof that the firm's bills already showed it. With one or two such rows, the step was not yet found, and the firm kept the old price.
Those rows are now divided by the table's factor before the search. Two rounds after a threefold price, the expected cost had been 4.6% off (seed 1), and was then 1.4% off (seed 301).

The closed-loop tests had only input tokens. Running them once with output tokens found three regressions: a wrong cost unit was no longer flagged, a retired model's
rows were frozen as dollars, and its billed price was dropped. A fourth, in a sequential table, applied a cut twice in the round of its first token sums.

Rows without `output_tokens` fit shared factors on the answer and on the input price. In the closed-loop campaign, a few cheap rows of 55 input tokens joined 1,000 without a count, and the input factor fell to its floor of 0.05.
An 18,000-token prompt then seemed to cost 0.0008 USD instead of 0.018, and 4 follow-ups left their prompt cache for it. Both kinds of rows shared one output factor, so only the input price could explain their difference.
Each kind now has its own, and a listed input price keeps its prior deviation of 0.3 under an assumed split, where it had 2. With that run's dollar rows and 21 of its tables, the lowest input factor rose from 0.04 to 0.58.
We first widened the prior of the uncounted prompts' length. That fixed those rows too, but left 0.07 where the answers' costs vary enough to fix the output factor.

## Results

Regret times 1,000 of the first table with the blend, for 100 firms on vectors and tuning seed 1, from `python -m benchmarks.decisions.prices --firms 100`. Each cell has the commit before this design, and then this design alone.

| The firms have | Prices hidden | True prices stated | Error of the expected cost |
|---|---|---|---|
| List prices | 15.2, 15.1 | 15.2, 15.1 | 0.8%, 0.8% |
| Discounts on logged models | 13.6, 12.5 | 12.4, 12.5 | 8.2%, 0.9% |
| A prompt cache, logged or not | 14.8, 14.8 | 14.8, 14.8 | 2.2%, 1.2% |
| Both | 14.5, 12.2 | 15.9, 12.2 | 10.6%, 1.3% |
| Both, and half log no tokens | 16.0, 12.8 | 16.2, 12.2 | 18.8%, 5.9% |
| Both, and a tenth log tokens | 15.8, 14.7 | 14.7, 13.4 | 34.0%, 11.0% |
| Both, and none logs tokens | 15.0, 14.9 | 13.6, 13.6 | 11.2%, 11.2% |
| Discounts on untried models too | 17.7, 18.2 | 12.4, 12.4 | 12.7%, 12.8% |

The gain is nearly all the blend's. We expected more of the builder, but screening had already kept these discounts out of the shared table: its regret at list prices was 15.4, and is now 15.3, as without discounts. Over nine rounds with 24 firms (`benchmarks.year --size tiny`, seed 301), mean regret fell by 5% to 6% in each of `unchanged`, `prices`, `unentered-prices` and `expiry`.
On legal text with both (seed 301), regret went from 56.5 to 55.1, with stated prices from 59.0 to 55.1, and the error from 6.7% to 1.8%.
On RouterBench, whose logs have only input tokens, no variant fell, and one rose by 0.0002.
[Decisions](../docs/decisions.md#a-firms-own-prices) has the figures of the reported seeds.

## Faults that a second generator found

Eight firms with 800 to 1,200 rows and six models, generated without the simulator. Figures are the expected cost over the bill.

| History | Before | Cause and change |
|---|---|---|
| `build_table` gets other list prices for a model, 3 or 0.3 times the old ones | 0.33 or 3.3 with a blend, and with reused summaries in the shared table too | Token costs need no restating, so no change was recorded, and old bills passed for a discount or a surcharge. The change is now declared for those models too, and earlier bills are not compared with the new prices. A cluster was right, because `set-price` records a time |
| One firm's `input_tokens` are 1,000 times too high | 52 to 77 for every request without a length, as in 0.3.4 | Under 30 firms, none was trimmed from the mean length. A firm above 20 times the median is now left out |
| Two of a model's last three bills hold a fee of 9 times the tokens' price | 7 | The median of three rows passed the test for a step. Three rows must now be on its new side |
| A log without tokens, prompts of 10 times the typical length, and true `prices` | 0.16 to 0.21, and 0.95 to 1.02 without `prices` | Open. The logged dollars of a model with stated prices may not be its bills, so they are not used, and nothing else shows the lengths |

## What no upload can show

| Limit | One history | Another, with the same logs |
|---|---|---|
| A discount on a model that the firm has never used | The firm would pay the list price | It has a contract for half. Only `prices` or a first bill says so |
| With list prices but without tokens, a discount that all sources of a model have, and on no other | They pay half, and the others must expect twice their cost | Its answers are half as long for everyone |
| Without tokens, the prompt's share of a cost | The firm's prompts are long and its answers short | The reverse. A request that states its length then has another price |
| Without tokens, all prices are backdated into one upload | Its rows paid the doubled prices, so the table's costs must stay | They paid the old ones for requests of twice the length, so the costs must double |

**Second opinion,** from a model that did not write these arguments. The pairs do have equal logs, but none is inherent: the firm knows its contract, and the log's writer knew the tokens.
One fix also only moved its error. Without list prices, a discount of all of a model's sources had passed its test, and a discount on another model had failed. The uploads are equal, and the
two had only changed places. The builder has since returned to the first side, and `test_discount_on_another_model_counts_only_where_it_applies` keeps the other as a strict `xfail`.

## What a cost comes from in 0.4.0

Without `input_tokens`, a typical length applies, which leaves out firms with over 20 times the median firm's. Without `cached_tokens`, the usual share for that topic does: the firm's
with a [blend](../docs/decisions.md), and otherwise the cooperative's. `cached_tokens` counts up to the prompt's length, and for every model.

For accurate costs, the operator registers each model's list prices, and firms [log](../docs/logs.md) `input_tokens`, `cached_tokens`
and `output_tokens`. No firm's discount or cache then enters the shared table.

| What the federation has for a model | Its cost |
|---|---|
| List prices, and token counts from most of its firms, or from 5 with 2,000 rows | Tokens at the list prices. Dollar sums are not used |
| List prices, and `input_tokens` | The prompt at the list price. The logged dollars show what remains for the answer |
| List prices only | The same, with the prompt assumed to have been half of each logged cost |
| No list price, and `input_tokens` from 5 firms | Logged dollars, of which the prompt gets their slope on the tokens |
| No list price | Logged dollars, of which the prompt gets the same share as for the other models. Without any, the answer costs as much as 2,000 input tokens |

An assumed split does not change the cost of a request without `input_tokens`. Stating lengths lowered regret by 39% in five
simulated worlds (`python -m benchmarks.decisions.lengths --seeds 301 302 303 304 305`). They affect only the cost, because they
[do not predict quality](prompt-length.md) on RouterBench.

## The blend's prices from few bills and many dollars

Bills had counted only from 10% of a model's rows, so 30 bills at half price after 970 dollar rows were ignored. Three bills now give the price. The dollar rows paid either that or the list price, so they
confine the answers' length to an interval, and the rows with tokens choose within it. The two estimates are averaged by their row counts. Costs are within 10% for 30 to 2,700 bills among 3,000 rows, whether or not the discount is new.

The input price still reached its floor, for two reasons. Figures are the fitted input price over the true one.

| Version | Prompts of one length, and answers that vary more or less than the table's | A model beside one with 18 cheap long prompts |
|---|---|---|
| One shared factor, fitted to all rows | 0.04 to 2.99 | 0.33 |
| With a free term for the answers' variation | 0.97 to 1.05 | 0.33 |
| And a separate factor for the most informative model | 0.84 to 1.11 | 0.62 |
| Each model's slope is subtracted whole before the shared fit | Within 10% | 0.67 |
| **The shared fit sees only means, and each model's slope moves cost between its prompt and its answer** | Within 10% | 1.01 |

The first fit took the intercept of cost against the table's expected answer for the prompt's cost. Without noise, that outweighed any prior. Only a variation of the prompts' own lengths shows a price, and only
that model's. The median model's step then applies to the others, as a prompt cache would. In the two middle versions, the leak was the contrast between models' levels. Weights that depended on the expected answer made costs twice too high.

## The prompt's price without a list price

The client had dropped the sum of input tokens, although an operator could get it by registering any price. It now sends it for the same cells. The builder takes each source's slope of cost on tokens, within
regions and firms, and their median. That needs five sources and two standard errors, so that two false firms cannot set it. Prompts of 100 and 50,000 tokens then cost within 30% of the truth, for answers of 1 to 2,000 tokens.
The assumed half had made the short one 5 times too dear.

## Declared discounts, and why the mixture stays

`paid_shares` in the log config states what share of the list price a model's logged costs are. The client divides whole dollar sums by it at each release, so it also corrects earlier sums, and can be withdrawn.
It is separate from `prices`, because a firm with a discount may log list prices. The blend keeps the dollars as paid.

With that fact available, we meant to take all other dollars for list prices, and delete the mixture of discounts.

| Cost screening | Regret of the shared table, seeds 1 and 2 | With the blend |
|---|---|---|
| The mixture | 21.8, 16.7 | 16.8, 14.9 |
| None | 22.5, 16.6 | 17.2, 14.9 |

That is the scenario `no-tokens` with 100 firms. The gain is small, but without the mixture 20 sources of 23 that pay half and declare nothing set everyone's price. A default must be safe, so it stays.

| One history | Another with equal uploads | The table takes |
|---|---|---|
| Two of six sources of an unlisted model overstate its cost threefold | Four pay a third | The higher price, as provisional |
| All sources of an unlisted model pay half for another model only | They pay half for both | The higher price, as provisional |
| All sources pay half for one model alone | Its answers are half as long | The lower price, which is a known issue. Raising each cost under 75% of what the list price implies changed no regret here, but would price a low-effort variant like its siblings |

In the first, list prices decide, and in the others a declared share does.
