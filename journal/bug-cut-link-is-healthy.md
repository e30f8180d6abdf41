# A replicated store with a cut link passed for healthy

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** With all packets between the two standbys dropped, `cluster status` on the primary's machine exited 0, although no failover was possible. It exited 1 only if the cut also cost an etcd member its quorum. A standby that no longer received WAL passed too.

**Cause.** The status showed only what its own machine could reach, and a vote lasts as long as its server.

**Fix.** A supervisor holds an advisory lock on its server while a peer's server does not answer it, as it does for a full disk. The status reports that as `is_connected`, which for a standby also requires a WAL receiver. No election rule reads it. Supervisors of release 0.3.2 or earlier take no such lock.

**Cost.** After a cut was repaired, the store was healthy within 1.0 to 1.8 s, against 0.1 to 1.0 s.

**Also.** `benchmarks.replication.partitions` could not start, because the launcher replaced its `nsenter` with the interpreter.

**Tests.** `test_store_is_not_healthy_while_one_standby_cannot_reach_the_other` and `test_store_is_not_healthy_while_a_standby_with_a_vote_receives_no_wal`.
