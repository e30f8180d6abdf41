# `send_blend` exceeds `timeout_seconds` (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `timeout_seconds=3` and three of four nodes down, the call took 9 s.

**Cause.** It sends to one node after another, each with its own timeout.

**Why it stays.** No fix was built. With one deadline in sequence, a node that is down would keep the blend from the later ones. In parallel, N copies of
10 MB would share the uplink and one deadline, so on a slow link no node would get a blend that all get now. Both are worse than the wait.

**Test.** The strict `xfail` `test_timeout_bounds_sending_a_blend_to_nodes_that_are_down`.
