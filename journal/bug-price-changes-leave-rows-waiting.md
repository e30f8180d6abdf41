# Rows from before a price change wait for good (open)

**Found by** an independent tester.

**How it showed.** With frequent price changes and small rounds, about half of a log's new rows were never uploaded. They stay in `waiting_evaluation_count`.

**Cause.** No cell spans a known price change, because the operator could otherwise weight one member against the others. Unrouted rows that follow a first log wait until their cluster fills a cell,
and after a price change no row with their price follows.

**Attempt.** We pooled such rows with those of the nearest clusters, like a model's first rows. It takes five lines: `CostBases` marks the members whose first price interval has ended, and
`CellCutter._freeze_members` adds them to `is_poolable`. Each cell keeps its floor and its one price.

The log has 900 rows, then 12 small rounds, then a round of 3,000 rows. One of its three models changes its price. The figures are the shares of that model's rows from the small rounds that are in no cell at the end, over three seeds.

| Rows per round | Price change | With timestamps | Pooled | Without timestamps | Pooled |
|---|---|---|---|---|---|
| 100 | Never | Under 1% | Under 1% | Under 1% | Under 1% |
| 100 | Every fourth round | 36% | 1% to 2% | 53% to 61% | 3% to 5% |
| 100 | Every round | 82% to 84% | 5% to 8% | 90% to 93% | 6% to 8% |
| 400 | Every round | 67% to 70% | 3% to 5% | 72% to 76% | 2% |

**Why it is not used.** It passed the test below and six unit test files on prices and leaks, but that does not show that it is safe. The operator chooses the times of the price changes. With pooling, it could
make one cell of any five consecutive rows of a model, whereas today they must also share a cluster. We did not analyze what that reveals. Nor did we measure the regret with more pooled cells, or run the other tests that change a price.
A later fix can still release the waiting rows that the log has kept.

A lower floor, and cells that span a price change, were not tried, because both weaken the privacy rules.

**Test.** The strict xfail `test_rows_of_small_rounds_are_uploaded_once_a_large_round_follows`. Its case without price changes passes.
