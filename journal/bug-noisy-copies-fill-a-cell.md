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

**What no limit can fix.** Copies at cosine 0.99 to a query are at 0.98 to each other. Draw a compact topic's distinct queries from the same
distribution, and the two logs are equal, but one must be withheld and the other released. Withholding both drops such a topic
for good, because its later queries are as near to each other, so waiting does not help. A `query_id` separates them.

A second model does not accept this as inherent. The log's writer knows which rows are copies. The client releases them, although a [hold](row-identity.md) could withhold
them reversibly and ask the firm. The test's log also differs from a compact topic: its original is at cosine 0.99 to all 200 copies, and no member of a topic is its center.

**Failed attempt.** We raised the signature distance up to which members of a cell are copies. Any limit that stops them drops ordinary topics:

| Limit | Trials of 40 in which 200 copies at 0.99 outweigh 8 other queries | Votes of 1,800 in topics at cosine 0.975 | At 0.92 |
|---|---|---|---|
| Now | 40 | 1,728 | 1,789 |
| x 1.15 | 35 | 1,480 | 1,781 |
| x 1.3 | 17 | 1,273 | 1,643 |
| x 1.5 | 1 | 636 | 1,141 |

**Fix for 0.99: hold them.** A query is *anonymous* if it has no `query_id`, no text and no `row_identity = "embedding"`. Only those get the wide limit, of
cosine 0.98 between two copies in cells and 0.975 in groups. A copy that would lose its vote is held with the cause `near_copies`, so a compact topic loses nothing once
the firm answers or declares. Such a hold needs no whole ledger, because its rows are waiting ones.

The failed attempt also had a wrong scale. Subtracting the origin magnifies an angle by 1 to 2.5, and the limit took that factor from the cluster's center. Many copies
pull the origin toward themselves, so their factor is larger than their cluster's. A signature's distance to that of the origin gives each query's own factor, without a stored norm.

| Margin, in standard deviations | Trials of 600 in which copies at 0.99 fill or outweigh a cell | Held of 1,800 distinct queries, in topics at cosine 0.92 | At 0.93, with a large shared mean | At 0.85 |
|---|---|---|---|---|
| 1 | 16 | 0 | 0 | 0 |
| 1.5 | 4 | 1 | 12 | 0 |
| 2 | 1 | 12 | 35 | 0 |
| **2.5** | 0 | 68 | 86 | 0 |
| 3 | 0 | 201 | 292 | 0 |

On 100 other seeds, 2.5 gave 0 of 600 again, and held 40, 126 and 0. With a margin of 3, copies at 0.98 still filled a cell in 19 of 80 trials, so the limit has only moved, to below the
noise of the one real embedder that we measured. With that margin, a firm of the anisotropic world with 100,000 rows had 9,255 rows held and released 0.2% fewer votes: nearly all were
copies that had no vote before. The default world had no hold. Rows with distinct IDs keep the narrow limit, because their writer has stated that they differ.

A first upload of 500,000 anonymous rows (`benchmarks.client.summarize --cores 1`, three alternating runs on a busy machine) took 2.4 to 3.2 CPU s against 2.5 to 2.7. With the limits in a table and a
narrower filter in groups, it took 2.7 to 2.9 against 2.7 to 3.2.

**Cost of the first fix.** One firm of the anisotropic world has 0.1% fewer votes at 20,000 rows, and 0.4% fewer at 100,000. The default world has as many
as before.

**Test.** `test_many_copies_at_the_limit_of_the_signatures_fill_no_cell` in `tests/unit/client/test_near_copies.py`.

**Held copies in centroids.** Of 200 copies at cosine 0.98, 198 were held, but all were in a centroid, where ten groups of them gave that query's vector almost without noise. An unreleased group in which most members are
held now waits for the answer (`test_groups_of_held_near_copies_are_in_no_centroid_until_the_firm_answers`).

**Open.** A held copy among mostly distinct queries stays in its group, which is frozen before the cells show the copy. Withholding every such group would drop 19 other queries for each held one, and the
anisotropic world holds 9% of its rows. Cutting the groups again needs a second read and the whole ledger, in every round of such a log. That was not built. `test_vectors_of_held_near_copies_are_in_no_centroid` is an expected failure.

**Failed attempt for groups.** `benchmarks/alternatives/held_copies_and_erased_values.py` withholds each unreleased group that misses the floor without its held members. Its second rule subtracts only a held member that is near
another of its own group, which I expected to spare most groups. It spares almost none, because a cell and a group take the same neighbors in the log.

| Queries in centroids | Now | Without held members | Without those near a member |
|---|---|---|---|
| 200 distinct queries and 50 copies | 250 | 90 | 90 |
| 5,000 distinct queries with a large shared mean | 4,833 | 3,807 | 3,827 |
| 5,000 distinct queries in compact topics | 4,577 | 3,688 | 3,710 |

Both rules close the gap in the test's history. But a fifth of an honest log's vectors would wait, and after the true answer `--rewritten` 110 of the 200 distinct queries would never be in a centroid, since groups are never cut again.
What remains today is a group with at least half its members not held.
