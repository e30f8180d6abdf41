# The closed loop over TLS failed on a busy machine

**Found by** CI, and by an independent tester (a model), for whom it failed 4 of 6 runs under load. One cause was in the product: a grade's cost counted twice against a lease. These were in the test.

| How it showed | Cause | Fix |
|---|---|---|
| "Lists a failed model that would have answered" | The provider was one of the harness's hundreds of threads. It stalled for 2 s, and the gateway hedged | It has its own process and session |
| `client:power_loss_at_request did not end` | Linux shares the cores between sessions, and clients and nodes were in the harness's. An attempt then outlasted the 20 s for which a round waited | Each has its own session, and a round waits for twice a late client's last attempt if that is longer |
| Read in the code: a restarted node never counts as serving | The callers can spend its small budget before the probe's eight requests | A refusal for the budget also shows that it serves |
| Read in the code: a stop waits for 150 s | The wait for a spent budget ignored the stop event | It waits for either |

No check, limit, seed or fault changed. On a machine where an attempt takes under 10 s, rounds last as long as before.

**Cost.** One more process in each campaign.

**Test.** `test_closed_loop_over_tls_keeps_every_promise`.
