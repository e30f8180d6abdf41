# A standard error that blocked kept a retired model in force

**Found by** a review (by a model), as a limit of the [fix for stalled disks](bug-stalled-disk-stalls-node.md).

**How it showed.** A node's standard error was a full pipe, as when a log collector hangs. Two models were retired in turn, and the node kept choosing
the second. After its workers were killed, it answered nothing.

**Cause.** The follower waited for its line "table activated", and the supervisor for "worker exited and is replaced".

**Fix.** A thread writes each line, and the caller waits up to 1 s for it. After a timeout, lines are queued without a wait until the write returns.
So lines keep their order and normally precede what follows them, and the supervisor normally has no thread when it forks. A non-blocking
descriptor was rejected: it has no effect on a file, and would change the descriptor for every process that shares it. The node in the same script now takes
both tables and replaces its workers.

**Cost.** One thread per line. Beyond 10,000 queued lines, the oldest are lost, and so is the queue of a process that ends. An in-process
`Router` logs through its application's handlers, which are unchanged.

**Tests.** `test_node_takes_tables_and_replaces_workers_while_its_standard_error_blocks`, and for the gateway, which had the same fault,
`test_gateway_answers_while_its_standard_error_blocks`.
