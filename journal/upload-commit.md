# Committing uploads in groups

## Problem

The first version stored each upload in its own transaction, from a pool of 8 threads. It acknowledged 93 uploads of 348 KB per second, while the same disk appended and synced 1,206 such blocks per second. A round of 4,000 firms that all start on a schedule would queue for 43 s.

Alone in one thread, an upload cost 0.8 ms to parse and 5.4 ms to store, of which 2.2 ms was the commit. Under load it took 11 ms. Every SQLite and NumPy call releases the GIL, and the thread that held the write lock then waited behind the parsing threads to get it back.

## Steps

`python -m benchmarks.rounds.rounds`, 32 concurrent senders, on a shared machine whose load rose from step to step, so the gains are if anything understated.

| Change | Uploads/s |
|---|---|
| One transaction per upload, 8 threads | 93, 81 |
| Group commit with set-based statements; parsing still in 8 threads | 119, 135; then 119, 180, 151 |
| Parsing on the event loop, and the receipt check inside the group's transaction | 217, 247, 260 |

The wrong guess was that fsync dominated. Group commit alone gained only 1.5 times, and a profile then showed the parsing threads spending as much time in the kernel, on GIL handovers, as in user code. Moving 1 ms of work out of the thread pool gained as much again.

`python -m benchmarks.alternatives.upload_commit` isolates the store, without HTTP:

| Design | Uploads/s, 3 runs |
|---|---|
| 8 threads, one transaction each | 96, 102, 111 |
| 1 thread, one transaction each | 92, 98, 108 |
| 1 thread, groups of 16 | 283, 189, 352 |

## What it costs

A group is whatever arrived during the previous commit, up to 6 MiB, so a lone upload waits for nothing. One store failure now fails a whole group, which then retries. A rejected upload does not affect its group.

A group that waits for a row lock delays everybody in it. So the upload path locks no member row, and sends all contents in one statement before it changes any row. A coordinator that is paused during that long statement holds no row lock. Two coordinators that store the same upload are arbitrated by the primary key, and the loser runs its group again.

## What is left

On an idle machine the final design reached 353 to 441 uploads/s against a disk limit of 1,646 to 1,902. WAL mode writes every byte twice, so the limit is about half the disk's rate. The rest is one Python process doing HTTP, hashing and validation. That was left alone: a round lasts hours, and takes its uploads in seconds. [round-latency.md](round-latency.md) continues from here.
