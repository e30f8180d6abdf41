# Calls were missing from the report without a gap

**Found by** an independent tester.

**How it showed.** The report on a client's text listed neither a recipient nor a gap in two histories:

1. A gateway was stopped in order, cut off from the store, started, and answered 20 requests.
2. A gateway was cut off across the turn of a month. Only the old month had the gap.

**Cause.** A gap was inferred from the last heartbeat. In the first history the store had only a closed writer, and in the second it assumed that a writer ends in the month of its last heartbeat.

**Fix.** A gap lasts from a writer's last complete heartbeat until somebody records its end: the writer, the process that ships its log, or an operator with `gateway end-gap`. That command also returns the lease, which used to stay spent for the month.
A report on a client's text covers all months, so it lists all gaps. A live writer with a backlog, and one whose heartbeat is in the future after a step of the store's clock, are gaps too.

A worker calls a provider only while the store has an open writer of its data directory. An empty marker file beside the log records that, so a restart after a kill, or after a stop during an outage, still serves.

| Option for the first history | Verdict |
|---|---|
| List every stopped gateway as a gap | The store has equal bytes for a gateway that stays stopped, so each retired machine would be a gap for good |
| Refuse only requests with a label | The month's spend would still lack calls |
| **Refuse until the store has heard of the worker** | Chosen |

**Cost.** After an orderly stop, a gateway that starts during an outage of a shared store answers 503 until the outage ends. With a budget it already did. `/readyz` stays at 200 meanwhile, as it does for a worker without a lease.

**Test.** `tests/unit/integrations/test_usage_gaps.py`.
