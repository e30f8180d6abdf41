# A spent lease refuses requests while the firm store is down

**Found by** a review. It is inherent with a shared store, and open on a lone gateway.

**How it shows.** A worker without the store spends its lease, 1% to 10% of its share of a budget's rest, and then answers 503.

**Why no rule avoids it.** Worker A has spent its lease, and its connections to the store time out. In one history the store
is down, and 99% of the budget is unspent. In another only A is cut off, and worker B has spent all the rest. A has seen the
same bytes in both. Serving exceeds the budget in the second, and refusing fails a request in the first.

| Option | Verdict |
|---|---|
| Lease the whole rest in equal shares | It moves the 503 to the end of a share. A busy worker still stops beside idle ones, and a lost machine of two holds half of the budget until `gateway end-gap` |
| Let workers lend to each other | A second store without a quorum, and no help to a machine that is cut off |
| Go on, and exceed the budget | `when_budget_spent = "cheapest"` does that for the firm's budget |

**Verdict of a second model, which did not write this.** Agreed for a shared store. A larger lease only moves the point at which
the two histories apply, and leasing the whole rest to one worker refuses all the others. The limit is in `docs/guarantees.md`.

Not agreed for a lone gateway, whose store is down when its disk is full or stalled. There B runs on A's machine, so the second
history differs in bytes that A could read: the workers already share their rate limits through memory.

**Attempt for a lone gateway.** Each worker without its store took an equal share of the budget's rest
(`python -m benchmarks.alternatives.lone_budget_shares`, two workers, a budget of 100 USD).

| History | Spent with leases | With shares |
|---|---|---|
| All workers stall | 1.00 | 99.50 |
| All stall, the machine loses its power, and a new worker starts | 101.00 | 199.50 |
| Only one worker stalls | 99.75 | 148.75 |

Sharing the spend through memory would repair the last row, but not the second. A stalled disk takes no write, so after a power loss the disk of a
machine that spent the budget during a stall equals that of one which was idle. The new worker must serve in the second history, so the
stalled one must not spend more than the tolerance in the first. No second model has judged this argument yet. It does not cover a full disk
until the 8 MiB that each log reserves are used up. Serving that long needs the shared spend, in the admission of each request, and was not built.

**Tests.** `test_worker_that_is_cut_off_keeps_the_budget_that_another_one_spends` runs the second history, and
`test_outage_admits_only_the_lease` the first. `test_unspent_budget_serves_requests_throughout_an_outage` is expected to fail on SQLite.
