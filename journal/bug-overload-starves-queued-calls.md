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
