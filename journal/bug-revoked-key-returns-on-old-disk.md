# A revoked key worked again after a restart on an old or full disk

**Found by** an independent tester (a model).

**How it showed.** A lone gateway accepted it for good, and one with a shared store for as long as that was down. A block from the same time survived.

**Cause.** Both the lone store and the gateway's copy of the keys were in the data directory.

**Fix.** A second copy is beside the second floor, as for blocks. Writers merge into each file under a lock, and no failed write keeps another back. `gateway key` with a
data directory also writes that copy, for a stopped gateway.

**Cost.** A reboot together with an old disk still needs a durable floor directory or a reachable store.

**Test.** `test_revocation_on_a_lone_gateway_survives_an_old_disk`, `test_revocation_survives_an_old_disk_while_the_store_is_down`.
