# Erased unattributed feedback stayed in later uploads

**Found by** an independent tester (a model).

**How it showed.** 200 questions were each asked twice, and only the second answers were graded and uploaded. Erasing the first IDs with `--unattributed erase` deleted those 200 feedback rows,
but listed no upload. They were the log's oldest, so later uploads kept their sums as those of rotated rows.

**Cause.** The ledger learned only the IDs of attributed decisions.

**Fix.** Once the firm has chosen to erase them, and before any node changes, the unattributed decisions are erased from the ledger too, or stored as pending without one.

**Cost.** One more read of the nodes' files, and a second erasure in `client history`.

**Test.** `test_erased_unattributed_feedback_leaves_the_uploaded_sums`.
