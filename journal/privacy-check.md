# An independent check of the sums, and what it changed

## Problem

The ledger's rule is that every transmitted value is a sum of whole groups or cells. Sums by period, list prices and changes
of the embedder were added to it. This check tried to isolate fewer than 20 queries or 5 evaluations from all of a firm's
uploads, on generated logs.

## What held

| Attempt | Result |
|---|---|
| 199 random histories of 25 rounds: 5 written by release 0.2.1, 4 in summary version 1, then version 2 with new tables, changes of the embedder, late list prices and token counts, edits, repeats, rotation, erasure and raised floors | No combination of their 4,781 uploads isolates too few. Offsets add no equation. |
| A running 0.2.1 coordinator with the old client, then the new one, then upgraded itself | No leak in 6 uploads. |
| Every byte from a client and a gateway to the coordinator, through a recording relay | Besides uploads: sequence numbers, receipts, the signed changes, node names and table proofs. |

`test_release_privacy.py` now has those operations, except for running 0.2.1, and `test_confidentiality.py` has the relay.
That search sees only which rows a sum covers. Every leak below came from a weight, or from a row that lost its identity.

## Weights

Each row is a test in `tests/unit/client/test_reweighted_sums.py` that failed before its fix.

| Leak | Fix |
|---|---|
| Backdated factors of 2 and, for the last row, 2.001 passed as one common factor. Two uploads gave that row's cost, 0.008677, and this could be repeated for each row. | The frozen values are multiplied by the median ratio. The ratio of the two sums would leak as before. |
| Five different factors in a cell passed as safe, because "an observer cannot know" single ratios. The operator sets them. | No other correction of cost for a cell that spans a price change. |
| A factor of 0.001 for one second made a sum the cost of one row. With a repeated row and 0.000001, a total of 0.10 became 3,347. | Cells are cut within bands of factors, 16 times wide. A repeat's factor is at least a sixteenth of its first row's. |
| Five of six scores were inverted or moved to another scale. Only common ratios were checked. | Lines with an intercept are checked too. |
| A factor covered 11 of a merged cell's 21 costs. That leaves one if 10 of them were ever sent as a sum of their own. | A rule must cover the whole cell. |

[bug-price-change-retires-cells.md](bug-price-change-retires-cells.md) later replaced the rules on cells that span a price change.

Cutting cells at every price change would be simpler, but strands up to 4 rows per cluster and model each time.
Accepting only common factors would retire every regraded cell. Neither was built.

A second check, which also chose the pool and the tables, found these. The tests are `test_crafted_prices.py` and
`test_renamed_models.py`.

| Leak | Fix |
|---|---|
| Bands used the typical request's factor, but a row's own factor came from its token counts and had no bound. With a registered price of 1e-9, one upload gave a row's exact `input_tokens`. | A row's factor stays within 2 times the typical one, and bands are 4 times wide, so factors from 0.5 to 2 strand no row. |
| A cell was frozen under five different factors, which the operator then withdrew. The correction passed, and gave one cost within 1%. | A cell that has ever spanned a price change is marked. |
| The median ratio is one row's ratio, and showed that row's share of output tokens to 0.00003. | It is rounded to three digits, unless all ratios are equal. Whether a correction is accepted still shows one bit per round. |
| Rows that an alias or a new model credited to another model were cut anew, with a waiting row. Two uploads gave that row's exact score. This needs no malice. | A cell moves whole, with its frozen values. Withholding all moved rows would be simpler, but a corrected alias would then lose the model's evidence. Withholding every new evaluation of a query with an absent one would lose a firm's test set whenever it is run on new models. |
| That fix missed waiting rows that returned to their first model, and rows that a log holds under two names at once. | Both count as renamed. Rows that are present twice must agree in score and cost for 95% of the two models' shared queries, because single equal results are common with binary scores. |
| The tolerance for an edit was 0.000001 plus 2%. Ten backdated price changes of about 2% bisected a cell's median cost to 0.1%, by whether the cell retired. | The tolerance is the larger of the two, so this works only for costs below 0.00005. |

## Rows that return with another embedding

[bug-relocated-rows.md](bug-relocated-rows.md) later widened this search.

Release 0.2.1 embedded a Gemini request as raw JSON, and the new reader extracts its text. In a log of 60 rows without IDs, 29
such rows looked new, and 19 were released again at once. A row that was absent at a change of the embedder also looked new on
its return, and so would a redacted text.

| Option | Result |
|---|---|
| Keep the old text rule and every old embedder, and embed each new row with them too | Exact, but only for those two causes, and a hosted embedder may be gone. Not built. |
| Withhold every new row that has the model, score and cost of an absent one | With binary scores and default costs, one rotation withholds everything. Not built. |
| **Require those values and a timestamp, an ID, or a run of neighbors** | Chosen. The run is long enough for a false match in about 1 of 10,000 runs, given how often the ledger's own values collide. |

All 29 rows are now withheld. When 50,000 of 500,000 rows rotate, the false matches are 0 with continuous values, 12 with binary
scores and 5,000 costs, and 24 with binary scores and one cost. Each also retires its new group. The search added 0.10 to 0.11
CPU seconds to that round (one run each). Withheld rows are lost as evidence; a match is too uncertain to link them.

## The embedder

The operator could change the embedder without any firm's consent. With a static model that has one coordinate for each of
1,000 words, a centroid of 20 queries showed all 364 of their words. Words of one query share a weight, which separated more
than half the words of 9 of the 20 queries. No test of a model's weights can rule that out, because a rotation hides it. So the
firm must now accept each change. How well words can be guessed from the default model's centroids was not measured.

## Erasure

| Fault on a running cluster | Fix |
|---|---|
| A blend kept a row of `Joint; Erased`, because it stores the first label | Such rows are marked, and go by their embedding. |
| A request with that label kept its feedback, audit and usage records, and went to the judge despite an exclusion | Erasure and the judge split labels as the log reader does. |
| Every erasure deleted the state directory's whole blend | It is rewritten like any other. |

Reading the code showed one more: a change of the embedder replaced the signatures by which an erasure finds unlabeled records.
The ledger now keeps them, at 32 bytes per query and change.
