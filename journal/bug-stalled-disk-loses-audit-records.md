# A stalled disk left answered decisions without a record

**Found by** a review (by a model) of the [timeout for a stalled disk](bug-stalled-disk-stalls-node.md). Only release 0.3.2 has it.

**How it showed.** With the default `--on-audit-failure drop`, `fsync` blocked for 14 s and the node was then killed. Of a server's 1,019
answered decisions, 456 had no record, and 300 of a gateway's 636. An erasure during the stall, or 32 MiB of waiting records, had the
same effect.

**Cause.** After 2 s, a stalled disk counted as a full one. Decisions were then answered while their records waited in memory.

**Fix.** That backlog is gone, and `--on-audit-failure` no longer applies to a stall. A decision waits 8 s for its flush. It is then refused
with 503 `audit_failed`, and so is each later one, at once, until the flush returns. Those later ones take no sequence number, so the log
has no gap. In the same script, all 149 answered decisions of the server and all 118 of the gateway now have a record.

Refusing after 2 s, as `block` did, would fail requests whenever a backup keeps the disk busy, and a disk whose every flush takes 2.5 s would
answer none. 8 s is below a client's default timeout, so the caller learns the cause, and below the 15 s after which a worker is replaced.

**The same mistake elsewhere.** `Router.flush_decision` returned its decision if the `Router` had been closed meanwhile, although `close` gives
up on a stalled disk. It now asks the audit writer in that case too. Feedback is acknowledged only after its flush. A gateway's calls in progress
spool their usage to `/dev/shm`, which survives a kill, and no new call starts during a stall.

**Cost.** A node decides nothing while its disk is stalled, so a firm needs a second node to route through a stall. With four callers,
a stall of 4 s failed no request, and one of 11 s refused about 115. A server's worker stops for up to 8 s at the start of a stall, `/healthz`
included, where release 0.3.2 stopped for 2 s. On a frozen file system, both kinds of node answered 503, kept their workers and had no gap afterwards.

**Test.** `test_decision_that_is_served_during_a_stall_has_a_record_that_would_survive_a_kill`,
`test_stalled_disk_refuses_and_counts_decisions_until_it_recovers`, `test_decision_waits_for_a_flush_that_exceeds_the_flush_timeout`,
`test_decisions_that_wait_during_a_stall_are_refused_and_not_recorded_after_an_erasure` and
`test_decision_is_refused_if_its_router_closes_during_a_stall`.
