# Joining a store lifted a node's block

**Found by** an independent tester (a model).

**How it showed.** A lone gateway had blocked a model. The firm later blocked and unblocked it. After the join, the gateway chose that model.

**Cause.** The later entry won, although that unblock had never named this node.

**Fix.** A node without this store's marker adds its blocks whatever their time, and writes the marker afterwards. A copy of the marker beside the second floor keeps a
member with an empty disk from doing so with its second block list.

**Cost.** A node that reboots on a disk from before its join blocks those models again.

**Test.** `test_joining_node_keeps_a_block_that_the_firm_has_lifted_since` in `tests/integration/router/test_store_membership.py`.
