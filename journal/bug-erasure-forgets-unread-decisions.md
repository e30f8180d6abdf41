# An erased matter's decisions were uploaded if no pass had read them

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** An application sent `matter` with each request, and logged its scores under the decision ID alone. 200
decisions were made after the last upload, erased by matter, and then uploaded.

**Cause.** The erasure used the nodes' decision IDs only to find queries that the ledger knew, and then deleted the
records that linked them to the matter.

**Fix.** The ledger and `restrictions.json` keep the hashes of the other IDs, and every reader of the log treats them as
erased. They are kept apart from the erased identifiers, which later erasures apply to nodes: there, such an ID may also
be on another matter's record.

**Cost.** One hash for each such decision, in both files.

**Test.** `test_erased_decisions_that_no_pass_has_read_are_withheld` in `tests/unit/client/test_withdrawn_rows.py`.
