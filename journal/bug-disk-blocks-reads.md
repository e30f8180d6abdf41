# A node waits while its disk blocks reads

**Found by** a review (by a model). It is open. No answer is wrong, and clients fail over.

**Cause.** A decision rereads the block list if that is older than 0.1 s, without a timeout.

**Failed attempt.** A thread read the list, and after 2 s the decision used the previous one. `test_node_serves_while_its_disk_blocks_reads`, a strict
`xfail`, then passed. But a model that had been blocked just before the stall was offered again, which
`test_decision_waits_for_a_block_list_that_cannot_be_read_yet` now checks.

**Why the node must not serve.** In one history, `router block` returns and the disk then stalls. In another, the disk only stalls. A
process that shares only the data directory with the command sees the same in both, and may offer the model only in the second. Besides, such
a disk accepts no audit record, and a decision [needs one](bug-stalled-disk-loses-audit-records.md). That leaves waiting or 503. The
clients treat both alike, and 503 cannot be guaranteed, because a page fault on the mapped state file stops the whole process.
