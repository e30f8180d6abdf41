# Redacted rows were released twice if two files shared their IDs

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** Two exports both numbered their rows from 0. One was redacted, sorted and had its costs rounded. Its 400
rows were released again.

**Cause.** The search for edited rows ignored every ID that several queries have.

**Fix.** A new row is also withheld if it has the ID and the exact score of an absent one, and no other query had that
score. Rows with shared IDs and common scores still need their timestamps, costs or order.

**Test.** `test_redacted_rows_whose_ids_another_file_has_too_are_withheld` in
`tests/unit/client/test_relocated_rows.py`.
