# A full btrfs disk killed a `Router`'s application

**Found by** an independent tester (a model).

**How it showed.** Within about 10 s, the application died of SIGBUS. A server's follower died four times a second, and a restart exited with 1.

**Cause.** The follower stores into the mapped file `state` at each poll, and the first process clears that file. Both assumed that an
overwrite needs no space, which is false on a copy-on-write file system.

**Fix.** Before each store, the process reads a word of the file into its own mapping. The kernel then takes the page fault, and reports an
error in place of the signal. The word goes only to the file beside the second floor in that case. A new version waits, because a process that
shares only the data directory could not see it. A process that cannot clear the file ignores it, since it may come from a backup.
Writing the words with `pwrite` was rejected: a reader of the mapping could see half of a version.

In the tester's script, both kinds of node now keep serving, and the server restarts. Both also keep serving after ext4 has turned read-only.

The tester also found that a node did not start on a full ext4 disk if a power loss had emptied `state`. The same fix covers that
(`test_node_starts_on_a_full_disk_with_a_state_file_that_a_power_loss_has_emptied`).

**Cost.** Two system calls per store. A node does not start while its data directory is read-only, or while `--floor-directory` is on a full
copy-on-write disk; it exits with that error. A writeback between the system call and the store could still raise the signal, which was not observed.

**Test.** `test_node_stores_nothing_into_a_mapping_that_its_disk_refuses`, `test_node_restarts_on_a_disk_that_refuses_overwrites` and
`test_version_in_a_state_file_that_cannot_be_cleared_confirms_no_table`.

**Found in the fix,** by another independent tester (a model). On a frozen file system, the read waited with the process's memory-map lock, and a gateway's
stream stopped for 20 s. The `pwrite` of release 0.3.2, which waits without that lock, now precedes it
(`test_store_waits_for_a_frozen_disk_before_it_takes_a_page_fault`).
