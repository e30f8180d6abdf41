# A PostgreSQL database in another encoding was accepted

**Found by** an independent tester (a model), by reading.

**How it showed.** `coordinator init` accepted a LATIN1 database, which cannot hold every name of a firm or a node. A node's name is written by a background task, whose failure ends the coordinator. A SQL_ASCII database failed without a clear error.

**Cause.** Nothing checked the server's encoding, and the connection took it over.

**Fix.** Connections use UTF-8. `init` and `serve` refuse an encoding other than UTF8 or SQL_ASCII, and `backup` still reads such a database. A refusal on a database without a schema, this one or "the database is empty", had ended in a traceback about the barrier table, and now reaches the operator.

**Cost.** A federation in such a database must be moved with `backup` and `restore`.

**Test.** `test_database_stores_every_name_or_is_refused`, in `tests/unit/coordinator/test_server.py`.
