# A sequential table loses its atoms when the logs shrink

**Found by** a review. **Open.**

**How it shows.** 80 firms have logs of 2,000 sums of phrases, and the table's regret is 0.012 with its atoms and 0.072 without. They then keep only routed rows, and do not repeat their expired sums.

| Routed rows per firm | Atoms | Regret | With the attempt |
|---|---|---|---|
| 2,000 | 364 | 0.017 | |
| 1,000 | 215 | 0.025 | |
| 700 | 194 | 0.040 | 0.040 |
| 500 | 0 | 0.076 | 0.068 |
| 250 | 0 | 0.073 | 0.094 |
| 2,000 again, after 250 | 0 | 0.070 | |

**Cause.** The prior keeps its regions and slopes, but each round learns the atoms from its own centroids. With few, the atoms form few groups, and those fail the check of the variance that they explain. Routed cells cannot confirm atoms, so they do not return.

**Attempt.** Keep the previous strength without that check (`_MIN_SHARED_SHARE = 0`). The dictionary itself is too poor by then, as the last column shows.

Copying the previous atoms was not built. They replace 85% of the other terms, so their frozen scores would hide a later change of a model in one topic, and their vectors would keep the phrases of erased rows.

**Test.** `test_sequential_table_keeps_its_atoms_when_the_logs_shrink`, an expected failure.
