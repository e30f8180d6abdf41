# Each worker took a whole rate limit

**Found by** a review.

**How it showed.** In a burst, and throughout an outage of the store, four workers admitted 240 requests under a limit of 60.

**Cause.** Workers heard of each other only through the store, twice a second.

**Fix.** A gateway's workers also fill a bucket in shared memory, and a request needs room in both. That bucket has only
true requests, so it refuses none wrongly. One bucket for both sources was rejected, because each worker would add another
machine's report again.

**Open.** Several gateways still take one limit each. Without the store, a gateway cannot tell an idle sibling from one that
has taken the whole limit. Equal shares would refuse a caller whose kept-alive connection stays on one gateway. In a burst,
only a transaction for each request would help, which takes milliseconds.

**Verdict of a second model, which did not write this.** Agreed for an outage. A gateway with 30 of 60 requests used must admit the
next one beside an idle sibling, and refuse it beside one that has taken 30, and it hears neither. That is in `docs/guarantees.md`.

Not agreed for a burst while the store is up. The gateway can tell those histories apart by asking, so that argument is about cost.
Leases would also avoid a transaction for each request, as they do for budgets. The burst stays a known issue.

**Attempt for the burst.** A gateway exchanged its counts whenever it had admitted a share of the limit since its last exchange
(`python -m benchmarks.alternatives.rate_limit_exchanges`, a limit of 60, one local PostgreSQL, three runs on a busy machine).

| An exchange after each | Admitted by 2 gateways | By 4 | The last admission came after |
|---|---|---|---|
| Half second, as shipped | 120 | 240 | 1 ms |
| Equal share of the limit | 90 to 120 | 120 | 10 to 28 ms |
| 5 requests | 65 | 75 to 85 | 24 to 59 ms |
| Request | 61 or 62 | 63 to 65 | 186 to 292 ms |

No interval holds the limit, because the gateways read each other's counts while they write their own. An exact limit needs a bucket
in the store, and a locked, replicated commit for each request. Each variant also ends the promise that no request waits for the store
to check its key, and needs a timeout for a store that hangs. None was shipped.

**Cost.** A limit takes 7.6 µs of CPU for a request, in place of 1.5.

**Tests.** `test_burst_over_the_workers_of_one_gateway_gets_one_rate_limit`, and `test_workers_without_an_exchange_admit_one_rate_limit_together`, which is expected to fail for two machines.
`test_each_gateway_admits_one_rate_limit_without_the_store` has the bound in an outage.
