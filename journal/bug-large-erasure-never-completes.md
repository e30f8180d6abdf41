# A large erasure never completed

**Found by** an independent tester (a model).

**How it showed.** For a client with a million decisions, `client erase` exited 75, also when repeated. Two transactions outlasted their idle timeouts.

**Cause.** Single transactions hashed all erased decisions, searched for them and removed them from the decision keys. Each reader of the log also decoded every entry.

**Fix.** A transaction handles at most 20,000 decisions. Keys are changed outside of it and stored by compare-and-set, and entries are decoded when needed. After that the erasure completed but exited 75, because a node that was busy with it counted as silent. The command now waits for each node that was alive at its start.

**Cost.** A node that stops during an erasure delays the command by up to ten minutes.

**Test.** `test_no_transaction_works_through_all_decisions_of_a_large_erasure`.
