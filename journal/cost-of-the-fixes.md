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

## After the work on speed

The same method, with 838334df. Cells are the lowest and the highest median of the three runs.

| Benchmark | 0.4.0 | After |
|---|---|---|
| Gateway, 1 KB, requests a second | 1,770 to 2,096 | 1,662 to 2,286 |
| Node, vectors a second | 37,600 to 45,200 | 37,600 to 47,200 |
| Node, texts a second | 22,200 to 24,900 | 23,100 to 24,800 |
| 300,000 rows, 1% new, s (each round) | 1.25 to 1.70 | 1.00 to 1.14 |
| The same, unchanged, s | 0.28 to 0.38 | 0.29 to 0.38 |

That cannot resolve 5%. [Paired processes on one core](gateway-profile.md) can, and gave 1.00 ± 0.02 of the earlier CPU time for a short request. The benchmark's CPU figure for an unchanged round rose from 3.5 to 3.7 s to 4.6 to 5.0; the cause was not traced.
A ninth script needs a copy, which accepts the new 503 of a gateway's `/readyz` during an outage of the store.

## After the fixes at the system's limits

The same machine, with 37d9d5de and no warm-up. Cells are the lowest and the highest run. The gateway and the node have only two runs each, because the first one's compilation exceeded its time limit.

| Benchmark | 0.4.0 | After |
|---|---|---|
| Gateway, 1 KB, requests a second | 1,720 to 1,812 | 1,858 to 2,160 |
| Node, vectors a second | 26,700 to 45,200 | 39,500 to 43,600 |
| Node, texts a second | 17,900 to 20,200 | 17,300 to 25,400 |
| 300,000 rows, first upload, s | 14.8 to 16.7 | 6.2 to 6.8 |
| The same, 1% new, s | 1.09 to 1.31 | 0.81 to 0.99 |
| The same, unchanged, s | 0.25 to 0.26 | 0.23 to 0.25 |
| The same, its CPU, s | 0.19 to 0.20 | 0.18 to 0.21 |

nginx varied by 50% in the same runs, so no change shows in the gateway or the node. [Regret](policy-remeasurement.md) was measured apart.

Since [added rows wait for a declaration](append-only-logs.md), the testers' scripts with a growing log need a copy that states `append_only`. Without it, the script about a half-written CSV row
reports its appended rows as withheld, and the one about a rejected round cannot set itself up.

## After the last fixes

The same method, with 12acd7d4, one warm-up and three runs each. Cells are the lowest and the highest run.

| Benchmark | 0.4.0 | After |
|---|---|---|
| Gateway, 1 KB, requests a second | 1,729 to 2,234 | 1,735 to 2,223 |
| Node, vectors a second | 33,000 to 43,400 | 29,500 to 49,800 |
| Node, texts a second | 17,900 to 26,900 | 17,500 to 32,600 |
| 300,000 rows, first upload, s | 13.0 to 16.6 | 5.5 to 8.0 |
| The same, 1% new, s | 1.11 to 1.39 | 0.87 to 1.02 |
| The same, unchanged, s | 0.22 to 0.27 | 0.23 to 0.31 |

nginx varied by 35% in the same runs. The node's median was 14% lower for vectors and 18% lower for texts, but its ranges include those of 0.4.0, so these runs neither show nor exclude such a loss.
