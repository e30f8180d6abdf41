# A stored ledger missed rows that were redacted at the upgrade

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** 0.3.0 uploaded rows under a price factor. 400 of them were redacted, and the first upload after the upgrade
released them again.

**Cause.** The new search compares logged costs, but a stored ledger has only the divided ones for rows that no later
pass reads.

**Fix.** The exact search also runs with the new rows' divided costs, as 0.3.0 did, and so does the check during a
change of the embedder. It runs twice only under a price factor.

**Test.** `test_rows_of_an_earlier_format_are_recognized_by_their_divided_costs` in
`tests/unit/client/test_relocated_rows.py`.
