# What sums still reveal about one row

**Found by** a review of the docs (by a model). The last leak came from fixing the token sums.

## Fixed: a pooled cell had no bound on one member

A member's offset was limited relative to the center of its own cluster. A cluster without a centroid can hold a single query, so a
crafted prediction at that center passed unlimited: one member moved the cost offset by 70 rounding steps in place of 5. The limit is now
relative to the released cluster that represents the member. Test:
`test_offset_of_a_pooled_cell_is_limited_for_a_member_that_is_alone_in_its_cluster` in `tests/unit/client/test_period_sums.py`. The effect
on regret was not measured. Members of released clusters are unaffected.

## Open

The first is an expected failure, and [not inherent](privacy-limits.md#second-opinion). [Token sums](token-sums.md) later closed the other two.
[Extreme costs](bug-extreme-cost-dominates-sum.md) are fixed.

**A crafted table shows whether a known query is in a sum.** Any two sets of queries are linked by a chain of single replacements. So if no
replacement can move an offset, the offset is a constant, and corrects no selection bias. Without offsets, regret
[was 20.7 in place of 10.8](learning-in-operation.md#what-each-part-gains). That would not even close the leak: someone who has the exact
embedding can test the centroid for it, without any table. Only noise in every sum would bound it, and the uploads have none by design.

We built a limit of each member's offset to the second-lowest and second-highest of its cell. It stops the test's table, but not the leak, so it was not kept:

| Of 100 cells, those whose offset changes with | Now | With the limit |
|---|---|---|
| One known query, in a region of its own | 100 | 0 |
| One known query, and two regions that halve its topic | 75 | 73 |
| Two known queries | 100 | 100 |

Mean regret x 1,000 over 8 rounds (`benchmarks.year --size tiny`, seeds 311 to 314) was 20.49 with the limit and 20.35 without.

**Backdated prices show the times of a cell's rows.** A change dated before all rows must rescale the cell, and one dated after them must
not. So some date between its first and last row changes the answer, and bisection finds it. Withholding the cell is an answer too.
Never rescaling leaves costs wrong by the whole factor, and withholding every cell at any backdating erases the model's evidence. Rounding
times to days would still show that row's day, and misprice the rows of that day.

A prototype rescaled each cell as if its rows had evenly spaced times with the true mean and standard deviation. A price just before and just after a row then gave equal sums in 20 of 20 logs, against
none now. But a price that was entered before the cell was frozen still showed the difference in all 20. And those times can lie after the last row, so an ordinary price change that followed all rows
left out 25 of 3,000 evaluations, against none now. It was not kept.

**With outputs of one length, two models' cost sums give one prompt's length.** Costs cannot be omitted like token sums, so a later
model's cells would have to hold exactly the queries of the first model's. We counted what two such rules keep, in a ledger with 3,000
queries on a first model:

| The second model has | Released now | Without its cells that overlap partly | With cells cut along the first model's |
|---|---|---|---|
| 97% of the queries | 2,909 | 1,455 | 2,554 |
| A sample of 10%, as from `calibrate` | 315 | 0 | 0 |

Both end the grading of samples on untried models, so neither was kept. Limiting them to costs that follow the prompt does not help,
because all costs of long prompts do.

A prototype gave the members of partly overlapping cells secret random weights with a mean of 1. These are 200 logs like the test's:

| Weights vary by up to | Correlation of the difference with the row's cost | Error of the second model's total: standard deviation, worst |
|---|---|---|
| 0 (now) | 1.00 | 0 |
| 10% | 0.98 | 0.8%, 2.0% |
| 30% | 0.85 | 2.5%, 6.6% |
| 100% | 0.42 | 9.1%, 34% |

Weights that hide the row misstate the cost of a little-tried model, so it was not kept.
