# An `AsyncRouterClient` kept the bodies of failed calls

**Found by** the benchmark of [lasting overload](lasting-overload.md).

**How it showed.** With vector batches at three times the node's capacity, the caller grew by over 6 GB in 25 s, although its waiting calls held 2.3 GB. The benchmark collects garbage rarely, as busy servers do.

**Cause.** A call's future held its error, whose traceback held the dispatcher's frame, and so the call and its body. Only the garbage collector freed that cycle, and it counts objects, not bytes.

**Fix.** The error loses the dispatcher's frames. After 400 failed batches, 15 MiB stay allocated without a collection, in place of 119. The node's new scheduler for batches had the same cycle in its first draft.

**Cost.** None.

**Tests.** `test_call_that_times_out_in_the_queue_leaves_no_cycle_that_keeps_its_body` and `test_failed_batch_leaves_no_cycle_that_keeps_its_rows`.
