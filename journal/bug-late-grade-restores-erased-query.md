# A later grade stored an erased query again

**Found by** an independent tester (a model).

**How it showed.** A decision got its matter only with its first grade. After the audit log had rotated and the matter was erased,
a second grade without the label was acknowledged, and the embedding was in `feedback/` again.

**Cause.** The erasure did not record the ID of a row with an erased label, because the label would refuse later feedback. That
holds only for a label inside the decision ID.

**Fix.** The erasure records the ID of each such row on all nodes, in one write before it changes any record. The IDs of rows that
release 0.3.0 erased are gone, so those cannot be repaired.

**Cost.** About 20 bytes in `erased-identifiers.json` for each erased row.

**Test.** `test_grade_without_the_label_cannot_bring_back_a_query_whose_audit_record_is_gone`.
