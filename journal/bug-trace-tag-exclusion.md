# An exclusion by a Langfuse trace's tag missed rows that had left the export

**Found by** an independent tester (a model), on real processes.

**How it showed.** Ten uploaded generations belonged to traces with the tag or user `Acme`. After they were removed from the export and `Acme` was excluded, their sums stayed in the upload.

**Cause.** The index of traces kept a tag only if it was already excluded, so the ledger never [recorded it](bug-exclusion-misses-deleted-rows.md).

**Fix.** The index keeps them all. The parameter that left those columns unread is gone.

**Cost.** 16 bytes of memory for each hash of a trace's tags, user and session during a read, and a ledger record for each.

**Test.** `test_exclusion_by_a_trace_finds_a_generation_that_has_left_the_export` in `tests/unit/logs/test_erasure.py`.
