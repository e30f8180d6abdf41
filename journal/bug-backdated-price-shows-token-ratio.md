# A backdated price showed one row's token ratio (partly open)

**Found by** a review of the docs (by a model).

**Symptom.** The operator backdated a halved input price. For a sum of one cell, the ratio of the two uploads gave one row's share of
output cost to within 0.01.

**Cause.** The cell was scaled by the median of its rows' ratios, which is the ratio of one row.

**Fix.** It is scaled by their geometric mean, rounded to 3 digits. That also fits more cells: in 12 seeded histories with 19,200 rows,
the last uploads lacked 3,170 rows with the median and 2,724 now.

**Failed attempts.** The arithmetic mean misstated one test's cell by 5.5%, above its limit of 5%. The typical request's factor depends on
no row, but understated simulated costs by 12%, and by 32% with long prompts.

**Still open.** An operator who finds [a row's time](bug-what-sums-still-reveal.md) can give that moment alone another list price. The
other rows' ratios are then known, and the mean gives this row's share to about 0.04. Such prices are in the table that every member
receives. A ratio from the cell's token totals would close this, but the ledger keeps no output tokens. That was not built.

**Test.** `test_large_backdated_price_change_does_not_expose_the_token_ratio_of_a_row` in `tests/unit/client/test_crafted_prices.py`, and
the expected failure after it.
