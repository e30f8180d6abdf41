# `gateway key revoke` exited 0 while a gateway accepted the key

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two gateways was cut off from the firm store. The command printed no warning, and that gateway still answered the key 10 s later. `router block` exited 75.

**Cause.** The command returned after its commit.

**Fix.** It then waits for the nodes as `router block` does, names the silent ones, and exits 75. The store does not record which nodes are gateways, so a silent routing node counts too.

**Cost.** One poll of the nodes, or 4 s if one is silent.

**Test.** `test_change_of_a_key_exits_75_until_a_silent_gateway_is_retired`.
