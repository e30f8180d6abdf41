# A power loss took the last second of audit records

**Found by** a review of the docs (by a model).

**How it showed.** Decisions that were answered in about the last second before a power loss had no record. While the follower
process was paused, nothing was flushed at all.

**Cause.** The follower flushed the log once a second, in the background.

**Fix.** Each process flushes its records before it replies, and the background flusher is gone. A server's worker flushes once for
each kernel call, which covers up to 128 requests. Threads of a `Router` that wait during one flush share the next. The gateway and
the plug-in flush in a thread, before they call a provider. A failed flush is an audit failure, so `--on-audit-failure` applies.

A first attempt had been rejected, because one thread of `Router.route` fell to about 300 decisions a second. But the 30,000 a second
are those of all 400 firms together, and a single server still answers them.

**Cost.** All figures are the ranges of three alternating runs, with ready vectors, on virtual machines with an AMD EPYC and ext4.
On an idle machine, with `python -m benchmarks.routing.throughput` and a prototype that flushed at the same point:

| | Before | After |
|---|---|---|
| One worker, decisions/s | 70,100 to 78,000 | 55,000 to 57,700 |
| Two workers, decisions/s | 106,000 to 134,000 | 69,500 to 93,000 |
| Two workers at 30,000/s: p50 and p99, ms | 0.21 to 0.24; 0.6 to 0.7 | 1.3 to 1.6; 3.2 to 3.8 |
| The same while `dd` saturates the disk | 0.21 to 0.23; 1.3 to 2.0 | 19 to 42; 233 to 368, and up to 0.8% get 503 |

With the final code on an idle machine, one worker served 46,400 to 57,800 vectors a second against 67,100 to 71,500 for release 0.3.0
(five runs), and 22,500 to 26,000 texts against 24,500 to 32,300. So 30,000 texts a second need two workers.

On a machine whose cores and disk were busy with tests, with `python -m benchmarks.alternatives.audit_commit`, in decisions a second:

| | No flush | **Flush in the event loop** | Group commit in a thread |
|---|---|---|---|
| One worker, 128 connections | 35,600 to 61,600 | 21,500 to 27,300 | 18,700 to 27,800 |
| One worker, 2 connections | 21,700 to 28,000 | 860 to 2,100 | 920 to 1,600 |
| One worker, batches | 173,000 to 256,000 | 62,000 to 102,000 | |
| `Router.route`, one thread | 35,400 to 46,100 | 1,190 to 1,390 | |
| `Router.route`, 64 threads | | 2,200 to 2,950 | |

The thread gains nothing, and would need every reply on a connection to be ordered behind it. 
An event loop that calls `Router.route` waits for one flush. A process of release 0.3.0 relies on the follower for its flush, so it
gets only the kernel's writeback while it shares a data directory with a newer follower.

**Test.** `test_record_is_on_the_disk_before_its_reply`, `test_records_are_flushed_while_the_workers_serve`,
`test_threads_that_share_flushes_get_durable_records_across_segments` and `test_failed_flush_counts_as_an_audit_failure`.
`check_decisions_are_audited` no longer excuses a power loss. Two earlier tests could race the flusher's first pass; both went with it.

**Found in the fix,** by an independent tester (a model). The gateway's flush waited in the default executor behind a judge's calls to a
dead coordinator, for up to 5 s. It now has its own thread (`test_attempt_does_not_wait_for_the_default_executor`). With an `fsync` that
blocked for 25 s, a server answered neither queries nor `/healthz`, and its worker was replaced; release 0.3.0 kept serving.
A [timeout](bug-stalled-disk-stalls-node.md) now applies `--on-audit-failure` to that case.
