# An exclusion missed deleted rows whose label only may name the client

**Found by** an independent tester (a model).

**Symptom.** Rows labeled `Acme, Beta` were uploaded and then deleted, and Acme was excluded. All 40 stayed in the
upload.

**Cause.** An exclusion also matches tags and parts of a label, but the ledger recorded only the certain labels.

**Fix.** The ledger keeps the other values' hashes in a table that only exclusions use, at 12 bytes each. The columns
for users and tags are now read before the first exclusion too. Passing them as copies of the row was rejected, because
each copy repeats the embedding. A stored ledger learns them only for the rows that are still in the log.

**Test.** `test_exclusion_reaches_a_deleted_row_whose_label_only_may_name_the_client` in
`tests/unit/client/test_withdrawn_rows.py`.
