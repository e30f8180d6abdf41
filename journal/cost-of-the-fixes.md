# What the fixes after 0.4.0 cost

**Problem.** An earlier batch of fixes took three quarters of the gateway's rate before anyone measured it. This one was compared with 0.4.0 (1be2509e) as a whole.

**Method.** Both commits ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores, three times each after a warm-up. Cells are the lowest and the highest run. The first two rows are from d74784f9 and the
others from f8339654, which lacks the later fixes of reservations, erasures and the builder's costs.

| Benchmark | 0.4.0 | After |
|---|---|---|
| `benchmarks.gateway.overhead`, 1 KB, requests a second | 1,434 to 1,900 | 1,935 to 2,182 |
| `benchmarks.routing.breakdown`, vectors a second | 32,100 to 44,000 | 35,200 to 47,500 |
| The same, texts a second | 15,700 to 25,600 | 22,100 to 25,600 |
| `benchmarks.client.rounds --rows 300000`, first upload, s | 12.7 to 15.3 | 9.5 to 9.7 |
| The same, unchanged, s | 0.24 to 0.29 | 0.21 to 0.27 |
| The same, 1% new, s | 1.19 to 1.36 | 0.82 to 1.11 |

The gateway's lead is noise: an earlier series gave 1,895 to 2,326 against 1,641 to 2,156. So no change shows in the gateway or the node, at a resolution of about 20%. Neither benchmark has a budget or a shared store.
With a store, [pacing the audit log](audit-backpressure.md) costs batches 30%. [Larger transactions](audit-backpressure.md#several-chunks-in-one-transaction) have since doubled that rate.

**Regret.** [The rule against templates](bug-template-rule-raises-regret.md) costs 6% to 12% in three of the ten families. [The bill model](bill-model.md) left the families, legal text and RouterBench unchanged.

**The testers' scripts.** Of 149 that reproduce faults of 0.4.0, eight could no longer set themselves up. Each was rerun as a copy with its trigger unchanged, and passes.

| Script's subject | Change in the copy |
|---|---|
| Three forms of a store URL | It adds a key, because listing keys no longer creates a store in an empty database |
| A pause in a transaction | It pauses at another statement on the erasures, because the upload no longer sends the first |
| A silent node | It accepts exit status 75 from `router block` |
| The admin's large change log | It sends protocol 3 |
| A late price, in two histories | It gives `--confirm`. One also omits its check between rounds, where the table now holds [an upper bound](late-prices.md), three times the true cost |
