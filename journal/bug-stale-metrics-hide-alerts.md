# One coordinator's stale metrics suppressed the others' alerts

**Found by** an independent tester (a model), with two real coordinators and Prometheus.

**How it showed.** One coordinator lacked a rotated key. A node lagged for 7 minutes, and `RoutingNodesLagging` never fired.

**Cause.** A coordinator that could not read the store kept serving its last values, and the rules take the minimum or maximum over all coordinators.

**Fix.** A failed read removes the federation's series until the next good one.

**Cost.** While no coordinator can read the store, only `StoreUnavailable` fires.

**Test.** `test_coordinator_without_its_store_serves_no_federation_metrics` in `tests/unit/coordinator/test_server.py`.
