# An exception from a signal handler stopped a `Router` for good

**Found by** an independent tester (a model), with an alarm that raised inside `route_text`, as Ctrl-C or a task queue's soft time limit does.

**How it showed.** After some interrupts, every later call failed with "the audit log cannot be written, because its disk has stalled".

**Cause.** `threading.Condition` is Python code, so a handler can raise in the middle of it. A record was queued and its writer never notified, or a half-finished `notify` left a stale
waiter that took the next notification. Looking further found two more cases. The watcher of the control files could be left with its lock held. And an interrupt between queuing a
record and counting it would have given its sequence number to the next decision.

**Fix.** A caller's thread no longer waits on or enters a `Condition`: it waits on a plain lock of its own (`router/storage/waiters.py`), and asks for a read through a `SimpleQueue`. The
log notifies before it queues, so that queuing is the last call. The next sequence number follows from the log's end.

**Wrong guess.** That only the record log was affected. With that fixed, the same script failed within seconds in the watcher.

**Cost.** A property in place of an attribute for each group of decisions.

**Test.** `test_router_answers_and_records_after_each_interrupt`, with up to 3,000 interrupts and a replay.
