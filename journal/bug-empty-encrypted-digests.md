# An empty `encrypted_digests` cell made a row lack its key

**Found by** an independent tester.

**How it showed.** In a log that merges feedback with other rows, every row with `""` or `NA` in that column was skipped.

**Cause.** The column was tested for null, and not for the other spellings of a missing value.

**Fix.** It is read as text, like the other optional columns.

**Cost.** None measured.

**Test.** `test_row_with_empty_encrypted_digests_needs_no_key`.
