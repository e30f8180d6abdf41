# A replay after a restore of the store omitted records without a gap

**Found by** an independent tester (a model).

**How it showed.** For up to 60 s, `audit replay` had only the backup's records of an idle node.

**Cause.** The node confirmed the command's revision from its cache of what the store held.

**Fix.** It clears that cache for each revision that it confirms.

A later run of an independent load test with restores ended with a segment whose blended table the store lacked, so its replay failed. The likely cause is the same
cache, which also lists the tables that were sent; the run did not keep the store. The node now also clears the cache after an outage, and then sends the missing tables of
the segments that the store has (`test_node_returns_a_table_that_the_store_lacks_for_a_finished_segment`).

**Cost.** One more read for each command and node.

**Test.** `test_commands_after_a_restore_list_no_healthy_node_and_replay_every_record` in `tests/integration/router/test_store_membership.py`.
