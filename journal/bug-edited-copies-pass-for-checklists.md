# Edited copies passed for a checklist and were released twice

**Found by** a reviewer (a model). It was a regression of 0.3.2.

**Symptom.** 600 uploaded rows were copied with new texts, scores, labels and timestamps. On real processes, the next upload held 1,083 evaluations. A second edited
copy beside its original was released too. Release 0.3.1 withheld both.

**Cause.** The client found the copies by their costs, and then exempted them as a [later matter of a checklist](bug-checklist-ids-withhold-rows.md). The two
logs can be equal byte for byte.

**Fix.** The exemption is removed. That upload now holds 600 evaluations.

**Cost.** Checklists whose questions have exactly the same cost or score in every matter are withheld as in 0.3.1, unless the first upload has two matters and the log keeps them.
Such checklists are a third of our 2,000 seeded histories, and few of those have such a copy:

| Rows | 0.3.2 | Without the exemption |
|---|---|---|
| Released twice | 70,146 | 69,875 |
| Wrongly withheld in unedited checklists with fixed costs or scores | 80,144 | 128,125 |
| Wrongly withheld in all other unedited logs | 8,926 | 8,937 |

**Test.** `test_redacted_and_regraded_copy_with_new_labels_and_timestamps_is_withheld` and `test_two_edited_copies_beside_their_originals_are_withheld` in
`tests/unit/client/test_relocated_rows.py`.
