# A power loss and a restore of the firm store lost acknowledged grades

**Found by** an independent tester (a model), whose fault campaign lost 17 grades.

**How it showed.** The store was killed after 60 grades, the gateway lost power 5 s later, and the store returned from a backup. It got back 1 and 6
grades in two runs, and all 60 if the gateway was only killed.

**Cause.** Only the follower flushed the [sent log](resending-after-a-restore.md) of grades, when it compared that with the store. It does so after it has sent
its usage again, and not at all while the store is down. A site's power loss can cause both faults.

**Fix.** A group of grades is flushed before its acknowledgment, as on a lone node, and so is a new file's directory entry. A flush in a thread of its own was rejected,
because it would only shorten the window.

**Cost.** One `fsync` for each group. On ext4 in a loop device of a busy machine, a sequential grade took 46 and 15 ms in two runs, against 19 ms in three before.

**Test.** `test_copy_of_a_grade_is_durable_before_its_acknowledgment`.
