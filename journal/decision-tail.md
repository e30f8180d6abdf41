# The slowest decisions during rounds

**Problem.** In the [full-size run](full-size-run.md), decisions had a p99 of 47 ms and a p99.9 of 0.9 s, also while the firm's client was idle. We had blamed [a blend on the worker's loop](table-hold.md#the-stall-during-a-switch).

**Method.** `benchmarks.federation --firms 3 --scale 0.15 --rate 500`. The traced firm had one core for its node, its client and 240 texts a second. Wrappers logged each flush, table switch, garbage collection
and upkeep step of over 3 ms, with its CPU time and its wait for the core. Every request over 20 ms was matched with those. Other work loaded the machine's disk throughout.

## Causes

| Cause | Requests over 20 ms, of 13,670 | Longest, ms | Change |
|---|---|---|---|
| The worker loaded the embedder after its first table was activated: 0.45 CPU s, and 0.03 for the word filter's tables at the first text | 96 | 400 | It does both before the table exists |
| A full garbage collection in the load generator | 35 | 160 | The benchmark freezes its objects |
| Flushes of 8 to 200 ms, each with under 1 ms of CPU time | 282 | 300 | None |
| Others | 9 | 24 | None |

The first row most likely explains the full-size p99.9. That run lasted about 250 s, so its slowest 0.1% are a quarter of a second of load, and each node must have stalled for longer than that at its first table.

A second stall appeared once clients wrote their first blend within 0.4 s of that table. A worker without a table found no prepared file for the new blend, and applied it on its loop for 0.47 s. On a new node
it now starts with the follower's file, as a running worker does, and the blend follows. A restarted node does not, because its file could be from before an erasure.

| Suspect | Measured |
|---|---|
| The worker's switch to a later table | 2 to 3 ms |
| Garbage collection in the node | One of 4 to 19 ms in each run, before the first request |
| The follower's CPU time, under `SCHED_IDLE` | No request over 20 ms waited for it |
| The routing client's timers, hedges and retries | None: it has one node |
| A flush that also changes the file's size | No slower than one that overwrites zeros: p99 1.86 against 1.93 ms, and 2.04 with `O_DSYNC`. This ext4 has no journal, so a wait behind another process's commit was not measured |

## Loading the embedder early

The follower already fetched the embedder's files before the first table. It now puts their description into shared memory, and each waiting worker loads it into its cache. The signed table still
decides which embedder is used. A file in the data directory would have been one more stored format, and a thread would have left the first requests waiting all the same.

**Cost.** A node without a table holds the embedder's memory, and answers no probe for the 0.45 s of loading, as it did later before. A change of embedder still stalls a running worker for that long.

## After

Alternating runs of about 9,000 requests, both with the load generator's objects frozen. The later commit also has other changes to rounds, such as a client that writes its blend during the build.

| | p50, ms | p99 | p99.9 | Longest | From publication until the last of three nodes served, in three rounds, s |
|---|---|---|---|---|---|
| Before | 2.7; 2.3 | 14; 90 | 270; 319 | 299; 355 | 1.0, 1.2, 1.1; 1.0, 1.0, 0.9 |
| After | 2.5; 2.4 | 9; 13 | 19; 29 | 33; 39 | 0.6, 0.9, 0.5; 1.1, 0.7, 0.6 |

These tables come from three firms. For one from 400, see [the blend's time](blend-speed.md#a-table-with-atoms). The p99 of 90 ms was no gain of ours: for a second, reading the node's control files took up to 0.35 s,
and a worker waits for that so that a block takes effect at once. Another run of the new code had a p99 of 29 ms and a p99.9 of 66, all from slow flushes.

**What stands in the way.** A reply waits for its flush, and one that arrives during a flush waits for two. So the tail is the disk's, and a run's p99 follows what else writes to it.
