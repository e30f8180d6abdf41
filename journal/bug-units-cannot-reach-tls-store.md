# Under the shipped units, nothing reached PostgreSQL over TLS

**Found by** an independent tester (a model), in a mount namespace with the units' restrictions.

**How it showed.** A gateway with the URL of the manual never became ready: `could not open certificate file "~/.postgresql/postgresql.crt": Permission denied`.

**Cause.** libpq looks for a client certificate in the home directory, and accepts only "does not exist" as an answer. `ProtectHome=yes` gives "permission denied". The units
had run only with SQLite and with the replicated store's own processes, which name their certificates.

**Fix.** If no certificate is named and the home directory cannot be searched, connections have `sslcertmode=disable`. The server is verified as before.

**Rejected.** `ProtectHome=tmpfs` in the units. An upgrade does not replace the copies in `/etc/systemd`, and a hidden cache of embeddings would then look absent to an
erasure (see `bug-erasure-stops-sandboxed-client.md`).

**Cost.** None.

**Test.** `tests/integration/test_service_units.py` runs the commands of the coordinator's, the node's, the gateway's and the client's unit, with a hidden home, a read-only
file system and no capabilities, against PostgreSQL with TLS.
