# One backlog ended the audit upload over a slow link

**Found by** an independent tester.

**How it showed.** Over 3 Mbit/s, the store got none of a node's records after one batch of 5,000, although the node polled.

**Cause.** A transaction had at least one chunk, 1.5 MB, and a timeout of 3 s. Usage had the same fault, with 2,000 records.

**Fix.** Both quarter their transactions after a timeout, down to 64 rows, and double them again while they are fast. A longer
timeout was rejected for these, because it also delays the detection of an outage. The copy of a dead worker's log has one, of 20 s.

**Cost.** After a partition, up to six smaller transactions.

**Test.** `test_backlog_reaches_a_store_whose_link_cannot_carry_a_whole_chunk`.
