# Routing latency

## Problem

One core saturated at 55,000 requests/s, yet p99 at 30,000/s was 1.9 to 57 ms against a target of 1 ms. We suspected
stalls of the event loop: garbage collection, audit writes, the follower on the same core, or the host.

## Steady load: queueing, not stalls

We timed each step inside the worker, and read its scheduler statistics. Three runs of 3.5 s on a quiet Zen 3 core,
with p99 of 1.9, 2.5 and 3.4 ms. The step times come from three more runs with table swaps.

| Suspect | Measured | Verdict |
| --- | --- | --- |
| Other processes on the core | 4 to 5 ms of run-queue wait per run | No |
| Steal time | 0 | No |
| Garbage collection | About 70 collections; at most 1.1 ms, apart from one that we attribute to start-up | No |
| Audit writes | 17 to 20 us each; 2 to 7 of 10,000 over 0.5 ms | No |
| Audit rotation | 0.4 ms | No |
| The worker's own CPU time | 93 to 95% of the core | **Yes** |

The wrong guess was that 30,000 of 55,000 means 55% utilization. The peak is reached with batches of up to 128. At
30,000/s an iteration holds 8 to 11 requests, and the kernel call alone takes 56 to 70 us for them. The loop therefore
never idles: batches grow until the fixed cost fits, and a burst makes the next several batches long. Latency passed
1 ms in 137 to 220 separate episodes per run. `perf` gives 45% of the worker's time to the operating system.

The 57 ms came from the host: on a busy machine nginx itself has a p99 of 5 to 11 ms.

## Table swaps

A swap costs the follower 10 ms of CPU time and blocks the worker for about 2.5 ms, on a core with no idle time. The
worker waits 8 ms per swap for the follower. We tried other scheduling policies for the follower:

| Policy | p99 in three runs, ms |
| --- | --- |
| `nice` 10 | 5.6; 4.8; 6.3 |
| `nice` 10 with a time slice of 0.1 ms | 5.2; 5.4; 5.0 |
| `nice` 19 | 4.3; 4.2; 6.1 |
| `SCHED_IDLE` | 4.2; 4.3; 4.2 |

None reaches 2 ms, and neither does a second core (4.5 to 6.2 ms), so the worker's own load of the table is enough
to miss it. Loading in a thread on that second core was not tried. The last two policies leave the follower 1.5% and 0.3% of a saturated core, so a blend of 0.5 s would delay
a new table by half a minute or more. A current table matters more than 1 ms.

## Removing the fixed costs

Compiled parsing and replies, and a decision call without allocation, cut the fixed cost of an iteration to 9 us in a
loop on Zen 5. [routing-http.md](routing-http.md) has the gain of each. On a quiet Zen 3 core, p99 at 30,000/s fell
from 2.1 to about 0.9 ms, and the worker from 93% to 78% busy.

The follower now also stores each table ready to use. A swap costs the worker 0.4 ms to read and check that file,
0.13 ms for its buffers and counters, and 0.17 ms for a new audit segment. We planned to map the file, but damage to a
mapped file would change decisions, and truncating it would kill the worker.

## The follower, again

The follower's share grew to about 25 ms per swap, because it also packs the table. A profile shows no large part: the
HTTP client, three durable writes and verification take 2 to 5 ms each. It also flushes the audit log once a second,
which by itself stalled the worker for 3.5 to 7 ms. With a nice value, a worker that wakes up does not preempt it
before the next scheduler tick, 4 ms later. So the cure had to be scheduling.

`python -m benchmarks.alternatives.follower_scheduling --table-delay` compares the policies. These runs are on Zen 3 and
Linux 6.18, at 30,000/s with two swaps per second. The wait is the worker's run-queue delay in 3.5 s.

| Follower | p99, ms | Worker's wait, ms | New table on a saturated core, s |
| --- | --- | --- | --- |
| `nice` 10 | 2.9; 3.1 | 98; 84 | 0.24 |
| `nice` 19, with long time slices so that a waking worker preempts it | 5.4; 1.3 | 58; 27 | 1.9 |
| `SCHED_IDLE` | As in the next row, on Zen 5 | | 6.0 |
| **`SCHED_IDLE`, and `nice` 10 while it is starved** | 1.0; 0.71; 0.70 | 16; 10; 13 | 0.6 |

