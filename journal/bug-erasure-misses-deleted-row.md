# An erasure missed a row that was labeled and then deleted

**Found by** a review of the docs (by a model).

**Symptom.** A row was uploaded without a client, got one later, and was deleted before the next upload. After `erase --client`, its
sums stayed in every upload. Likewise `unlabeled_rows = "exclude"` did not reach the sums of unlabeled rows that had been rotated out.

**Cause.** No pass ever read the label, and a few deleted rows change no sum.

**Fix.** The ledger records which kinds of label each evaluation had. After an erasure by client or matter, a sum is left out while it
holds an absent row that never had such a label and that no pass has read since. With exclusions, the same holds for every absent
unlabeled row, unless `unlabeled_rows` is `keep`. The sum returns with the row.

Having `erase` read the log was rejected: the firm may delete the rows first.

**A replaced label.** A row that was uploaded as Beta's, relabeled as Acme's and deleted looks like a deleted row of Beta. So the first pass after an
erasure now forgets the labels of the rows that have just left, unless at least 20 of the oldest rows left, which is a rotation. That covers a firm that
relabels, erases and deletes between two uploads. The table shows the evaluations uploaded after one client was erased from 3,000 labeled rows.

| Also deleted in that round | Before | Now |
|---|---|---|
| Nothing, or that client's rows | 2,755 | 2,755 |
| The oldest third, with as many new rows | 2,752 | 2,752 |
| A random 0.2% | 2,755 | 2,691 |
| A random 5% | 2,750 | 1,244 |

Without the exception for rotations, the second case gave 2,013.

**What no rule can fix.** If the row left in an earlier round or with a rotation, only
withholding every deleted or rotated row at each erasure would cover it, and for good, because no later log holds the label. We tried
that. After a rotation, it removed all expired sums, which nothing can replace. So it was not kept, and
the limit is [inherent](erasure-log.md#what-nobody-recorded). Erasing such a row by `--query-id` works.

**Cost.** A firm loses the sums of its unlabeled, rotated rows at its first erasure by client or matter.

**Test.** `tests/unit/client/test_withdrawn_rows.py`.
