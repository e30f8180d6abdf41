# A healthy node was listed as silent after a restore of the store

**Found by** an independent tester (a model).

**How it showed.** The node had restarted since the backup, so the store had the row of its earlier process.

**Cause.** Only a process's first poll removed its predecessors.

**Fix.** A poll that finds its own row missing removes the rows of that node from before its start, by the store's clock. Removing all of them would let two running
processes with one name hide each other.

**Cost.** One more statement in each poll.

**Test.** `test_commands_after_a_restore_list_no_healthy_node_and_replay_every_record` in `tests/integration/router/test_store_membership.py`.
