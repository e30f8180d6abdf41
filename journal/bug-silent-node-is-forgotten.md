# `router block` exited 0 while a cut-off node routed to the model, and after a day did not list it

**Found by** an independent tester (a model).

**How it showed.** The block reached all other nodes, and the command's status said that it held.

**Cause.** A node that had been silent for a day was taken for stopped.

**Fix.** No time makes a node leave the list. `router retire` lets the operator state that it is gone, and `router block` exits 75 while any node is silent.

Recording an orderly stop is not enough: such a node may restart while it is cut off, and then resumes with its old blocks.

**Cost.** Each node that is removed for good needs one command.

**Test.** `test_block_exits_75_for_a_node_that_is_silent_for_days_until_it_is_retired` in `tests/integration/router/test_store_membership.py`.