Short time slices for the follower gained nothing, and long ones at `nice` 10 gave 14 ms. `SCHED_IDLE` alone would also
starve the deletion of old audit segments, so that the log could outgrow its limit. Killing and replacing a starved
follower fails too, because a process needs CPU time to exit. So the supervisor looks at the follower four times a
second and switches its policy. Linux permits the way back only with `RLIMIT_NICE`; without it the node stays at
`nice` 10.

The first rule switched back when the follower was runnable at two ticks in a row. On a slow host a swap needs longer
than that in idle time, and p99 was 4.2 ms against 2.2 ms for plain `SCHED_IDLE`. Now it must also have made no progress.

## What is left of the steady tail

Stopping the follower does not change p99 (1.1 and 1.0 ms against 0.94 and 0.85), and no step in the worker took over
0.7 ms. The slow episodes fall at the same times in each run with one seed: they are the largest bursts.

We guessed that smaller batches would answer the oldest request sooner. In a queueing simulation with estimated costs,
limits of 32, 16 and 8 gave a p99 of 0.40, 0.41 and 0.45 ms against 0.40, so we did not try it.

The real tail is twice the simulated one, because a worker that sleeps between bursts runs with cold caches, and waking
a halted virtual CPU takes time. That depends on the host. On one whose other guests were busy, the same code peaked at
57,000/s and not 82,000/s, and `python -m benchmarks.alternatives.node_variants` gave:

| Worker | p50, ms | p99, ms |
| --- | --- | --- |
| **Sleeps when idle** | 0.47; 0.42; 0.40; 0.37 | 3.0; 3.0; 2.3; 2.5 |
| Polls for 0.4 ms after each request | 0.32; 0.33; 0.28; 0.34 | 1.9; 1.4; 1.4; 1.5 |

Polling helps, but misses 1 ms there too. It would use a whole core from about 5,000 requests/s, and leave the follower
no idle time, so the node does not poll.

## Replies to one connection share a write

Each reply had its own `write`, which costs about 10 us on loopback, also when a connection had pipelined hundreds of
requests. Joining consecutive replies more than halves the cost of a backlog. Before, twice the closed-loop peak gave a
goodput of 0.91 of the peak, and 503 replies after 1 s. After, 1.3 to 2.0, and a p99 for them of 664 ms, 59 ms,
or no refusal after the warm-up. Requests that are not
pipelined gain nothing. Giving refusals 3 times the serving time, or a lower load limit, showed no gain above the
noise.

## A failed node among slow ones

On several machines, p99 rose from 83 to about 280 ms after a power loss, and stayed there. That is the late hedge of
240 ms plus the usual latency. With a latency above `hedge_seconds`, every node was suspended. The client then chose
the node whose probe was due first, which could be the failed one, and held back its hedge because all nodes were slow.

We drove the real `Call` class with a simulated clock: 2,400 calls/s, log-normal latency with a median of 33 ms and
sigma 0.4, and one node silent. Attempts cost nothing there, so the last column is load that real nodes would feel.

| Rule | 16 nodes: p99, p99.9, ms | 2 nodes: p99, p99.9, ms | Attempts per call, 16 nodes |
| --- | --- | --- | --- |
| Before | 85, 286 | 297, 323 | 1.55 |
| Prefer nodes that replied lately, and hedge if only others reply | 72, 94 | 87, 274 | 1.70 |
| Also hedge after 2.5 mean latencies, if that is later | 85, 114 | 91, 136 | 1.01 |

With a median of 2 ms, all three give the same figures. The run on several machines was not repeated.
With real processes over loopback, p99.9 during a pause was 21, 352 and 1,124 ms, so the tail is not fully explained.

One more defect: a timer that fired late postponed the hedge without a limit, so a client whose timers were always late
timed out beside a healthy node. Postponing now ends at half of the timeout.

## Hung workers

With one listener per worker, a stopped worker kept receiving its share of new connections. `waitpid`
can report a stopped process but not a blocked event loop, so the loop clears a shared byte twice a second. The
supervisor counts its own ticks and not elapsed time, because after a pause of the whole machine every heartbeat is old.
