# Sharing a gateway worker between streams and requests

**Problem.** At 300 chats a second on two cores (`benchmarks.gateway.chats --rate 300 --cores 2`), the added p99 was about 500 ms. The event loop read every ready socket in each iteration. Once the cores were saturated an iteration took
15 to 20 ms, and a request needs about 18 of them. The aim was nginx's p99 in the same run.

All figures are from a 32-vCPU virtual machine whose load average was between 15 and 110. One version's CPU time varies by 12% between runs, and its p99 by a factor of two.

## Where the time goes

Two cores allow 6.7 ms for a chat, which has 140 events on average. Before the change, `perf` put 42% of 7.5 ms in the kernel and 42% in the interpreter, and `py-spy` put 31% of the samples in the writes of events.
Timers in a worker with sliced reads, at 85 reads for a chat:

| ms for a chat | For |
|---|---|
| 1.0 | Writing events, 12 µs a write |
| 0.7 | Polling and reading them, 8 µs a read |
| 0.75 | Checking them, 9 µs a read. One event takes 1 µs in a tight loop |
| 0.7 | Decoding and profiling the request |
| 0.55 | Embedding and deciding, in groups of 3 or 4 |
| 0.8 | The rest of the request: budget, turn, sending it, first and last event, records |
| 0.85 | The threads of the logs and the store |
| 0.7 | The event loop, connections, collections, the supervisor |

nginx takes 3.0 ms, of which 2.4 are the kernel's. That and the 3 ms or more of a request's own work leave nothing for checking events. So on this machine, two cores cannot forward each event by itself and keep any slack.

## The design

A stream's socket leaves the event loop for an epoll instance of its own (`http/client/poller.py`), also under TLS, whose protocol gets the bytes as it would from the loop. `gateway/pacing.py` decides when to read:

- With fewer than 64 streams, at once.
- Otherwise in slices of 1.5 ms between the loop's other work, in the order in which the sockets became readable.
- Above 85% of a core, only as often as that share allows, but each stream every 70 ms. Events that wait share one read and one write. A request's start, first content and end then wait up to 15 ms for others, and share their flushes.

This replaces a sleep of up to 5 ms in the loop, which delayed requests too.

| Step, in order; one or two runs of 14 s each | CPU ms | Added p50 and p99, ms |
|---|---|---|
| Before, two runs | 7.5; 7.1 | 185, 379; 196, 445 |
| Slices at a fixed share, with a round of 70 ms | 7.5 | 158, 317 |
| Several chunks of one read pass without the HTTP parser. The old pattern backtracked over each such read, 6% of the samples | 6.8 | 109, 273 |
| Requests start in batches every 20 ms | 6.0 | 83, 163 |
| No commit before a lone store's lookup of an unknown tool call, and unsampled text is only counted. The threads fell by 0.1 ms; the totals are within the noise | 6.3; 6.4 | 91, 156; 121, 264 |
| The share follows the CPU time, so a worker with slack delays nothing. At 85% and 50 ms; then twice on a busier machine | 6.4; 6.6; 6.5; 6.7 | 50, 127; 56, 134; 116, 372; 88, 231 |
| **A round of 70 ms, batches every 15 ms, shorter slices.** Three runs of 12 s at a load average of 100, alternating with 50 ms, which gave 233, 182 and 200 | 7.0; 7.1; 6.9 | 87, 183; 92, 190; 84, 175 |

The CPU time of the last two rows stays near the old one by design: any slack goes to reading sooner.

**Tried without gain.** A round of 100 ms (p99 of 182, 261, 180) or of 40 ms at 92% (217, 267). Pinning each worker to a core. Huge pages for the heap. Reading all sockets of a batch before parsing any. Ending answers outside the batches.
Young collections four times as often halved a pause of 13 ms, but gave 1,766 short requests a second against 2,015, and were undone. All of these are constants or settings, so none is kept as an alternative.

**Wrong guesses.** That slices alone would help: they only moved the queue, while the cores stayed saturated. That disk flushes make the tail: a data directory in memory gave 135 and 186 ms against 156 and 264, so they make only a part.
A kernel that relays events without the interpreter was not built, because providers use TLS and it would serve only the benchmark.

## Result

The benchmark itself, with `--seconds 12 --other-source`, on new seeds, at a load average of 70 to 110. Three idle gateways share the two cores. Cells are the median and range of three alternating runs.

| | CPU ms | Added p50 | Added p99 | A token's delay, p50 |
|---|---|---|---|---|
| No proxy | | 6 (2 to 22) | 19 (6 to 226) | 0.2 |
| nginx, one worker | 3.0 | 15 (12 to 46) | 120 (28 to 1,121) | 0.5 |
| SQLite, before | 7.0 (7.0 to 7.4) | 181 (120 to 291) | 561 (309 to 778) | 8 |
| SQLite | 7.0 (6.6 to 7.4) | 160 (108 to 282) | 351 (335 to 611) | 15 |
| PostgreSQL, before | 7.9 (7.4 to 8.1) | 343 (211 to 365) | 758 (478 to 1,140) | 15 |
| PostgreSQL | 7.5 (7.2 to 7.7) | 170 (152 to 242) | 489 (433 to 524) | 22 |

## What stands in the way

**nginx's p99 is missed by a factor of three.** A request's own work is over 3 ms, in no part above 0.4, and a round of 70 ms costs 2.3 more, so the cores are still about 90% busy. Any burst or stolen time then queues requests:
their start took 20 to 27 ms at the median and 106 to 121 ms at p99. A longer round would free CPU time, but adds its own length to every stream. nginx's figure also depends on the moment, because its one worker is nearly saturated: it had 13, 51 and 331 ms in other runs.

The costs: a busy worker's tokens can arrive two at a time, up to 70 ms late, and the gateway now needs epoll.

At 60 chats a second on one core, three alternating runs gave an added p99 of 77, 41 and 50 ms against 114, 98 and 104, at about the same CPU time.
