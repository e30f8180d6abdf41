# A sequential table corrects a frozen prior

## The problem

When firms do not repeat their expired sums, the builder [updates the previous table](expiring-logs.md). Each period's rows entered a Kalman filter once,
and stayed for good, also after an erasure. [Two attempts](bug-erased-evidence-in-tables.md) to restart what an erasure touched raised regret by 20% to 55%, or
[ruined the table](bug-erasure-restarts-sequential-estimates.md). The filter also missed every row that arrived after its period: those of a firm that had been
absent, and most rows of small rounds, which wait for a cell of 5.

## Options

| Option | Objection |
|---|---|
| Uploads state the first round that held an erased sum, and the coordinator replays from the last table before it | Exact, but an erasure of old rows returns to an old table, which has forgotten every change of a model since. Needs a new disclosure, and `build_table` has no ancestors. Not built |
| The coordinator keeps each firm's expired sums | That is what the firm has turned off. Not built |
| The firm sends the sums to subtract | It would send erased data again. Not built |
| Keep the last fit as a prior, and compute the correction from each round's uploads anew | Forgets routed rows when they expire. **Built** |

The last needs no statement: the upload is the record of what the firm still shares. The table stores the prior's scores, margins and deviations, and the first
period that it lacks. Only a model's change alters the prior, and that must hold without the two firms that deviate most.

## What it costs

Expired routed rows no longer accumulate, which we expected to cost more than it did. Cells are the mean regret x 1,000 of rounds 8 to 14
(`benchmarks.year --size tiny --events expiry --expired-rounds 0 --rounds 14 --no-blend`; logs keep 6 rounds). The second row includes the [new spans](cadence.md).

| | Seed 311 | 312 | 313 |
|---|---|---|---|
| Filter | 19.5 | 15.7 | 18.5 |
| Prior and correction | 19.1 | 16.4 | 18.0 |

The filter let a firm's weight grow with every period, while one comparison over all periods caps it once. The drift of 0.02 logits per round depended on the cadence.
It is now one allowance of 0.05, which we did not tune.

## What did not work

- **Counting a model's first samples in a region only through the correction.** The prior of a model that is best in a new topic was wrong by 1.9 logits with a small
  stated error, and its rows were reported as a change (log Bayes factor 18.7). Twenty samples again replace such a prior.
- **Testing for changes against the prior.** A prior that underrated one model by 0.3 logits throughout passed for an improvement once five periods had added up, and regret rose from 17 to 25 for good
  (seed 313, which we then used to check the fix). Changes now show against the corrected table.
- **Quantizing the regions again in each round.** Centroids moved between regions, and the same uploads gave scores that differed by 0.02 logits. Regions now keep their vectors unless one is added.

## What stays

The prior holds the rows that it was fitted from. Let a region's mean be 0.5, from two firms with equal counts whose sums have expired. In one history they scored 0.3 and 0.7, and in
the other 0.7 and 0.3. After the first firm's erasure, the coordinator has the same table and the same uploads in both, and needs 0.7 in one and 0.3 in the other. A firm could tell
them apart only by sending a sum that it has withdrawn. So the prior stays or goes whole. Discarding it at each erasure would give 400 firms the regret of a fit to routed rows, 14 to 38 instead of 9 to 11, so the operator decides, with `table refit`. With the default, repeated sums, there is no prior.

A second model did not accept this as inherent. The firm knows that it has erased rows and could say so, and discarding the prior is then a safe side that is not taken. It is a trade-off against regret, so the known issue stays.

An automatic refit after a stated erasure was weighed again, and not built. In the tests' closed loop, it takes every firm's regret from 0.003 to 0.056 in the next table, and to 0.0005 three rounds later. Any one member could cause that,
and it would hide nothing, because the prior is a table that every member has received.

## What a sequential table keeps

Once over a third of that evidence is gone and routed rows have replaced it, **the coordinator corrects its last fit** instead
of making a new one, and sets `header.is_sequential`. The correction and the level of costs come from each round's uploads
alone, so later rows leave the table when they are erased or expire. The fit keeps the rows that it was made from, the first
results of later models and topics, and the changes of models. `fedrouter admin table refit` and the removal of a firm discard
it, and tables are then poor until firms evaluate several models on some queries again.
