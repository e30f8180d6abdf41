# Committing feedback

## Problem

A worker stored 1,350 grades/s, while its routing fell from 54,000 to 6,000/s. Each grade had its own thread hand-off, audit
lookup and `fsync`. To recognize repeats, each process held a dictionary of the day's rows: after a million rows that took
376 MiB, and 6 s to build.

## Groups

The [decision ID](self-contained-decision-ids.md) removes the audit lookup. The event loop queues feedback, and a thread
writes a group with one `fsync`, which by itself costs 0.14 to 0.27 ms of CPU time. Committing as fast as the disk allows would
spend much of the core on that. So when senders overlap, the next group waits to fill. A lone sender never waits.

A fixed wait of 4 ms gave groups of 6 rows at 1,500 grades/s, which is a worker's share in a large deployment. A longer fixed wait
would slow a few senders that each wait for their receipt. So a group fills until 2 ms pass without new feedback, up to a limit.
These are medians and ranges of ten alternating runs on one busy Zen 5 core, at 15,000 texts/s and 1,500 grades/s:

| Limit | p50 of texts, ms | p99 of texts, ms | p50 of a receipt, ms |
| --- | --- | --- | --- |
| 4 ms | 0.76 (0.31 to 1.9) | 4.1 (2.2 to 8.1) | 8.6 |
| 12 ms | 0.86 (0.23 to 2.4) | 6.7 (2.2 to 12.5) | 15 |
| **24 ms** | 0.37 (0.28 to 1.9) | 3.8 (2.4 to 6.7) | 20 |

A connection can have many deferred replies if they finish in order, so `AsyncRouterClient` pipelines feedback. The replies
of one group to one connection share a write. In five alternating runs, that raised pipelined feedback from 19,500/s (15,700 to
27,200) to 27,800/s (22,100 to 33,100). Without pipelining, the rate went from 18,400/s (15,600 to 23,400) to 21,500/s (18,300 to
25,100), which is within the noise.

## Recognizing repeats

Rates are over HTTP on one Zen 3 core, with the IDs in random order. Each row is three runs on its own shared machine, so
small differences are within the noise.

| Design | Grades per second |
| --- | --- |
| A bitmap or array by sequence number | Not built. It grows with decisions, not grades: one bit each is 10 GB for 30 days at 30,000/s. |
| SQLite as the log itself | Not built. The JSON Lines files are what `client upload` and users' tools read. |
| A SQLite index of offsets, updated with each group | 14,200; 16,000; 18,600 |
| The latest 16,384 keys in memory, added to that index in one sorted run | 17,800; 20,100; 24,700 |
| **The same with two groups in flight, and twice the connections** | 17,000; 19,900; 24,200 |

We expected the index to be cheap. But each commit wrote about one page per row, which a profile showed to be over half of
the writer's time. Two groups in flight gained nothing measurable on this disk, whose `fsync` takes under a millisecond. They
stay because a group holds the interpreter lock half as long.

Integer hashes as the index's keys took 25.0 µs per row in the writer, against 26.2 for text keys (medians of three overlapping
runs). We kept the text keys, which cannot collide.

The index is never trusted. A hit is read back from the file, and a digest of the last indexed bytes detects a file that was
restored or cut short. So the index needs no flush of its own.

With a million rows in the file, a row took 19 to 26 µs of the writer's CPU time, against 21 to 25 µs in a nearly empty file in
alternating runs. The process grew by 3 MiB between rows 50,000 and 1,000,000.

## What is left

The limit is the interpreter, not the disk, which gets 36 MB/s. Of about 50 µs per grade, the writer takes roughly half.
The rest is HTTP and the deferred reply. nginx needs 10 µs for a request.

## Feedback turns exploration on

Exploration was off by default, because it sends real queries to a model that is probably worse. But then a good new model
never got traffic: in a simulation of 16 rounds, the last round's regret was 0.031 without exploration and 0.005 with 2%.
It gains nothing without grades, so the default rate applies only while the node has had feedback within 31 days. The
modification time of `feedback-index/` tells all processes that, also after a restart. An explicit rate always applies, as before.
