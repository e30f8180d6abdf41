# Feedback was acknowledged after its flush had failed

**Found by** an independent tester (a model).

**How it showed.** The pool under a thin ext4 volume was full during 20 of 60 feedback calls. All 60 were acknowledged. After a clean
remount, 19 rows were zeros, and `client upload` stopped at that line.

**Cause.** The first call got 503, but its row stayed in the page cache. The client's retry passed for a repeat, and its `fsync` succeeded,
because Linux reports a failed writeback once and marks the pages as clean.

**Fix.** The flush is now inside the file's lock, so no other call can repeat or follow a row that is not yet durable. If it fails, the
rows are truncated away, and the file's cached pages are evicted. The eviction covers the unflushed row of a killed worker: the node
then reads what the disk holds. The tester's script now has 41 acknowledged calls, no lost row and no zeros.

**The same mistake elsewhere.** A repeated erasure took its own cached overwrite for done. It now evicts the pages after a failed flush too.

**Cost.** Groups for one day's file no longer overlap their flushes, and a `fork` waits for a flush in progress. In three alternating runs
on a busy machine, two workers stored 12,100 to 17,400 rows a second from 256 senders, against 15,700 to 16,200 for release 0.3.2.

**Test.** `test_repeat_of_feedback_whose_flush_failed_is_written_again`.
