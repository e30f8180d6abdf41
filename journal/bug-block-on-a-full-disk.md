# One unwritable block list stopped a node, or its blends

**Found by** an independent tester (a model).

**How it showed.** A model was blocked while the data disk was full. After a reboot, the node answered only 503, although the coordinator
returned the block. With a full floor directory, one block kept an erased blend in force, and `router block` printed only the operating
system's error although the block applied.

**Cause.** The follower stopped at the first of the two block files that it could not write. So it never stored the returned block in the
other, and never reached the step that refreshes the blend.

**Fix.** Both files are tried, one is enough, and the other is repeated four times a second. The blend is refreshed even if an earlier step
fails. The command names the file and says that the block applies, for either file. Both of the tester's scripts now pass.

**Cost.** A block file that cannot be written no longer counts as a sync failure while the other can.

**Test.** `test_node_that_reboots_on_a_full_disk_takes_its_blocks_from_the_coordinator`,
`test_block_with_a_full_floor_directory_applies_and_stops_no_blend` and `test_failing_maintenance_step_stops_no_blend`.
