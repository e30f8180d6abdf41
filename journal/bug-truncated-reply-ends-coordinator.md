# A truncated reply behind PgBouncer ended the coordinator

**Found by** an independent tester (a model), who dropped database connections at random under real processes.

**How it showed.** The coordinator exited with `DatabaseError`, or a request got 500.

**Cause and fix.** The pooler appends its own error to the truncated message. libpq then reports "lost synchronization with server", which has no SQLSTATE and was not among the errors of an outage. It now is.

**Test.** `test_lost_protocol_synchronization_is_an_outage`.
