# A replay after a restore of the store omitted records without a gap

**Found by** an independent tester (a model).

**How it showed.** For up to 60 s, `audit replay` had only the backup's records of an idle node.

**Cause.** The node confirmed the command's revision from its cache of what the store held.

**Fix.** It clears that cache for each revision that it confirms.

**Cost.** One more read for each command and node.

**Test.** `test_commands_after_a_restore_list_no_healthy_node_and_replay_every_record` in `tests/integration/router/test_store_membership.py`.
