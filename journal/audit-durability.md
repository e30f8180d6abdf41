# The audit log under a power loss

The background flush described here was later [replaced by a flush before each reply](bug-power-loss-takes-audit-records.md).

## Problem

Records reached the operating system before each reply, but nothing flushed them. Reading the code against that showed
three faults:

- A power loss could take about 30 s of records.
- A stream younger than that could vanish with its directory entry, and leave no gap.
- A new segment could come back empty. That read as damage, so every later replay failed.

IDs were safe already: each process draws a new stream ID, so no sequence number needs to be durable.

## Options

| Option | Verdict |
| --- | --- |
| Flush before each reply | A disk round trip per batch of 1 to 3 queries. |
| A thread in each worker | It takes the GIL, and runs the writeback at the worker's priority. |
| **One thread in the process that follows the coordinator** | It has a lower priority, and `fsync` works on any descriptor of a file. |
| A marker file per stream | A second kind of file to rotate. |
| **Flush a stream's first header before its first reply** | Once per process. A later segment that is lost shows as a predecessor without a successor. |

The flusher compares file sizes. Probing the writer's lock would have been simpler, but could block a writer that has
just created its file. A record that begins or ends in zeros counts as unwritten, since no query byte is 0.

At the peak rate of batches, the follower took 52 to 89 ns per row of the shared core before, to delete old segments,
and takes 103 to 184 ns with the flush (`perf`, Zen 5, separate runs).

## Cheaper writes

Nanoseconds per record of 328 bytes on ext4, medians of 9 runs:

| Method | One record per call | 256 | 4,096 | Deleting the file, at 256 |
| --- | --- | --- | --- | --- |
| **Append** | 1,485 | 156 | 125 | 59 |
| Append after `fallocate` | 1,495 | 128 | 74 | 73 |
| Overwrite a cached old segment | 1,682 | 37 | 49 | none |
| Copy into a mapping | 723 | 351 | 377 | |
| `O_DIRECT` | | 681 | | 99 |

Overwriting would save about 180 ns per row, a tenth of a batch. It was not built: after a crash, a reused file ends in
old records with valid checksums, and queries would outlive their deletion from the log. `fallocate` gains 14 ns net at
256 records. A mapping halves the cost of a single record, but doubles it in batches.
