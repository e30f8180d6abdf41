# A repeated erasure missed a node that was cut off

**Found by** an independent tester (a model).

**How it showed.** The node had completed the first erasure, and then recorded further requests with the label. It kept them after the repeat.

**Cause.** The repeat had the same identifiers, and so the same ID, which the node had marked as complete.

**Fix.** A repeat adds an entry with the ID of its command.

**Cost.** One more entry for each repeat.

**Test.** `test_repeated_erasure_reaches_a_node_that_has_completed_the_first`.
