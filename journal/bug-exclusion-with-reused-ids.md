# An exclusion retired other clients' sums

**Found by** a review of the code (by a model).

**Symptom.** Each file numbered its rows from 0 as `query_id`. Excluding the client of one file retired, for good, the sums of the
other files.

**Cause.** Every query that had the ID of an excluded row was taken for that row, labeled late.

**Fix.** The ID no longer counts for a query that has a label of each excluded kind, unless that query lost a row and the ledger's IDs
are distinct. The search by embedding still finds a relabeled row. An unlabeled query with that ID is still retired, because nothing
shows whose it is. Sums that were retired earlier cannot be restored: their means were deleted.

**Test.** `test_exclusion_with_row_numbers_as_ids_keeps_the_sums_of_other_clients` in `tests/unit/client/test_withdrawn_rows.py`.
