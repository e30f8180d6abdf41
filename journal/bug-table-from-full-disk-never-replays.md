# Decisions from a table that a node took on a full disk never replayed from the store

**Found by** an independent tester. It was a regression of serving from the floor directory.

**How it showed.** `audit replay` of the firm exited 1 with "the firm store lacks table version=V with blend_digest=D".

**Cause.** The node kept V only beside its second floor, and the next table replaced that copy before a poll had saved it. The
uploader makes a blended table from `tables/` alone.

**Fix.** The uploader takes a missing signed table from the store, which has each table before a node serves it. Saving the table
before its successor was rejected, because a reboot in between would still lose it.

**Cost.** None.

**Test.** `test_blended_decisions_replay_from_the_store_although_the_node_never_saved_their_table`.
