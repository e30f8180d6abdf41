# A node under lasting overload

**Question.** At three times its capacity, does a node keep its goodput, bound its memory, refuse quickly, answer rightly and recover?

**Method.** `python -m benchmarks.routing.lasting_overload`. It measures the capacity in a closed loop for 3 s, sends three times that in an open loop, and then a quarter of it for 3 s. Busy processes take part of the
node's one core, so that a single Python process can overload it. Divide the node's latencies by that slowdown for a whole core. These are single runs on a loaded machine, and a capacity is uncertain by about 20%.
Batches have 256 rows. No answer differed from the reference, each audit log replayed, and its only gaps were rotations.

| Caller | Requests | Share of a core | Seconds | Capacity | Goodput | p50, ms | Refusals' p99, ms | p50 afterwards, ms | Node's peak, MiB |
|---|---|---|---|---|---|---|---|---|---|
| HTTP, pipelined | Vectors | 1/2 | 40 | 18,300 | 49,800 | 25 | 60 | 3 | 364 |
| | Texts | 1/2 | 40 | 13,000 | 14,300 | 829 | 1,052 | 4 | 391 |
| | Vector batches | 1/4 | 150 | 68,100 | 51,600 | 399 | 646 | 33 | 384 |
| | Text batches | 1/2 | 40 | 18,400 | 15,900 | 2,716 | 3,053 | 68 | 383 |
| `AsyncRouterClient` | Vectors | 1/10 | 30 | 5,500 | 10,800 | 4,672 | 10,923 | 59 | 365 |
| | Texts | 1/4 | 35 | 8,000 | 6,000 | 1,842 | 13,632 | 70 | 366 |
| | Vector batches | 1/4 | 35 | 53,900 | 65,600 | 1,997 | 10,014 | 358 | 384 |
| | Text batches | 1/4 | 35 | 7,900 | 6,000 | 5,435 | 10,008 | 5,863 | 381 |
| `RouterClient`, 512 threads | Vectors | 1/4 | 25 | 5,200 | 4,900 | 149 | None | 4 | 364 |
| | Texts | 1/4 | 25 | 3,700 | 3,600 | 149 | None | 8 | 364 |
| | Vector batches | 1/4 | 35 | 57,600 | 51,200 | 1,429 | 10,040 | 325 | 411 |
| | Text batches | 1/4 | 35 | 8,400 | 6,500 | 5,281 | 10,026 | 3,648 | 394 |

Pipelined single queries share system calls, so their goodput can exceed the closed loop's. In a 150 s run the audit log peaked at 1,040 MiB, with a limit of 1,024.

## Batches

Single queries needed no change. Batches showed three bugs: [one batch in each iteration](bug-one-batch-per-iteration.md), [a collapse with short texts](bug-short-texts-collapse-batches.md), and
[failed calls' bodies](bug-failed-calls-keep-their-bodies.md).

| Goodput as a share of the capacity, and the node's peak | Before | After |
|---|---|---|
| HTTP, vector batches, a quarter of a core | 32% | 76% |
| HTTP, text batches | 68%, 459 MiB, and 2.8 s afterwards on a quarter of a core | 86%, 383 MiB, and 0.07 s afterwards on half |
| `RouterClient`, text batches | 58%, 506 MiB | 77%, 394 MiB |
| The same with 2,048 texts of 50 characters | 16%, 1,416 MiB | 82%, 374 MiB |

Shared slices alone gave 36% in one run of 12 s with vector batches on half a core, and all changes together 78%. The others were not measured apart. Without overload, batches of 256 rows and single queries
kept their rates within the noise of 20%, and batches of 8 rows gained 9%.

| Order of batches | Why not, or why |
|---|---|
| In turns | All hold their rows in memory, and all end late together |
| By arrival | A small batch waits behind one of 128 MiB |
| The smallest first | A large one starves |
| **By arrival, and the smallest first in every fourth slice** | Neither starves, and few are in progress |

| Limit on the backlog | Why not, or why |
|---|---|
| Fewer bytes | A byte of short texts takes about fifty times as long as a byte of vectors |
| Refuse while the oldest batch is over 4 s old | Retries fill all 32 MiB whenever it is younger |
| The backlog at a batch's arrival, over its duration | Drafted. A batch that overtakes the others lifts the limit |
| **4 s at the rate of answers since the oldest batch arrived** | It needs no memory of earlier loads. It applies from 16 batches and 1 s on, so a burst is served in full |

The 4 s lie above the 3.3 s at which an `AsyncRouterClient` aims, so that it is not refused for its own backlog. They have since become [40% of the caller's stated timeout](bug-busy-node-refuses-waiting-batches.md).

## What stands in the way

| Gap | Measurement | Cause |
|---|---|---|
| A client's refusals take its timeout | 10 s, and up to 13.6 s in a caller that is itself saturated | It queues and repeats a call until then. Its waiting calls hold their bodies: 2.4 GB with vector batches |
| After an overload through a client, text batches stay slow | 4 to 6 s in the first 3 s | Up to 10 s of earlier calls are still waiting. With raw HTTP the node answers in 0.07 s at once |
| An `AsyncRouterClient` leaves abandoned batches running | 17% of the node's text decisions reached nobody, against 2% with `RouterClient` | It keeps a connection for a late reply |
| Pipelined texts are refused late | 1 s, against 0.06 s for vectors | Shedding starts after two iterations of over 2,048 queries, a count that was chosen for vectors |
| Refusing a vector batch costs about a quarter of serving it | An estimated 0.14 ms, of which copying the body is a fifth | The body is read first, because only the input after it shows pipelining |
