# Question numbers as IDs can withhold every later row (open)

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** `query_id` is a question's number in a checklist, and each question has a typical cost. If the first upload
holds one matter, every later matter is withheld, without an error. After `reset-ledger`, uploads fail because no row
can be released. Release 0.3.0 released those rows.

**Cause.** A new row with the ID and about the cost of an earlier one counts as that row, redacted and regraded. IDs
that several queries have are ignored, but withheld queries do not count toward that, so the IDs never become shared.

**Why it is open.** Counting withheld queries would release a row on its second redaction. Requiring an exact cost would
release a redacted, regraded and rounded copy. Neither was built: where the client cannot tell whether it has released a
row, it withholds it. Distinct timestamps might tell the two apart. Until then, give each query its own ID, or omit the
column.

**Test.** `test_second_matter_of_a_checklist_with_typical_costs_is_released` in
`tests/unit/client/test_relocated_rows.py`, which is expected to fail.
