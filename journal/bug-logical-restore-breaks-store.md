# `pg_restore` beside a running node left a store that nothing opened

**Found by** an independent tester (a model).

**How it showed.** The node created its tables in the new, empty database. The restore then failed in part, and `store_owner` had two rows.

**Cause.** An empty database was always taken for a new store.

**Fix.** A process that has seen the store, or whose directory has the marker, treats an empty database as an outage. So does every process while a table lacks its
primary key, which `pg_restore` adds after all rows. A store with two owner rows opens.

A delay before the refill would only move the fault to a slower operator. Refilling in another schema would lose what was acknowledged meanwhile.

**Cost.** Nodes no longer refill an empty database by themselves. `gateway key add`, a new client process or a node without the marker creates the tables, so those must stay away
during a restore.

**Test.** `test_pg_restore_beside_a_running_and_a_restarting_node_succeeds` in `tests/integration/router/test_store_membership.py`.
