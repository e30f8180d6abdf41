# A start on a full disk lost the key of decision IDs

**Found by** an independent tester (a model), who read the code.

**How it showed.** A `Router` that started on a full disk kept its random key in memory only, also after there was space again.
Feedback on its IDs failed once their audit records were gone.

**Cause.** The key was written once, and an error was ignored so that routing would start.

**Fix.** The node repeats the write with its other file checks, before a decision and at most ten times a second, until it
succeeds.

**Test.** `test_key_that_a_full_disk_refused_is_stored_once_there_is_space`.

**Found in the fix,** by another independent tester (a model). A node that got no request between the freeing of space and its stop never
repeated the write. A thread now repeats it four times a second, and once more at the stop
(`test_idle_node_stores_the_key_that_a_full_disk_refused`).
