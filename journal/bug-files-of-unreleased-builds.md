# A ledger or an audit log of an unreleased build was misread

**Found by** an independent tester.

**How it showed.** A ledger of format version 5 from a commit between releases 0.3.4 and 0.4.0 ended in a `ValueError`. An audit log from such a commit replayed as verified, with no record and a false gap, and `client erase` overwrote the wrong bytes of it.

**Cause.** Both layouts changed within a version before its release, so the size of an entry differs from the one that the version implies.

**Fix.** Both readers compare the sizes, and name the cause and the remedy. No release wrote these files, so there is no migration. The fix was checked on files that those commits wrote.

**Cost.** None measurable. An audit segment that was never closed, or has one record, states no count to compare with, and still passes for a crash.

**Test.** `test_ledger_with_the_rows_of_an_unreleased_build_is_refused` and `test_audit_log_with_the_records_of_an_unreleased_build_is_refused`.
