# Restoring both of a node's directories lowered its version

**Found by** a review of the docs (by a model).

**How it showed.** If the data directory and `--floor-directory` were both put back under running `Router`s, a process that
started afterwards served the backup's version beside them, and followed the coordinator by itself. A stopped node did the same,
until a coordinator answered.

**Cause.** The processes find each other through one file in each directory, and a second floor counted as proof that nothing
newer had been served.

**Fix.** The file beside the second floor records its own inode, so a copy is recognized, and its floor confirms nothing. Running
processes check four times a second whether both files were replaced or overwritten. They then attach to the new one and put their
version in it. A third meeting point, such as an abstract socket, was rejected: containers that share a network namespace and a
path would take each other's.

**What remains.** A snapshot of the file system, or an overwrite in place, keeps the inode, and needs
[a third floor](bug-node-version-falls.md).

**Cost.** After the floor directory is moved to another file system, one start needs a coordinator.

**Test.** `test_backup_of_both_directories_confirms_nothing` and `test_node_stays_whole_when_both_directories_are_restored`.
