# A node did not start if its output went to a full disk

**Found by** an independent tester (a model).

**How it showed.** With `> node.log` on the full disk, a restart exited 1.

**Cause.** Printing the node's URL raised `OSError`.

**Fix.** Nodes and gateways ignore a failure of that one message.

**Test.** `test_node_starts_although_its_output_goes_to_a_full_disk`.
