# The closed loop over TLS failed on a busy machine

**Found by** CI, and by an independent tester (a model), for whom it failed 4 of 6 runs under load. One cause was in the product: a grade's cost counted twice against a lease. These were in the test.

| How it showed | Cause | Fix |
|---|---|---|
| "Lists a failed model that would have answered" | The provider was one of the harness's hundreds of threads. It stalled for 2 s, and the gateway hedged | It has its own process and session |
| `client:power_loss_at_request did not end` | Linux shares the cores between sessions, and clients and nodes were in the harness's. An attempt then outlasted the 20 s for which a round waited | Each has its own session. I also let rounds wait longer for a slow client, which a review rejected as a change of timing |
| Read in the code: a restarted node never counts as serving | The callers can spend its small budget before the probe's eight requests | A refusal for the budget also shows that it serves |
| Read in the code: a stop waits for 150 s | The wait for a spent budget ignored the stop event | It waits for either |

No check, limit, timing, seed or fault changed.

A full run at a load average of 70 showed one more race. A free port from the ephemeral range was taken before its server bound it, so tests now reserve theirs as clusters do.

**Cost.** One more process in each campaign.

**Test.** `test_closed_loop_over_tls_keeps_every_promise`.
