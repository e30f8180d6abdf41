# A node's version fell when every floor was reverted

**Found by** a review of the docs (by a model).

## A snapshot of both directories

**How it showed.** A node's data directory and its durable `--floor-directory` were reverted to a file-system snapshot. It started during an
outage, and served the snapshot's version.

**Cause.** A snapshot keeps the inodes, by which a node [recognizes a restored copy](bug-both-directories-replaced.md).

**Fix.** A node with `--floor-directory` keeps a third floor in `/dev/shm`. If that is above the second, the node takes its version as the minimum
and waits for a coordinator. The file is named after the node too, because containers can share `/dev/shm` and their paths. A failure to
write it is ignored, since a full `/dev/shm` is one reason to name another directory.

**Cost.** One small file per node, and such a node answers 503 until the outage ends.

**Test.** `test_backup_of_both_directories_confirms_nothing`, and
`test_version_does_not_fall_when_a_snapshot_holds_both_directories_of_a_node` without `is_rebooted`, on real processes.

**Limit.** The fix fails if the machine also reboots, or a container gets a new `/dev/shm`. Only a shared [firm store](firm-store.md) passes that case of the test.
In one history, the node stops at version 5 and reboots during an outage. In another, a snapshot is taken at that stop, the node serves
version 6, and it reboots on the snapshot during an outage. It reads the same bytes, inodes and clock in both, and reaches nobody. Waiting is
safe in both, and is what a node does by default and under the systemd units. A durable `--floor-directory` exists only to make
the node serve in the first history, so it also serves in the second.

## A missing second floor hid the third

**How it showed.** A review of the fix above (by a model) found it. A node's floor directory was emptied and its data directory restored, without a reboot. The store
was restored too, with its clock behind the lost version. On real processes, the node then served a lower version, although its third floor was intact.

**Cause.** The third floor was compared with the second, and ignored if that was missing or damaged.

**Fix.** It now takes the second floor's place, and confirms no table. The node shows it to the coordinator, which raises the restore alarm, and serves
after `admin recover`. The fault tests' reboots now also delete the third floor, as a real one does.

**Test.** `test_third_floor_applies_without_the_second`.

## Old disks everywhere, and a clock that is behind

**How it showed.** A table was published while the coordinator's clock was a day ahead. Store and node then rebooted on older disks with the right
time, and the node served a lower version.

**Open, and no fix is possible.** Let the history without the lost publication give version v after the reboots. It must give one, because an
ordinary reboot of both machines needs no operator. Now take the history in which a clock that was ahead published a version above v. All disks,
memories and clocks are the same after the reboots, so it gives v too. A wait or a margin of any fixed length only changes v, and a longer clock step
defeats it. Capping versions by the monotonic clock would pass the test's step in a running coordinator, but not a clock that is wrong at a
start, and would break the rule that a version is at least the Unix time after a slow clock is corrected. A `RouterClient` that has returned the
lost version still refuses the lower one. `test_version_does_not_fall_when_every_disk_is_old_and_the_clock_is_behind` checks that, and that a shared firm store prevents the fall.
