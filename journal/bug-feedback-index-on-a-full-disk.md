# The feedback index killed an application on a full btrfs disk

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** An application with a `Router` had recorded feedback, and its btrfs disk then filled. Further feedback got the disk's error, as it should. At its next `fork`, the
application died of SIGBUS.

**Cause.** The index was an SQLite database with a write-ahead log, whose `-shm` file is mapped. A fork closes the indexes, and the checkpoint at closing stores into that mapping,
which needs space on a [copy-on-write disk](bug-full-copy-on-write-disk.md).

**Fix.** The index uses a rollback journal, which maps nothing. The feedback file's lock already serializes its users. An existing index is converted when it is opened, unless a
process of an earlier release holds it. The application now survives the fork, and records feedback again once there is space.

**Cost.** In three alternating runs on a shared machine, a row in groups of 200 took 24 to 29 µs, against 23 to 25 µs. A single call took 0.95 to 1.38 ms, against 0.92 to 1.04 ms.

**Test.** `test_feedback_index_is_not_mapped_into_memory`.
