# A sliding log uploaded only two thirds of its rows

**Found by** a review (by a model): with sliding logs, a persistent ledger had 1.45 times the regret of a new ledger on the same rows.

**How it showed.** We did not have that world, and built one with 60 firms, no timestamps, a price cut and a quality loss. The ratio was up to 1.26,
and reached 1.41 when the client was given no table, without which it cannot date its rows.

**Cause.** We had expected old evidence to outweigh new. It did not: at most 8% of an upload had left the log, and a build without the previous table was
as bad. With a tenth of the rows routed, where old sums are repeated, the persistent ledger was better than a new one in every round.

The uploads held only 57% to 74% of the rows in the log. After a model's first rows, an unrouted row waits until its own cluster fills a cell of 5 and a
group of 20. That suits a growing log. In a sliding one, the row leaves first, and more often the more topics a firm has.

**Fix.** Once over a tenth of a ledger's evaluations have left the log, unrouted rows are pooled over nearby clusters, as routed ones are. Uploads then held
80% to 96%. Where the whole log is replaced in each round, the ratios of rounds 2 to 4 went from 1.26, 1.09 and 1.01 to 1.05, 1.00 and 0.88. Where a third
is replaced, they stay at up to 1.16. On a real cluster with 60 topics per firm, the share went from 71% to 86%.

**What remains** is the ledger's purpose: a row that shared a sum with departed rows cannot be released again. Keeping such sums while any member is present
gave at most 1.12, and repeating all old sums gave 0.5 to 1.09. Both keep deleted rows in the uploads of firms that expect them to leave, so we took neither.

The rest is no noise. We replaced a third of every log in each round, without any event, in six more worlds (`default` and `rare-topics`, seeds 311 to 313). In rounds 3 to 6 the ratio
was 1.07 on average, from 0.97 to 1.22, and above 1 in 23 of 24 rounds. The uploads held 89% to 99% of a new ledger's rows.

**Later attempts.** Most missing rows are in cells whose cluster has lost its centroid: 2,630 of 36,000, against 883 in cells that lost most of their rows.

| Attempt | Share of a new ledger's rows (`default`, `rare-topics`) | Why it was not kept |
|---|---|---|
| None | 90%, 86% | |
| Cut no cell across the boundary of a batch | 90%, 86% | More rows wait instead |
| Keep a group while any member is present | 96%, 92% | Deleted rows stay in the centroids |
| Send a cell without a centroid as pooled, under the nearest one | 96%, 89% | Regret did not fall |

The last attempt ran with 30 firms in four worlds. Its regret in rounds 3 to 6 was 1.04, 1.01, 0.99 and 1.00 times that without it. So the number of rows alone does not explain the gap.

**Why those rows cannot return.** Let a released cell hold 5 rows, of which 3 leave the log. If the other 2 join a new sum with 3 new rows, the two sums differ by 3 old and 3 new rows, and
an evaluation is in two cells, which the ledger exists to prevent. Alone they are below the floor. The only other way to count them is to repeat the old sum, with its deleted rows. A new
ledger has no such limit, because it gives up that guarantee. The builder is not the cause: a build without the previous table was as bad.

**Who knew.** Since a cluster without a centroid merges into its neighbor, nearly all of the remaining loss is in the first upload's cells, which span several later rotations. In six worlds
with 3,000 rows, 106 to 170 present rows were in a retired cell after the first rotation, 161 to 425 after the second, and 0 to 11 after the third and fourth.

| History | The log | Right answer |
|---|---|---|
| The firm drops old rows to save space | The oldest third is gone | Repeat the sums, with their other rows |
| The firm drops them because their retention has ended | The same | Leave the sums out |

No cut can avoid this: the first logs of a firm that will drop the oldest third and of one that will drop the oldest half are equal too. The client leaves the sums out, and they return if the
rows do. The firm states the other case with `--expired-rounds N`, which used to apply only to a log with routed rows. With 2, the test's log omits no row. Its regret was not measured again.

**Cost.** More cells of such a firm are pooled.

**Test.** `tests/unit/policy/test_sliding_logs.py`: the share was 48% and 56%, and must exceed 80%.
`test_rows_that_shared_a_sum_with_dropped_rows_are_uploaded_only_with_those` has both histories.
