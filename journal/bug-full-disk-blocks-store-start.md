# After a power loss, one full disk kept the replicated store down

**Found by** an independent tester (a model), on three network namespaces with a tmpfs disk each.

**How it showed.** The primary's disk filled, and the store failed over. Then all machines were restarted. Nothing committed for 90 s, in 3 of 3 runs,
until the disk was freed.

**Cause.** All three supervisors formed a new etcd cluster, and the member on the full disk could not start. A new cluster reports version 3.0 until its
leader has reached every member, and the PostgreSQL supervisors wait for the real version, because Patroni would crash on that one.

**Fix.** With under 128 MiB free, a supervisor announces that it is waiting, but is no member of the new cluster. It joins when it has room, as a
replaced member does. In the election among the databases, a tie now goes to a disk with room. The tester's case commits 10 s after the restart.

| Option | Why not |
|---|---|
| Remove a member that has never started | Its supervisor adds it again within seconds, and etcd decides the version only every 4 s |
| Probe with `posix_fallocate` | A failing call takes all free space for a moment, from a PostgreSQL server that may share the disk |

**What remains.** If the full disk has strictly the most WAL, the store waits for it. The others cannot tell whether that WAL was never acknowledged, or was
acknowledged by a standby whose disk has been rolled back, which the store must survive.

**Cost.** etcd needs 128 MiB free to start. A full disk's announcement has a further field, so during an upgrade from 0.3.0 an old node cannot win an election beside one.

**Tests.** `test_all_machines_crash_and_one_has_no_space_for_etcd` in `tests/integration/test_replicated_store.py`, and
`test_full_disk_wins_an_election_only_with_more_wal` in `tests/unit/cluster/test_election.py`.
