# A node stayed down after a full disk had refused a table

**Found by** an independent tester (a model).

**How it showed.** A table was published while a node's floor directory was full. The node kept serving, but answered only 503 after a restart.
With a full data disk, it did so after a reboot, although the coordinator was running.

**Cause.** The node had raised its first floor and failed on the second, so its table was below its own floor. After a reboot, it may serve
only the coordinator's latest table, which the data disk refused.

**Fix** of the first case. Both floors are written under another name before either is renamed. The tester's node now resumes.

**Cost.** A node whose first floor release 0.3.2 or earlier has raised in this way still needs space in its floor directory, and logs that.

**Test.** `test_node_resumes_after_a_full_disk_has_refused_a_table`.

**Failed attempt** for the reboot, which stays open. A starting node kept the table and its floor in the floor directory alone, and added the data
directory's once there was space. The tester's script passed, but another independent tester (a model) found two wrong answers. A process with
the same data directory and another floor directory then served the older version, with a retired model. And `router block` refused a model that only the
new table had. The change was undone. Such a process can learn of a served version only from the data directory, so 503 is the safe
answer while that cannot be written. `test_node_that_reboots_on_a_full_disk_serves_the_latest_table_from_the_floor_directory` is a strict `xfail`.
