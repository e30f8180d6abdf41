# An earlier unblock lifted a new block

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model was blocked and unblocked. The node rebooted on an older disk, with its clock an hour behind, and the firm blocked the model again before starting it. The node then chose the
model. A clock that had been ahead at the unblock had the same effect.

**Cause.** Changes are ordered by the wall clock, and the command can see only the node's own copies. The coordinator's unblock therefore seemed later.

**Fix.** While the coordinator has not confirmed the node's list, its unblocks lift none of that list's blocks: the node dates them after the unblock. The backup now reads the coordinator's reply, and no
longer counts a list as confirmed if the coordinator holds another. Dating an unblock just after the block that it lifts was rejected, because the new block can also precede that one.

**Cost.** A backup can hold an unconfirmed list, such as that of a block on a stopped node. If the node reboots on it after an unblock, the model is blocked again. The node sees the same
files and replies in both cases, and a block is the safe choice.

**Test.** `test_restored_node_keeps_only_a_new_block_against_an_unblock_with_a_later_time`.
