# Over 256 blocks stopped all nodes, or prevented a block

**Found by** an independent tester (a model).

**How it showed.** Two nodes with 130 blocks each joined one store, and then no node could read its list. On one node, 256 lifted blocks prevented any further one.

**Cause.** The limit was part of the list's type, so it also applied to a merged list on disk, and it was below the size of a pool.

**Fix.** A list of any length decodes, and any block can be lifted. A command refuses only a new name beyond 4,096, eight times the largest pool. A poll may have 1 MiB.

The first attempt dropped the oldest lifted entries instead. Its test showed that a node's copy then brings those blocks back.

**Cost.** None.

**Test.** `test_thousands_of_merged_blocks_stop_no_node_and_can_be_lifted` in `tests/integration/router/test_store_membership.py`, and
`test_lifted_blocks_of_whole_pools_leave_room_for_later_ones`.
