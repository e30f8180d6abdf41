# `GMT-5` got the opposite sign, and `EST` was read as UTC

**Found by** an independent tester (a model).

**How it showed.** Timestamps from JavaScript were 10 hours early in New York, and `--max-age-days 1` dropped 383 rows that were younger than a day. `client check` reported nothing.

**Cause.** dateutil reads `GMT-5` by the POSIX convention. For an unknown name it warns and returns a time without a zone, and the warning was suppressed because it quotes the cell.

**Fix.** An offset after `GMT` or `UTC` has its usual sign. Common names that have one meaning are known, as are the machine's own. Any other name without an offset makes the row invalid.

A second tester (a model) found that the first version still misread `UTC -05:00` and `EST-0500`, and newly refused `P.M.` and `UT`.
A third found that the second misread `MSK+0300`, and took the offset after a bare date for its time.

**Cost.** Rows that an earlier release has read keep their shifted time in the ledger. A log with `CST`, `BST` or `IST` from another zone than the client's must write offsets.

**Tests.** `tests/unit/logs/test_time_zones.py`.
