# Connections took the descriptors that the audit log needed

**Found by** an independent tester (a model).

**How it showed.** With a hard limit of 1,024 open files and 2,000 streams, a quarter of the answers had no record.

**Cause.** The limit of 16,384 connections ignored the process's limit, and a gateway needs two descriptors for each.

**Fix.** A quarter of the descriptors is kept for files. Of the rest, an eighth is for connections that get 503 `overloaded`, and further ones wait in the backlog.
Refused connections no longer count as served ones, which could have kept a worker refusing all.

**Cost.** With 1,024 descriptors, a gateway's worker serves 336 connections. The shipped units allow 65,536.

**Test.** `test_connections_leave_descriptors_for_the_audit_log`.
