# What sums still reveal about one row

**Found by** a review of the docs (by a model). The last leak came from fixing the token sums.

## Fixed: a pooled cell had no bound on one member

A member's offset was limited relative to the center of its own cluster. A cluster without a centroid can hold a single query, so a
crafted prediction at that center passed unlimited: one member moved the cost offset by 70 rounding steps in place of 5. The limit is now
relative to the released cluster that represents the member. Test:
`test_offset_of_a_pooled_cell_is_limited_for_a_member_that_is_alone_in_its_cluster` in `tests/unit/client/test_period_sums.py`. The effect
on regret was not measured. Members of released clusters are unaffected.

## Open

Each has an expected failure in `tests/unit/client/test_known_leaks.py`. [Extreme costs](bug-extreme-cost-dominates-sum.md) are fixed.

**A crafted table shows whether a known query is in a sum.** Any two sets of queries are linked by a chain of single replacements. So if no
replacement can move an offset, the offset is a constant, and corrects no selection bias. Without offsets, regret
[was 20.7 in place of 10.8](learning-in-operation.md#what-each-part-gains). That would not even close the leak: someone who has the exact
embedding can test the centroid for it, without any table. Only noise in every sum would bound it, and the uploads have none by design.

**Backdated prices show the times of a cell's rows.** A change dated before all rows must rescale the cell, and one dated after them must
not. So some date between its first and last row changes the answer, and bisection finds it. Withholding the cell is an answer too.
Never rescaling leaves costs wrong by the whole factor, and withholding every cell at any backdating erases the model's evidence. Rounding
times to days would still show that row's day, and misprice the rows of that day.

**With outputs of one length, two models' cost sums give one prompt's length.** Costs cannot be omitted like token sums, so a later
model's cells would have to hold exactly the queries of the first model's. We counted what two such rules keep, in a ledger with 3,000
queries on a first model:

| The second model has | Released now | Without its cells that overlap partly | With cells cut along the first model's |
|---|---|---|---|
| 97% of the queries | 2,909 | 1,455 | 2,554 |
| A sample of 10%, as from `calibrate` | 315 | 0 | 0 |

Both end the grading of samples on untried models, so neither was kept. Limiting them to costs that follow the prompt does not help,
because all costs of long prompts do.
