# A real loss of quality can get a small firm's scores reversed

**Found by** an independent tester (a model), on real processes. Release 0.3.3 has it too. **Open.**

**How it shows.** Three firms have full logs. Eight upload 100 routed rows of one model per round, over 24 topics, and that model loses 0.4 of its quality. In the next round, one of the eight is
flagged as inverted, and its scores are reversed. That happened for 6 of 40 seeds through the Python API. A round later the flag was gone. In the tester's run, the table chose the right model in both rounds.

**Cause.** Such a firm has 2 or 3 cells, with different shares of rows from before the loss. The other firms' means differ little between those regions, so the cells can lie on a steep falling line by
chance. The test for an inversion takes that for 4 standard errors.

**Attempt.** An inversion explains a slope of -1, so we limited the slope to that in the test, for firms with under 10 cells.

| Firms that are reversed | Without the limit | With it |
|---|---|---|
| Worlds with a truthful one, of 40 | 6 | 1 |
| Inverted ones with 3 to 9 cells of three models, of 216 | 122 | 107 |
| Inverted ones with 2 to 8 cells of one model, of 216 | 47 | 35 |

A missed inversion lasts, whereas the false one ends after a round. We did not keep the limit.

**A limit of -2 is kept.** It applies to all firms, and the residual variance is that around the limited line, so a steep line
through two cells no longer has a residual of 0. The threshold now follows from the builder's false-positive rate and the firm count.
These are reversals in 200 constructed worlds each, with 8 firms:

| The small firm | Before | Now |
|---|---|---|
| True, with 2 or 3 cells of a model that has lost up to half its quality | 28 | 4 |
| Inverted, with 3 to 9 cells of three models | 190 | 191 |
| Inverted, with 2 to 8 cells of one model | 59 | 55 |

**Test.** `test_firm_with_few_cells_is_reversed_only_if_an_inversion_explains_its_scores` passes for a steep line. Its case with a slope
above -2 is expected to fail.
