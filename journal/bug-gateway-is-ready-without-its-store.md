# A gateway that started in a store outage was ready, and refused every call

**Found by** a review.

**How it showed.** `/readyz` was 200, so a load balancer sent it calls that the other gateways would have served. Each got 503, under a budget after 60 s.

**Cause.** Readiness checked only the table and the embedder. After an orderly stop, a worker makes no call until the store has heard of it, and under the firm's budget none without a lease.

**Fix.** `/readyz` is 503 `usage_failed` in both cases. A lease that runs out during an outage leaves it at 200, as does a key's own budget, because other calls may still pass.

**Cost.** A script that waits for `/readyz` after such a start now waits for the store. One test and one reproduction did, and wait for `usage_failed` instead.

**Test.** `test_gateway_that_starts_in_an_outage_is_not_ready_while_it_refuses_calls`.
