# One record log

**Problem.** The audit log and the feedback each had a group commit, and their own handling of torn writes and of full and stalled disks. They differed where nobody
had chosen: a failed audit write left its torn record, a failed flush evicted its pages only for feedback, and feedback waited forever for a stalled disk. A worker also
held its event loop during each audit flush. With 5 ms flushes it refused a sixth of 15,000 requests a second, and during a stall it answered no probe.

**Design.** `RecordLog` is the group commit, and `log_files` the operations on one file: append or roll back, redact in place, and delete when expired. Audit and feedback
keep their file formats, and only supply the function that writes a group. `test_record_log.py` runs one fault suite over both, from threads and from event loops.

A reply still waits for its record. It reserves its position in the connection's output, and later output of that connection queues behind it.

| Way to order replies | Why not, or why |
|---|---|
| Block the loop whenever another kind of reply follows, as a prototype did | Every grade, batch slice and error would still wait for the disk |
| One queue of replies for all connections | A stall would delay `/readyz` and `/metrics` by 8 s |
| The server's deferred replies, as feedback uses | They stop reading a connection at any partial request, and bypass the load shedder |
| **Reserved output per connection** | Input and shedding are unchanged. Closing a connection has to wait for its reserved replies |

## Measurements

One worker, 256 dimensions, on a shared machine at a load of about 25 on 32 cores, so only the ratios count. Three alternating runs of 1.5 s with the variants of
`benchmarks.alternatives.audit_commit`. A slow disk is a sleep of 5 ms after each flush. Each cell has the median and the range.

| Disk, traffic | Blocking | Non-blocking, without a delay |
|---|---|---|
| SSD, 128 closed-loop connections, thousands/s | 37.7 (31.7 to 46.6) | 36.0 (30.8 to 47.1) |
| SSD, 1,024 connections, thousands/s | 30.8 (29.8 to 45.3) | 41.0 (39.7 to 47.4) |
| SSD, 15,000/s open loop, p50 in ms | 5.7 (3.7 to 5.8) | 2.6 (1.6 to 4.1) |
| 5 ms, 128 connections, thousands/s | 10.2 (9.6 to 10.8) | **7.3** (6.9 to 7.4) |
| 5 ms, 1,024 connections, thousands/s | 10.9 (9.1 to 11.1) | 36.1 (35.1 to 36.3) |
| 5 ms, 15,000/s open loop, requests refused | 17% (15% to 23%) | 0 |
| The same, p50 in ms | 68 (64 to 102) | 17 (16 to 18) |

**A wrong guess:** that not blocking cannot lose. With few callers on a slow disk it lost 29%. Blocking keeps them in one group. Without it they split into two groups that
alternate, and every call waits for two flushes. So after a flush of over 3 ms with overlapping callers, the thread pauses for a quarter of that time, at most 2 ms.

| 5 ms flushes, three further runs | Blocking | Without the delay | With it |
|---|---|---|---|
| 128 connections, thousands/s | 12.0 (10.2 to 13.4) | 7.3 (7.2 to 7.9) | 11.0 (10.6 to 12.5) |
| 15,000/s open loop: p50 and p99 in ms | 56 and 145, with 5% to 15% refused | 15 and 28 | 13 and 30 |

Without the cap of 2 ms, that p99 was 31, 110 and 140 ms. A mere `sleep(0)` gave most of the gain here, because the worker's threads shared one core, so that it let the
loop run first. On an SSD the delay changed nothing measurable.

In process, against release 0.3.4, in three alternating runs:

| Calls | Rate, as a ratio | CPU time per call in µs, before and after |
|---|---|---|
| 64 tasks: `route_async` against `asyncio.to_thread(route)` | 7.1, 8.0, 7.7 | 410, 46 |
| 16 threads: `record_feedback`, which now share flushes | 2.0, 1.8, 2.5 | 515, 166 |
| 256 tasks: `record_feedback_async` | 0.90, 0.90, 0.97 | 34, 36 |
| One thread: `record_feedback` | 0.49, 0.48, 0.84 | 220, 430 |
| One thread, and 64 threads: `route` | 0.46 to 1.06, and 0.84 to 1.05 | 145, 222, and 286, 320 |

A lone `record_feedback` now pays for a hand-off to the log's thread, and gains a timeout. The second feedback thread, which prepared one group while another was flushed, was worth up to 10%.

## For other logs, and for a firm's store

Usage needs only a `write_group` that appends its lines, and a shorter `refusal_tick_count`. A store that takes records in batches needs no call on the request path: each record
has a key of its own (stream and sequence number; decision, model and grader), files only grow, and redaction keeps offsets. A reader can therefore resume at a file and an
offset, and repeat a batch without harm. It must not pass a feedback file's end while a writer holds its lock, because a failed group is rolled back.

## Readiness

`/readyz` stayed 200 while every decision got 503. A worker now marks its row of the shared counters while its log refuses records, and any marked row makes all workers unready, since an idle one
has not tried the disk. With `on_audit_failure=block`, a refused write marks it for 5 s. A lasting mark would keep away the traffic that alone can show that there is space again.
