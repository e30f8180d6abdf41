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

**Cost.** A limit takes 7.6 µs of CPU for a request, in place of 1.5.

**Tests.** `test_burst_over_the_workers_of_one_gateway_gets_one_rate_limit`, and `test_workers_without_an_exchange_admit_one_rate_limit_together`, which is expected to fail for two machines.
`test_each_gateway_admits_one_rate_limit_without_the_store` has the bound in an outage.
