# `send_blend` exceeded `timeout_seconds`

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `timeout_seconds=3` and three of four nodes down, the call took 9 s.

**Cause.** It sent to one node after another, each with its own timeout.

**Rejected.** With one deadline in sequence, a node that is down would keep the blend from the later ones. In parallel, N copies of
10 MB would share the uplink and one deadline, so on a slow link no node would get a blend.

**Fix.** Waiting and sending are separate. All nodes get `GET /healthz` in parallel, under one timeout. Each that answers then takes its turn to get the
blend, with a timeout of its own. A node that fails between the two steps still costs one more timeout.

**Test.** `test_timeout_bounds_sending_a_blend_to_nodes_that_are_down`.
