# A node with a full disk stayed at 503 after an erasure and a restart

**Found by** an independent tester (a model).

**How it showed.** The node had answered before its restart, and did again once the disk had space.

**Cause.** Appending the store's erasure to the log failed, so the poll never reported the store as usable, and no table could be recorded.

**Fix.** That failure now withholds only what depends on the log: the judge's lease and the confirmation to `client erase`. Blocks apply and are confirmed. Grades and
audit uploads are checked against the store's own log.

**Cost.** Until it has space, the node routes with a blend that may hold erased rows, as it did before the restart.

**Test.** `test_node_whose_disk_refuses_an_erasure_starts_and_follows_blocks` in `tests/integration/router/test_store_membership.py`.
