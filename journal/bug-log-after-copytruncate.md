# NUL bytes after a `copytruncate` made a log malformed

**Found by** an independent tester.

**How it showed.** A writer without `O_APPEND` continues at its old offset, so the file starts with NUL bytes. The error named a malformed row.

**Cause.** The bytes were part of the first line.

**Fix.** The JSON Lines reader skips them, block by block, because they can exceed the limit of a line.

**Cost.** None measured.

**Test.** `test_nul_bytes_that_a_truncation_has_left_are_skipped`.
