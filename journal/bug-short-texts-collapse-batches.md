# Under a lasting overload with batches of short texts, a node answered a sixth of its capacity

**Found by** the benchmark of [lasting overload](lasting-overload.md).

**How it showed.** 512 threads of a `RouterClient` sent batches of 2,048 texts of 50 characters to a node on half a core, at three times its capacity of 74,000 texts a second. They got 12,000 a second. The node
decided 2.5 million texts, of which callers received 0.7 million, and its memory rose from 370 to 1,416 MiB.

**Cause.** A worker admitted 32 MiB of batches, which was 7 s of work here, and took turns among all of them. So each held its embeddings at once, most ended after their caller's timeout, and the worker
finished them all the same. [The asynchronous client](bug-overload-starves-queued-calls.md) limits its own backlog, but a blocking one and several clients together do not.

**Fix.** Batches run in order, the backlog is limited to 4 s at the measured rate, and a blocking client resets the connection of a call that it abandons, which drops the batch. The same load gets 55,000 of
68,000 a second in 374 MiB, and 0.5% of the decisions reach nobody. [The design](lasting-overload.md#batches) has the options.

**Cost.** With over 16 unfinished batches and over 4 s of work, a batch gets 503 where it waited before. Beside a large batch, a smaller one gets a quarter of the time and not half.

**Tests.** `test_batch_backlog.py`, `test_equal_batches_end_in_order_and_a_small_one_overtakes_them`, `test_batch_is_dropped_only_if_no_reply_can_reach_its_client` and
`test_blocking_client_resets_the_connection_of_a_call_that_times_out`.
