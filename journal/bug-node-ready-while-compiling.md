# A node was ready before it could answer a batch

**Found by** an independent tester (a model), with an empty kernel cache, as after an installation or upgrade.

**How it showed.** `/readyz` was 200, and a batch of 20,000 vectors timed out after 10 s.

**Cause.** While Numba compiles, a node runs its kernels' Python source, so that it can answer from its first second. That is fast enough for single requests only.

**Fix.** `/readyz` is 503 with the code `compiling` meanwhile. The node still answers whoever calls it. A gateway has no batches, and stays ready.

**Cost.** A load balancer sends a node nothing for about 30 s after an upgrade.

**Test.** `test_node_answers_at_once_but_is_ready_only_after_compiling`.
