# A PostgreSQL with only asynchronous standbys was accepted

**Found by** a review of the docs (by a model), which only warned of it.

**How it showed.** With a standby and an empty `synchronous_standby_names`, a commit returns before any standby has it. A failover then loses uploads that have a receipt.

**Cause.** The coordinator sets `synchronous_commit`, which waits for nobody in that configuration.

**Fix.** The last statement of each writing transaction also asks whether a physical standby is connected while the setting is empty. If so, the transaction rolls back with an error that names the setting. Logical subscribers, `pg_basebackup` and `pg_receivewal` do not count. It needs no privilege and no further round trip.

**Option not built.** Waiting for the standbys' flush positions needs the role `pg_monitor`, which the owner of a managed database may not have.

**Cost.** A server whose disk is replicated synchronously, and which also has a read replica, is refused although it is safe. A standby that is disconnected, and replication below PostgreSQL, cannot be seen: such a server looks like a single one, which is supported.

**Review.** A second tester (a model) showed that a WAL archiver under another name stopped all writes. A role without privileges sees only a sender's name, so Barman's names are now known too. For any other, the error asks for `pg_read_all_stats`, with which the check goes by the replay position.

**Test.** `test_write_is_refused_beside_a_standby_that_no_commit_waits_for`, in `tests/integration/test_postgres_transactions.py`.
