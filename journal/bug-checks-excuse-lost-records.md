# The checks excused lost usage and audit records

**Found by** a review of the tests (by a model).

| The checks allowed | They now require |
|---|---|
| A missing usage record after a kill of the plug-in, a power loss, or for any cut stream | A record for every answer. Only a stream that a power loss cut within one flush interval may lack it |
| 10 s of audit records before a power loss | 1 s, and 0.5 s for the flush. Time in which the node was stopped does not count, up to 10 s in all |
| Any missing record before the latest half of the log's capacity | A listed `rotated` gap, and newer records that fill the log but for four segments and one batch: 85% of the campaigns' 1 MiB |

**Cause.** The first followed what the product did ([bug-unrecorded-calls.md](bug-unrecorded-calls.md)). On a history of the earlier gateway,
the new check reports a cut stream without a record. The second left room for a slow disk. The simulated power loss depends only on the calls
of `fsync`, so the harness now records those of the audit log without waiting for the disk. The third worked around streams that left no gap.

**A bug behind the 10 s.** The flusher waited one interval before its first flush. So the last records of a killed process stayed in the page cache for
a further second after the restart. It now flushes at once.

**Since then.** Each record is flushed before its reply, and the check excuses none
([bug-power-loss-takes-audit-records.md](bug-power-loss-takes-audit-records.md)).

**Tests.** `tests/faults/test_audit_durability.py`, and the violating histories of the three checks in `tests/faults/test_checker.py`.
