# A full `/dev/shm` killed the gateway's workers

**Found by** an independent tester (a model).

**How it showed.** 19 of 20 requests ended with a closed connection, and the worker with SIGBUS.

**Cause.** Circuits and conversations were mappings of sparse files. The first access to a page needs space.

**Fix.** They use `pread` and `pwrite`, and an entry that finds no space is dropped. A tool exchange keeps its model through the copy in
the data directory. Allocating the 24 MiB at the start was rejected, because a full `/dev/shm` would then prevent a start.

**Cost.** One system call for each access.

**Test.** `test_full_file_system_drops_only_the_new_entry`.

**Found in the fix.** A second tester showed that no circuit could open then, so no stalled call was hedged. The circuits' 0.4 MiB are
now allocated at the start, if there is space (`test_circuits_reserve_their_space_at_the_start`).

**If it is already full then.** No circuit opened: with release 0.3.1, all of 30 requests tried a failing model first. An entry that
finds no space now goes to anonymous memory, which the limit of `/dev/shm` does not cover, and a read takes the later of the two
entries. A gateway maps that memory before it forks, so its workers share it. Then 4 of 30 requests tried the model. Unrelated processes
of the plug-in each count their own three failures meanwhile. The tests are `test_circuits_work_if_the_file_system_is_full_at_the_first_start`
and `test_forked_workers_share_circuits_during_and_after_a_full_file_system`.
