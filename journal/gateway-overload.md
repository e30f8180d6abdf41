# An overloaded gateway refuses requests

**Problem.** A worker started every request as it arrived. Above its capacity, each iteration of its event loop grew to seconds. Nothing was refused, and the worker took its own
lag for providers' silence: in one test, 25% of requests went to other models. In `benchmarks.gateway.overload`, at three times the closed-loop capacity, the median answer
took 4.3 s for streams and 13.5 s for prompts of 300 KB, and the worker grew to 1,464 MiB. 300 open streams with bodies of 2 MB held 1,120 MiB.

The figures on this page are from a machine with a load average of about 50 on 32 cores. A run's capacity varied by half, so only medians mean much.

## Admission

| Option | Result |
|---|---|
| A limit on open requests alone | Not tried as the main rule. A worker holds thousands of waiting calls at no cost, so no one number fits both slow and fast providers. It stays as a bound on memory |
| Refuse while the event loop's lag is high | Not built. It refuses a harmless burst, and reacts one long iteration late |
| Start a fixed number of requests per iteration, and queue the rest (chosen) | Work in progress comes first without any measurement. The start rate falls by itself as iterations get longer |

A request waits undecoded, so a refusal costs no parsing. Each 64 KB of a body counts as one more start. A first draft refused whenever the oldest request had waited 0.1 s, after a second's grace.
On paper that oscillates: it refuses everything while two seconds of backlog drain, and then grants the grace again. So after a first refusal, the queue is limited by its length, until a second passes without one.
Both limits have since become [expected waits](gateway-profile.md#overload).

Three alternating runs of each setting, at three times the capacity. The share is the answers per CPU second over those of the closed loop.

| Starts per iteration | Share, 1 KB | Share, streams | Median answer, 1 KB | p99 of a refusal, 1 KB |
|---|---|---|---|---|
| 8 | 0.86 (0.69 to 0.95) | 0.96 (0.81 to 1.33) | 54 to 104 ms | 9 to 80 ms |
| 16 (chosen) | 0.94 (0.91 to 0.97) | 0.94 (0.90 to 1.53) | 95 to 107 ms | 13 to 84 ms |
| 32 | 0.91 (0.78 to 1.44) | 0.88 (0.87 to 1.01) | 212 to 336 ms | 173 to 742 ms |

A share above 1 means that the capacity was measured in a slow moment. The answers' p99 is about 1.7 s in all three, from the half second in which the overload still passes for a burst.

Three later runs with 16, which played no part in the choice, gave shares per CPU second of 0.68, 0.89 and 1.01 for 1 KB, 1.02 to 1.07 for streams, and 0.95 to 1.00 for 300 KB. Two runs before them, on a fresh copy
of the source, measured a capacity of only 41 and 44 requests per second. Kernels were still being compiled then, so they are left out; a third gave 0.98.

## The providers' clock

Skipping one check after a late timer, as before, fails when every timer is late. `LoopClock` stands still while a tick is overdue, and times stalls, hedges and `timeout_seconds`.
Subtracting the lag only at each tick was wrong: the clock then jumped back, and a call that began during the lag had a negative age. The connect timeout counts ticks instead of seconds.
A lack of descriptors had opened the provider's circuit for 5 s, and is now the gateway's own 503.

## Memory

A request held its body, its decoded prompt and the provider's copy until its stream ended. It now drops the decoded prompt after the decision, and the body at the first content, after which no fallback
needs it. The judge therefore samples at the first content. The 300 streams now add 1 to 2 MiB, and the worker had 367 MiB in the run with prompts of 300 KB.

## The budget with long calls

An open call counted at its expected cost, so concurrent long answers ended 14% to 18% above a small budget. It now reserves the price of its output limit. Recording that amount for a killed call too
was rejected, because it would overstate the report many times over; the spool has both numbers. The cost is less concurrency within the last reservations of a budget.

## Admission in 0.4.0

A worker serves the requests in progress first, and starts new ones as its time allows. A request gets 503 with the code `overloaded` and `Retry-After`
if it would wait for half a second, or after a recent refusal for 50 ms, or beyond `max_open_requests` or `max_request_mib`. The worker's own lag never counts toward a provider's timeout.

## One worker at three times its capacity

| Request | Capacity, requests/s | Share of it served | Answers, p50 and worst p99 | Refusals, p50 and worst p99 | Worker's memory |
|---|---|---|---|---|---|
| A prompt of 1 KB | 2,571 to 2,904 | 77% to 81% | 0.15 s, 0.86 s | 6 ms, 441 ms | 320 MiB |
| The same, streamed | 978 to 1,248 | 94% to 117% | 0.25 s, 0.63 s | 11 ms, 72 ms | 321 MiB |
| A prompt of 300 KB | 209 to 241 | 89% to 94% | 0.32 s, 0.91 s | 11 ms, 121 ms | 326 MiB |

300 open streams with bodies of 2 MB add 2 MiB. [Starts in batches](gateway-profile.md#overload-in-batches) have since raised the first row's share to between 77% and 93%.

## For minutes

`benchmarks.gateway.lasting_overload`, one run each on one worker. In each, the answers, the provider's calls and the usage records were equal in number.

| Offered | Served a second | Added p99 | Memory | Refusals after the first second at a sixth of the rate |
|---|---|---|---|---|
| 480 chats a second for 100 s | 261 | 1.0 s | 569 to 603 MiB, after compiling its kernels | 0 of 720 |
| 780 for 120 s | 235 | 1.2 s | 385 to 419 MiB, still rising slowly | 0 of 1,170 |
| 5,000 short requests for 120 s, answered after 2 s | 1,293 | 1.0 s | 455 to 492 MiB, level for the last minute | [313 of 7,497](bug-overload-outlasts-its-cause.md) |
