# A spent lease refuses requests while the firm store is down

**Found by** a review. It is open.

**How it shows.** A worker without the store spends its lease, 1% to 10% of its share of a budget's rest, and then answers 503.

**Why no rule avoids it.** Worker A has spent its lease, and its connections to the store time out. In one history the store
is down, and 99% of the budget is unspent. In another only A is cut off, and worker B has spent all the rest. A has seen the
same bytes in both. Serving exceeds the budget in the second, and refusing fails a request in the first.

| Option | Verdict |
|---|---|
| Lease the whole rest in equal shares | It moves the 503 to the end of a share. A busy worker still stops beside idle ones, and a lost machine of two holds half of the budget until `gateway end-gap` |
| Let workers lend to each other | A second store without a quorum, and no help to a machine that is cut off |
| Go on, and exceed the budget | `when_budget_spent = "cheapest"` does that for the firm's budget |

**Tests.** `test_unspent_budget_serves_requests_throughout_an_outage` is expected to fail. `test_outage_admits_only_the_lease`
has the safe side.
