# After a ledger reset, an erasure reported that no upload had held the rows

**Found by** an independent tester (a model), on real processes.

**How it showed.** `client erase` printed `query_count=200` and no uploads, although the federation's latest round held those rows. The manual has only the listed uploads deleted.

**Cause.** The list comes from the ledger's groups and cells, which a reset may have lost, together with the record of the uploads themselves.

**Fix.** The list includes each reset, and stands for every upload before its time. The lost ledger may have held rows that had left the log by the reset, so this does not depend on a match.

**Cost.** The entry also appears for a client who came after the reset.

**Test.** `test_lost_ledger_is_refused_until_a_reset_that_each_erasure_then_reports` in `tests/integration/test_ledger_reset.py`.
