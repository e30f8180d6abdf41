# Two open faults of the blend's sample

Only a larger sample was tried. The other options were examined by reading.

## A large log's blend trails a regression on all of its rows

**Cause.** The blend holds 32,768 rows. In the test, a slope from a quarter of the rows has twice the error of one from all, whatever the estimator.

| Option | Why not |
|---|---|
| A larger default sample | Every node applies its blend to every table, in time that grows with the rows. `max_row_count` already allows it. With 131,072 rows, the test's loss of 0.0019 is gone, for three times the CPU time. A log of 520,000 rows then loses 0.0005, so the limit only moves |
| Sums over all rows for the linear term | The sample embeds only the texts that it may keep, and a node erases a client by dropping rows. Sums would end both |

**Test.** `test_large_log_on_an_uninformative_table_is_not_behind_its_own_regression`, expected to fail.

## Undeclared placeholders among real scores

**Cause.** The sample's rows equal those of models that pass 93% of this firm's queries; [firm-posterior.md](firm-posterior.md#limits-that-no-rule-removes) has the two histories.

| Option | Why not |
|---|---|
| Find long runs of one score in the file's order | An export that is sorted by score has them too, and the sample must not depend on the order |
| Omit a model's most common score | [Tried earlier](bug-blend-believes-graders.md), and it harmed firms with correct grades |

**Test.** `test_placeholder_of_1_among_many_grades_causes_no_preference`, expected to fail.
