# A node stayed down after a full disk had refused a table

**Found by** an independent tester (a model).

**How it showed.** A table was published while a node's floor directory was full. The node kept serving, but answered only 503 after a restart.
With a full data disk, it did so after a reboot, although the coordinator was running.

**Cause.** The node had raised its first floor and failed on the second, so its table was below its own floor. After a reboot, it may serve
only the coordinator's latest table, which the data disk refused.

**Fix** of the first case. Both floors are written under another name before either is renamed. The tester's node now resumes.

**Cost.** A node whose first floor release 0.3.2 or earlier has raised in this way still needs space in its floor directory, and logs that.

**Test.** `test_node_resumes_after_a_full_disk_has_refused_a_table`.

**Failed attempt** for the reboot. A starting node kept the table and its floor in the floor directory alone, and added the data
directory's once there was space. The tester's script passed, but another independent tester (a model) found two wrong answers. A process with
the same data directory and another floor directory then served the older version, with a retired model. And `router block` refused a model that only the
new table had. The change was undone. Such a process can learn of a served version only from the data directory.

**Fix** for the reboot. A full disk refuses new blocks, but not an overwrite. So a node that has no other table to serve also overwrites and flushes one
word of the data directory's state file with the version. Every start takes that word as a floor, and `router block` reads the pool from the floor
directory while it is set. The table and `floor.json` follow when there is space. A running node does not do this, since it has a table and two intact floors.
A full copy-on-write file system refuses the overwrite too, and a new embedder needs space; the node then answers 503, as before.

**Tests.** `test_node_that_reboots_on_a_full_disk_serves_the_latest_table_from_the_floor_directory`, and for the two wrong answers
`test_table_that_only_the_floor_directory_holds_is_a_floor_for_every_process` and `test_model_of_a_table_that_only_the_floor_directory_holds_can_be_blocked`.
