# A stalled disk stalled the whole node

**Found by** an independent tester (a model), as a regression of the [flush before each reply](bug-power-loss-takes-audit-records.md).

**How it showed.** While `fsync` blocked for 25 s, a server answered neither queries nor `/healthz`, and its worker was replaced, also
with `--on-audit-failure drop`.

**Cause.** The event loop wrote and flushed the audit log, without a timeout. A gateway's answer also waited for the flush of its usage
record without one.

**Fix.** One thread per process makes every system call of the audit log, since `open` and `write` can block as well as `fsync`. A
request waits 2 s for it. After that timeout the disk counts as failed, so `--on-audit-failure` applies, and no request waits until a
flush is prompt again. An earlier entry had rejected a timeout because it answers without a durable record. But that is what `drop`
asks for, the decision is counted, and `block` still never does it. The flush of usage records has the same timeout.

- With `drop`, up to 32 MiB of records wait in memory, so a disk that is merely slow leaves no gap. They are discarded if an erasure
  has run meanwhile, because it could not see them.
- The wait counts 20 ticks and reads no clock, so a paused process does not take its pause for a stall.

The tester's script now gets 187 of 187 replies on each of the two paths during the stall.

**Cost.** Two thread switches per flush. A server's worker still stops for 2 s at the start of a stall. With `drop`, a kill or a power
loss during a stall takes the records since its start. With `block`, a flush of over 2 s refuses requests that used to wait.

**Replaced in part.** Serving from a backlog [lost the records of answered decisions](bug-stalled-disk-loses-audit-records.md). The thread
remains, but a stalled disk now refuses decisions with either setting, also in the case below.

**Test.** `test_stalled_disk_refuses_and_counts_decisions_until_it_recovers` and `test_stalled_flush_blocks_no_answer_and_loses_no_usage`.

## A disk that blocks writes

With its file system frozen for 15 s, a routing node then answered all 123 queries, and its log had no gap afterwards. A gateway answered none.
It writes spool entries and the IDs of conversations in its event loop. Its follower also stores into a mapped file, and a blocked page
fault keeps the interpreter lock.

Those writes now go through a thread with the same timeout, and a timeout is treated like a full disk: entries go to `/dev/shm`, and IDs
are written later. The follower first rewrites the word with `pwrite`, which waits without the lock. The gateway then answered all 96
requests. Always spooling to `/dev/shm` would need no thread, but a container's restart would then lose the estimates of open calls.

**Cost.** Two thread switches for each spool entry and each ID, so at least four per request. An independent tester (a model)
measured this on a heavily loaded virtual machine with an AMD EPYC. The gateway's row is the median and range of seven alternating runs, and
the others are the range of two.

| Per second | Release 0.3.1 | With the audit thread | With both fixes |
|---|---|---|---|
| Requests of one gateway worker, 64 connections | 990 (803 to 1,389) | 865 (674 to 1,045) | 529 (423 to 659) |
| `Router.route`, 8 threads | 1,860 to 2,340 | | 1,200 to 1,330 |
| `Router.route` beside a thread that keeps the interpreter busy | 104 to 127 | | 43 |

Batching the spool's writes across requests should recover much of the first row. It was not built: the budget relies on a call being in
a spool file before the event loop admits the next.

**Limits.** A stall that begins between the follower's system call and its store still stops the process. So does
[a disk that blocks reads](bug-disk-blocks-reads.md).

**Test.** `test_stalled_write_blocks_no_answer_and_loses_no_usage`.

**On an idle machine,** one core of a node then served 45,500 vectors a second (43,900 to 53,400 in three runs), against 68,400 for release 0.3.0. Release 0.3.1 had 54,600 against 69,200.
