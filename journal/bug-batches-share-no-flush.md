# A burst of small batches timed out on healthy nodes

**Found by** an independent tester (a model).

**How it showed.** Of 8,000 batches of 4 rows, over 4,000 failed after 10 s on two nodes. Release 0.3.0 answered all.

**Cause.** Each batch waited for its own flush of the audit log, in the event loop.

**Fix.** A thread waits for the flush while the event loop decides other batches, which share the next. In three runs on the same busy machine,
all batches were answered, in 4.3 to 5.6 s.

**Cost.** Two more thread switches per batch.

**Test.** `test_batches_of_a_server_share_flushes_and_are_durable_before_their_replies`.
