# Noisy copies of one query filled a cell

**Found by** a review of the journal (by a model).

**Symptom.** Without `query_id`, 10 to 200 copies at cosine 0.995 to one query formed a cell of their own in 6 of 120 trials.

**Cause.** A copy was compared only with the cell's distinct members, by signatures. Among 200 copies, the signatures' noise puts a few
beyond the limit.

**Fix.** Once a member has four copies, a new evaluation is compared with those too, up to 32 per cell.

| Copies are compared from | Trials of 120 with a cell, at 0.995 | At 0.99 | Votes of 600 in compact topics, 3 seeds |
|---|---|---|---|
| Never (before) | 6 | 43 | 561, 585, 583 |
| The first | 0 | 15 | 519, 538, 544 |
| The second | 0 | 16 | 536, 546, 572 |
| **The fourth** | 0 | 19 | 560, 585, 583 |

**What no rule can fix.** Copies at cosine 0.99 to a query are at 0.98 to each other. Draw a compact topic's distinct queries from the same
distribution, and the two logs are equal, but one must be withheld and the other released. Withholding both drops such a topic
for good, because its later queries are as near to each other, so waiting does not help. A `query_id` separates them. `test_copies_at_cosine_0_99_without_query_id_do_not_outweigh_other_queries` is an
expected failure in `tests/unit/client/test_known_leaks.py`.

A second model does not accept this as inherent. The log's writer knows which rows are copies. The client releases them, although a [hold](row-identity.md) could withhold
them reversibly and ask the firm. The test's log also differs from a compact topic: its original is at cosine 0.99 to all 200 copies, and no member of a topic is its center.

**Failed attempt.** We raised the signature distance up to which members of a cell are copies. Any limit that stops them drops ordinary topics:

| Limit | Trials of 40 in which 200 copies at 0.99 outweigh 8 other queries | Votes of 1,800 in topics at cosine 0.975 | At 0.92 |
|---|---|---|---|
| Now | 40 | 1,728 | 1,789 |
| x 1.15 | 35 | 1,480 | 1,781 |
| x 1.3 | 17 | 1,273 | 1,643 |
| x 1.5 | 1 | 636 | 1,141 |

**Cost.** One firm of the anisotropic world has 0.1% fewer votes at 20,000 rows, and 0.4% fewer at 100,000. The default world has as many
as before.

**Test.** `test_many_copies_at_the_limit_of_the_signatures_fill_no_cell` in `tests/unit/client/test_near_copies.py`.
