# A node with a full disk went on choosing a retired model

**Found by** a review of the docs (by a model).

**How it showed.** A node serves a table only after it has stored it, so on a full disk it kept the old one, and sent queries to a
model that the operator had retired. The same held while a new table's embedder could not be fetched.

**Cause.** A retirement reached a node only as part of a table.

**Fix.** When a verified table cannot be put in force, the follower writes a mask of the models that it lacks into the node's
shared words, which needs no space. Workers apply it like a block, so the audit record has it and replays. It outlasts a restart,
and applies to one version only. Serving the new table from memory was rejected: the version floors could not be raised, so a
restart would serve a lower version.

**Cost.** Two more words are read ten times a second. New prices and estimates still wait for space.

**Test.** `test_full_disk_does_not_keep_a_retired_model_in_use`. The history checker allows exactly this omission during a full
disk.
