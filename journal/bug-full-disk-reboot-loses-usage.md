# A lone gateway lost its usage in a reboot on a full disk

**Found by** a review.

**How it showed.** The records since the disk had filled up were only in memory-backed storage, and the report showed no gap.

**Cause.** The log and the SQLite store share the disk, and both need new blocks.

**Fix.** Each worker of a lone gateway allocates 8 MiB in advance. When a write fails, it copies its log into that file and renames it over the log, so readers see no
difference. Beyond that it uses memory as before, and creates an empty marker, which needs no block. A dead writer with that marker and without its file in memory is a
gap in the report.

Refusing calls instead would turn a full disk into an outage of the gateway. `on_audit_failure = "block"` already does that for those who prefer it.

**Cost.** 8 MiB for each worker. Usage beyond the reserve is still lost in a reboot, but no longer silently.

**Test.** `tests/faults/test_usage_on_a_full_disk.py`, on a real ext4 that fills up and loses its power.
