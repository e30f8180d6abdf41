# A block on a read-only data disk reached the coordinator late

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** A node's data disk had turned read-only. `router block` applied the block from the floor directory, and reported the disk's error. The node
was rebooted 2 s later, and chose the model again. After 25 s it kept the block, because a regular poll had carried it to the coordinator.

**Cause.** Before comparing its copies, the follower deletes a file of release 0.2. A read-only file system refuses that even if the file is missing, so the
follower never started the backup. The command did not wait for the backup either if one of its two writes had failed.

**Fix.** A failure to delete that file is ignored, and the command waits for the coordinator's copy before it reports the error.

**Cost.** During an outage, the command reports an unwritable file 2 s later.

**Test.** `test_block_with_a_read_only_data_directory_reaches_the_coordinator`.
