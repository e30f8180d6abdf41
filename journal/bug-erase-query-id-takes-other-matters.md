# `erase --query-id` deleted the records of other matters

**Found by** an independent tester (a model).

**How it showed.** Ten matters asked the same query. Erasing one decision called the other nine unattributed, and `--unattributed
erase` deleted their feedback and audited queries.

**Cause.** A record was protected if it had another identifier of each erased kind. No record counts as having another query ID,
so none was protected. In a blend, `--unattributed erase` ignored labels altogether.

**Fix.** Any client or matter protects a record from the erasure of another query ID, and blends follow the same rule.

**Cost.** A query ID from the firm's own log no longer reaches a labeled record on a node. Its decision ID, client or matter does.

**Test.** `test_erasure_of_a_decision_keeps_the_same_query_under_other_labels`.
