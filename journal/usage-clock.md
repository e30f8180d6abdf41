# The clock that dates a call

**Problem.** A gateway dated each usage record, chose each budget's month and aged each conversation by its own wall clock. In a fault campaign with a shared store, one gateway's clock was 40 days slow for 18 s:

- The other gateways deleted 240 of its records at once, as older than 31 days.
- It reserved under the earlier month, so spent keys were served again: 35.07 USD were billed on a budget of 18.10. Near the turn of a month, any skew does this.
- 9 follow-ups on the healthy gateway lost their prompt cache, because the stored turns looked 40 days old.

| Option | Result |
|---|---|
| Let the store date each record at its insert | Not built. A record can wait in the local log through an outage, and the month is needed before the call |
| The store's clock, carried forward by the uptime | Not built alone. A step of the store's clock would then do the same to every gateway at once, and SQLite has no second clock |
| The median of the wall clock, the store's and the coordinator's | Not built. After a restart during an outage of the coordinator, its time is days old, and would be the median as soon as the wall clock fell behind it |
| **The wall clock or a reference, whichever is nearer to the coordinator's clock** | Chosen. The coordinator's time only votes, so it may be stale by half of the step |

The reference is the shared store's clock, read once a second. With SQLite it is the clock's own earlier reading plus the uptime since. While the wall clock and the reference agree within a second, the wall clock applies,
so a wrong coordinator changes nothing. A reading costs two clock calls, and the store one query a second for each worker.

**A start with a slow clock.** I took this for undecidable on SQLite, since a slow gateway and a fast coordinator give the same two readings. A review (by a model) pointed to the store's latest record: a clock that is behind both
that and the coordinator's was set back, and the coordinator's becomes the reference.

**A start with a fast clock.** On SQLite, it looks like a downtime of that length beside a slow coordinator. If the two clocks are in different months, the gateway takes the earlier, which renews no budget, until the wrong one is corrected.
That needs a reply of the coordinator since the start, because its stored time is as old as the downtime.

Until that reply, a gateway on SQLite dates calls by its own clock, but [renews no budget](bug-fast-clock-renews-lone-budget.md).

**Not covered.** A calibration's recipient records and the report's default month still follow the wall clock.
