# Under a lasting overload, an `AsyncRouterClient` got almost no answers

**Found by** a benchmark in which [over 60% of the calls with batches failed](routing-client.md), and explained by its rerun.

**How it showed.** Two nodes on one core got batches of 16 texts, open loop, at twice their capacity for 30 s. Only 888 of 17,505 calls were
answered.

**Cause.** Calls beyond the 512 active ones wait in a queue, within their timeout. Once the queue was as long as the timeout, each call
started just before its deadline. The nodes then worked on calls that had already failed.

**Fix.** From the first timeout until the queue is empty, the newest call starts first, and old ones expire without an attempt. Switching
earlier was rejected, because it would fail old calls of a burst that the nodes can still clear in time.

| Load, as a multiple of the capacity | Answered before | After |
|---|---|---|
| 0.7 for 10 s | 100% | 100% |
| 1.5 for 10 s | 64% | 79% |
| 3 for 3 s | 37% | 59% |
| 2 for 30 s | 5% | 34% |

These are single runs on a busy virtual machine with an AMD EPYC. Each run measured its capacity first, with 16 callers: 292 and 321 calls a
second. Calls beyond the capacity must fail. With 512 active calls the nodes also answered fewer than with 16; hedges are the likely
cause, which was not measured.

**Cost.** None without a timeout.

**Test.** `test_newest_queued_call_starts_first_from_a_timeout_until_the_queue_is_empty`.

## The same symptom with larger batches

**Found by** a benchmark of publications, in which text batches once fell to no answers at all.

**Reproduction.** `python -m benchmarks.routing.batch_overload`: two nodes on one core, and one client in an open loop. At twice the capacity with the default timeout of 10 s, batches of 32, 256
and 2,048 texts all kept about their capacity for 24 s, so our first attempt found nothing. A timeout of 2 s acts like nodes that are five times slower, as on a busy machine or with a larger embedder.

**Cause.** The client limited its active calls to 512, whatever their size. A node takes turns among its batches, so they all end together, and it accepts 32 MB of them. Once that was more than
it could answer within the timeout, every call failed just before its reply, and the next call took its turn. Starting the newest call first does not help then.

| Option | Why not, or why |
|---|---|
| The node answers batches in order, and drops those past a stated deadline | It would serve each just before its deadline, and a small batch would wait behind a large one |
| A fixed limit in bytes | Right for one embedder and one number of clients |
| Halve the limit at each timeout | From 512 calls, that takes several timeouts without any answer |
| **Limit the active bytes to what the nodes answer in a third of the timeout** | Each call measures that: the bytes that were active at its start, divided by its duration |

Batches have their own queue, so a single query never waits behind them. The limit starts at 2 MiB per node, and always admits two calls per node. The first calls of a backlog are the fastest, so
their estimates are too high, and one call can now at most double the limit. Single queries keep the fixed limit: 512 of them take 5 s at 100 a second.

| Texts per batch, at three times the capacity with a timeout of 2 s | Thousands answered per second, in four intervals of 4 s | Capacity with 16 callers |
|---|---|---|
| 256, before | 2.7, 0, 0, 0 | 15.6 |
| 256, after | 19.3, 14.9, 29.6, 30.6 | 17.9 |
| 32, before | 8.1, 9.6, 9.5, 5.2 | 13.3 |
| 32, after | 8.8, 7.9, 8.7, 13.5 | 12.5 |
| 2,048, after, without the cap on doubling | 29.7, 5.6, 19.5, 11.8 | 21.0 |
| 2,048, after, two runs | 12.3, 25.1, 16.9, 21.0; 19.5, 10.8, 27.6, 26.1 | 23.6; 30.3 |

The machine was busy, and its speed varied by a factor of 1.5. One more run with 2,048 texts got no answer even from 16 callers. The nodes' source files were being replaced during it, so they were
probably compiling kernels.

**Cost.** If a batch takes over a third of the timeout on an idle node, only two per node are active.

**Tests.** `test_lasting_overload_with_batches_keeps_most_of_the_goodput` and `test_batches_beyond_the_size_limit_wait_in_the_client_and_delay_no_single_query`.
