# What sums still reveal about one row

**Found by** a review of the docs (by a model). The last row of the table came from fixing the token sums.

## Fixed: a pooled cell had no bound on one member

A member's offset was limited relative to the center of its own cluster. A cluster without a centroid can hold a single query, so a
crafted prediction at that center passed unlimited: one member moved the cost offset by 70 rounding steps in place of 5. The limit is now
relative to the released cluster that represents the member. Test:
`test_offset_of_a_pooled_cell_is_limited_for_a_member_that_is_alone_in_its_cluster` in `tests/unit/client/test_period_sums.py`. The effect
on regret was not measured. Members of released clusters are unaffected.

## Open

Each has an expected failure in `tests/unit/client/test_known_leaks.py`. None of the options was built.

| Leak | Why it stays |
|---|---|
| A crafted table shows whether a known query is in a sum | An offset that no member can move is a constant, and corrects no selection bias. A trimmed mean hides one extreme member, but not a pair of known queries. The centroid allows the same test without any table. Only noise would bound it, and the uploads have none by design. |
| Backdated prices show the time of a cell's median row | Whether a cell is rescaled must depend on which side of the change its rows are. Never rescaling leaves their costs wrong by the whole factor. Rounding the rows' times to days would blur the answer, but misprice the rows of that day. |
| One extreme cost dominates its sum | Clipping it, or waiting for enough other rows, understates the mean cost of exactly the models with a heavy tail. The sum does not show whether one row or all five were expensive. |
| With outputs of one length, two models' cost sums give one prompt's length | Costs cannot be omitted like token sums. Cells would need the same queries on every model, which withholds each cell with one unscored answer and cannot be applied to frozen ones. |
