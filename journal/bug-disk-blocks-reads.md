# A node waited while its disk blocked reads

**Found by** a review (by a model). No answer was wrong, and clients failed over.

**Cause.** A decision reread the block list if that was older than 0.1 s, and checked the blend and the feedback directory, all without a timeout.

**Failed attempt.** A thread read the list, and after 2 s the decision used the previous one. A model that had been blocked just before the stall
was then offered again. The conclusion was that the node cannot tell "blocked, then stalled" from "only stalled". That was wrong: `router block` knows.

**Fix.** The command overwrites a word of the shared state files after it has written the list. One thread per process reads the files, and notes that
word before each read. A decision still takes a list of at most 0.1 s. Only after 1 s without an answer from the disk does it take the last one, and only
while the word is unchanged. Otherwise it waits 8 s, and later ones get 503 at once. Trusting the word alone would be simpler, but it misses a restore of the
directory and a file that is repaired by hand. Under traffic the next read starts at half the age limit, so no decision waits for one.

**What remains.** A disk that blocks reads usually blocks the audit log too, so the gain is a prompt 503 and a working `/readyz`. The first decision
on a new table reads that table itself, and a page fault on evicted code or state stops any process.

**Tests.** `test_node_serves_while_its_disk_blocks_reads`, `test_decision_waits_for_a_block_list_that_cannot_be_read_yet` and
`test_decision_is_refused_in_time_while_a_changed_block_list_cannot_be_read`.
