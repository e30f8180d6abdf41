# A standby with a full disk counted as healthy

**Found by** an independent tester (a model), as a lead, and reproduced on real servers.

**How it showed.** A standby's disk had no free byte, and `cluster status` still exited with 0, until the server stopped 15 s later.

**Cause.** WAL segments are allocated in advance, so such a standby streams and votes until it needs a new file. The status read only roles and votes.

**Fix.** While its disk has under 16 MiB free, a supervisor holds an advisory lock on its own server. The status reports that as `is_disk_full`, and the store as unhealthy. A key in etcd would need a quorum, and etcd may be on the same disk. Taking the vote away would stop failovers that succeed today.

**Cost.** Each poll also reads `pg_locks`. A supervisor of an earlier release reports no full disk.

**Test.** `test_store_is_not_healthy_while_a_standby_has_a_full_disk`, in `tests/integration/test_replicated_store.py`.
