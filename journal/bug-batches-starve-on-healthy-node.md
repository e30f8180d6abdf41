# An AsyncRouterClient drove a healthy node into refusing batches

**Found by** an independent tester (a model), on real processes.

**How it showed.** 400 tasks sent batches of 10 to 2,000 rows to one node in a closed loop. In 30 s, over 200 of 11,500 failed with "the node is overloaded". Behind a semaphore of 14, none
failed at the same throughput.

**Cause.** The client allowed as many active bytes as a node answers in a third of the timeout, far above the 32 MiB at which a worker refuses batches. A refused call backed off while newer
ones took its turn.

**Fix.** The client's limit is at most that of one worker. The rest wait in its queue, in order. I took that for the whole cause, but 96 batches still failed: a busy node also refuses
small batches that are pipelined. A refused batch is now repeated on a connection of its own.

**Cost.** One client has at most 32 MiB of batches active over all nodes, or two batches per node.

**Test.** `test_fast_node_never_gets_more_batches_than_it_accepts` and `test_refused_batch_is_repeated_without_pipelining`.
