# One label stopped usage recording in a LATIN1 database

**Found by** an independent tester (a model).

**How it showed.** After a label with a typographic apostrophe, no later record reached the store.

**Cause.** Only the coordinator checked its database's encoding.

**Fix.** Both stores share that check, so a node refuses such a database at its start.

**Cost.** An existing store in another encoding has to be dumped and restored.

**Test.** `test_database_in_another_encoding_is_refused`.
