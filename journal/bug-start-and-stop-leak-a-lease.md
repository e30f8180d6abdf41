# A kill at the start, or a stop during grading, left a false gap and a spent lease

**Found by** an independent tester.

**How it showed.** Three kills right after a worker's first lease left three gaps for good, although the disk was intact. So did one SIGTERM during a judge's call.

**Cause.** Only its log closes a dead writer. A new writer queued the creation of its log on the event loop, which was blocked until the first lease had arrived. At a stop, the worker closed its writer before the event loop cancelled the judge's task. That task then ended its call, which started a second writer that nobody closed.

**Fix.** The thread that commits waits for the log's first write before the store hears of the writer. The gateway closes its writer after its event loop has ended.

**Cost.** One more transaction at a worker's start, and one at its stop.

**Test.** `test_store_hears_of_a_writer_only_once_its_log_exists` and `test_orderly_stop_during_a_judges_call_leaves_no_gap`.
