# An erasure deleted a matter's feedback and kept its sums

**Found by** an independent tester (a model).

**Symptom.** 400 unlabeled grades were uploaded, and a second grader then named a matter for three of them. `erase --matter` deleted
those rows from the node, listed no upload, and the next upload still released all 400 queries.

**Cause.** The ledger was searched only for the given identifiers. The node's records were the only link from the matter to the
decisions, and the command deleted them.

**Fix.** Before anything changes, the command collects the decision IDs that the nodes attribute to the identifiers, and erases those
queries in the ledger too. The ledger is saved first, so an interrupted run can be repeated.

**Repair.** The link is gone after such an erasure. Repeating it withholds the sums of the rows that never had such a label and are now
absent; see [bug-erasure-misses-deleted-row.md](bug-erasure-misses-deleted-row.md).

**Cost.** One more read of each node's feedback and audit log.

**Test.** `test_label_from_a_later_grade_reaches_the_uploaded_sums` in `tests/unit/router/test_erase_command.py`.
