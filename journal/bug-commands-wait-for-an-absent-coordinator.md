# A stop and an erasure waited for a coordinator that drops packets

**Found by** an independent tester, before the release. It was a regression of [the longer connect timeout](bug-connect-timeout-starves-clients.md).

**How it showed.** `client run` took 14 s to stop instead of 0.2, `client upload --retry-seconds 0` 34 s instead of 5, and `client erase` 108 s instead of 67. The erasure then failed before it had reached any node, which release 0.4.0 did too.

**Cause.** Nothing could end an attempt before its timeout, and each command makes several requests. The erasure told the coordinator between the ledger and the nodes, and an error there ended it.

**Fix.** The caller states how long it can wait. A connection can have a stop event, and a timeout for its first answer, and either abandons an attempt. `client run` passes its event, `upload` its `--retry-seconds`
but at least 5 s, and `erase` 5 s. An erasure finishes at the firm, and only then reports that the coordinator has not learned of it.
A shorter connect timeout again would starve clients on a congested link. Probes of `/readyz` would abandon a restored coordinator, which is not ready but needs the change log.

**Cost.** An erasure during a failover of over 5 s exits 75, where it retried for 60 s. After a stop, each request but the upload itself gets 1 s. `client check` and the `admin` commands still wait 15 s for each attempt.

**Test.** `tests/integration/test_absent_coordinator.py`.
