# A backdated price showed one row's token ratio

**Found by** a review of the docs (by a model).

**Symptom.** The operator backdated a halved input price. For a sum of one cell, the ratio of the two uploads gave one row's share of
output cost to within 0.01.

**Cause.** The cell was scaled by the median of its rows' ratios, which is the ratio of one row.

**Fix.** It is scaled by their geometric mean, rounded to 3 digits. That also fits more cells: in 12 seeded histories with 19,200 rows,
the last uploads lacked 3,170 rows with the median and 2,724 now.

**Failed attempts.** The arithmetic mean misstated one test's cell by 5.5%, above its limit of 5%. The typical request's factor depends on
no row, but understated simulated costs by 12%, and by 32% with long prompts.

## A price for the time of one row

**Symptom.** An operator who had found [a row's time](bug-what-sums-still-reveal.md) gave that moment alone another list price. The
other rows' ratios were then known, and the mean gave this row's share to about 0.04.

**Fix.** In that mean, and in the tests of whether a cell is scaled or left out, a row now has the geometric mean factor of all its cell's
rows at the prices of its own time. The result is the same whichever row the price is aimed at. The ledger keeps each evaluation's share of output tokens,
so deleting a row changes nothing.

**Failed attempts.** The factor of the cell's mean token mix, and then the geometric mean alone, both scaled cells that used to wait. If the firm
recomputed its costs a round later, the uploads lacked 3,474 of 19,200 rows in place of 3,187. Such costs are now recognized up to the cell's scale, which gives 3,131.

**Cost.** Ledger format 4 has 8 more bytes per evaluation, and the first pass after the upgrade reads the whole log. A price that is backdated just
before that pass is still applied in the old way. For a query that was repeated with other token counts, the correction uses the first row's counts,
so it is only approximate.

**Test.** The tests of token ratios and of prices for the time of one row in `tests/unit/client/test_crafted_prices.py`.
