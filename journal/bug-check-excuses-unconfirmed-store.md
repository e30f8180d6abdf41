# The checks excused a revoked token until `admin recover`

**Found by** a review of the tests (by a model).

**How it showed.** After the store had rebooted on an old disk, an upload with a revoked token and a table with a retired model both passed
until the recovery, even if a node that held the change was connected.

**Cause.** The exemption was written for a cut-off node, but applied to every such restore. It hid that the coordinator answered before it had
heard anybody ([bug-reboot-on-old-disk.md](bug-reboot-on-old-disk.md)).

**Fix.** The exemption is gone, also for the runs in which the only holder is cut off: the coordinator now waits for it.

**Still open.** That wait ends after 25 s, for the reason given in that entry. The campaigns reconnect the node earlier, so
`test_revocation_holds_while_its_only_holder_stays_unreachable` shows the limit, as an expected failure.

**Cost.** None.

**Tests.** The cases with `is_restored` in `tests/faults/test_checker.py`, and the fault `old_disk_with_nodes`.
