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

**Open.** If `/dev/shm` is already full then, no circuit opens. No fix was tried; a map for each process would not be shared by the workers.
`test_circuits_work_if_the_file_system_is_full_at_the_first_start` is expected to fail.
