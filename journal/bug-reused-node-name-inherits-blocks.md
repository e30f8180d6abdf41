# A reused node name inherited another firm's blocks

**Found by** an independent tester (a model).

**How it showed.** After `firm remove`, another firm's node with the same credential name, node name and path never
chose a model that the first firm had blocked.

**Cause.** A removal kept the rows of `node_blocks`, which are keyed by the member's name.

**Fix.** The function that writes the members deletes a name's blocks when it is removed, returns from a removal, or
moves to another firm. That also covers commands that return after a restore, and rows that an earlier release left.

**Cost.** After `node revoke` and `node add`, the coordinator has no copy of a node's blocks until its next poll.

**Test.** `test_reused_name_inherits_no_block`.
