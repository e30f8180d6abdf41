# An erasure left a query in an incomplete audit record

**Found by** an independent tester (a model).

**How it showed.** A full disk cut a record short. After `client erase`, the segment still held 236 of the 256 values of that client's query.

**Cause.** The erasure read whole records only.

**Fix.** Every erasure zeroes the incomplete record at the end of a segment, unless a running writer may be about to complete it. It also zeroes a
record whose start, and with it the labels, a power loss has taken. Neither can be replayed, so the replay's report stays the same.
Truncating in the writer would have missed a killed writer, and the logs of earlier releases. The tester's script now finds no query.

**Cost.** An erasure reads the audit log once more.

**Test.** `test_incomplete_audit_record_outlasts_no_erasure` and `test_erasure_keeps_an_audit_record_that_is_being_written`.
