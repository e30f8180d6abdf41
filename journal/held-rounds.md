# An implausible table is held, and a rollback stays

## The problem

A judge that all firms share broke. The builder took that for a loss of every model in use and moved the traffic to those without new grades. Quality fell from 0.93 to 0.57, and nothing was flagged, because
screening compares firms with each other. `table republish` helped for one round, since the next uploads held the same grades.

## What is held

The uploads cannot say whether the models or the judge changed. So the coordinator takes the safe side reversibly, and the operator states the fact.

The new table is compared with the one in force at the centroids of the latest evaluations. An estimate has changed if it moved by 0.04 plus twice its error. With the most affected model set aside, a round is held if 40% of the other
models' evaluations fell, or rose. With two set aside, the same holds for inverted scores and for threefold costs, so two models may swap places. New models and new topics are left out.

| Option | Objection |
|---|---|
| The share of traffic that moves | One model that degrades, or a good new one, moves most of it |
| Weigh all models and regions alike | Only the models in use get new grades, so a broken judge changes a minority of the estimates. Not built |
| Any large change in either direction | Built first. It held rounds of the fault tests, whose scores are random in each round. Requiring a move toward one minus the old value held none of 144 such rounds |

**Small rounds defeated the first version.** With 36 grades per round, a judge that gave a tenth of each score was reported one model at a time over 16 rounds, and none was held. Changes that overlap in time now count together, back to the last approval.
Four such runs were held at the second or third table with a report, and two with one degraded model never. The first of those tables is still published: while only one model's rows have filled their cells, the uploads equal those of a world in which only that model got worse. A second model, which did not write this, agrees that no rule can hold that table and publish the other.

## Results

`benchmarks.year.holds` has 24 firms. The thresholds were set before any run, and tried on seeds 1 and 2. On seeds 302 and 303, none of 132 ordinary rounds was held, which bounds the rate only to about 2%. An earlier run without the rule for small rounds had none in 117.
Cells are the regret of the damaged table as a multiple of the true one's, over five families.

| The judge's fault in one period | Regret | Held |
|---|---|---|
| Inverts the scores | 2.4 to 15.3 | 5 of 5 |
| Gives a tenth | 2.4 to 20.5 | 5 of 5 |
| Always gives 1 | 2.2 to 6.6 | 5 of 5 |
| Gives random scores | 2.4 to 8.9 | 5 of 5 |
| Gives 0 to 30% of the answers | 2.2 to 5.8 | 5 of 5 |
| Gives 0.2 less | 1.9 to 5.9 | 5 of 5 |
| Gives 0.1 less | 1.3 to 2.8 | 4 of 5; the other had 1.5 |
| Gives 0.1 more | 1.1 to 1.5 | None |

With 400 firms of 256 centroids, the check takes 0.3 CPU seconds beside a build of 21.

## Approval builds again

No held table is stored. `round approve` returns the round to `sealed` and records the operator, and the next build skips the check. It thereby uses the pool, prices and revocations of that moment
through the ordinary path, at the cost of one more build. It needs 60% coverage without the revoked firms.

## Discarding periods

A rejected round's grades are frozen in the firms' ledgers, so every later round would be held too. The change log therefore records ranges of table versions, and clients omit the cells of those periods, as they omit those of a retired model.
That is reversible. The rejection publishes a new version, which ends the period, so grades from the repaired judge count.

Dropping the sums in the builder would need every client to keep those periods apart, also across a change of the embedder. A cell has the period of its middle row, so a few rows on either side of a boundary go the wrong way.

An unrouted row had the period of its first upload, whatever its timestamp. When two of five firms missed the held round, their faulty rows arrived after the discarded range had ended, and a quality of 0.679 was published as 0.584, with no hold or flag. A version is a time, so a new row whose timestamp is in a discarded range now joins that range. So does one without a timestamp if the firm took part in no round of the range, which the round IDs in its ledger show. Both variants of that history now publish within 0.03 of the true quality.

A rollback logs the old table's price history as commands. A later entry with the old price would leave the mistyped one in force for the time between, and clients would divide the true costs of that time by it.

## Decisions are commands

A refit only changed a field of the store, and a rollback existed only as its table. A restore thus lost the first, and the second unless a node held that table. Both are now commands, as are approvals and rejections, which `history` therefore lists. A recovery takes the estimates that the latest such command names, unless a later round or choice has replaced them. Logging the table itself was the alternative, and would put megabytes into every member's copy of the log.

The check of an implausible price moved from the command line into the store's transaction. It applies the change, compares, and fails, so it also closes the gap between a preview and its change.

## Holds in the fault campaigns

The campaigns could reject a hold, but their random scores were never held. My first attempt scaled one round's scores, and held nothing in 23 rounds: a restore refused that round, and the check looks only at the latest period, which those uploads did not name. The raw firms now send a tenth of their scores, in the current period, until a round is held, and every other hold is approved. Three campaigns had 8 holds, approved 5 and found no violation.

## A whole year

Over 16 rounds of all 19 events on seeds 304 and 305, none of 570 ordinary rounds was held, which bounds the rate to 0.5% at 95% confidence if rounds are independent.
All 12 damaged tables that doubled the regret were held, and the worst published one had 1.62 times the true one's. No threshold changed.
