# A key's change exited 0 although a gateway lacked it

**Found by** a review.

**How it showed.** `gateway key set --monthly-budget 1` exited 0 beside a stopped or cut-off gateway, which kept the key's
earlier models and budget. `revoke` exited 75 in that case. But it exited 0 if a gateway lost the store just after its
confirmation, and that gateway then accepted the key throughout the partition.

**Cause.** Only `revoke` waited for the nodes. And it waited for a node's follower, whereas each worker reads the keys by
itself, up to half a second later.

**Fix.** Both commands wait. The follower writes the keys to the copy in the floor directory before it confirms, and each worker
reads that file twice a second if it has changed.

| Rejected | Why |
|---|---|
| Let the command sleep for a worker's interval first | A slow worker would still miss the change |
| Write the data directory's copy too | A stalled disk would stop the poll, and with it all blocks |

**A review** (by a model) found that a worker compared its keys with the store only when the store's state differed from the last one that it had read. If the store
failed within that half second and returned from a backup of that state, it did not get the change back, so a new gateway accepted the key. A change in the file now causes a
comparison too. This is shown in one process, by `test_restored_store_gets_back_a_revocation_that_only_the_follower_has_read`.

**Cost.** `key set` takes about half a second longer with a shared store. A worker makes two more `stat` calls a second.

**Tests.** `test_change_of_a_key_exits_75_until_a_silent_gateway_is_retired` and
`test_confirmed_revocation_reaches_a_worker_that_has_lost_the_store`. The firm's campaign now excuses only the nodes that a revocation lists as silent.
