# A busy node refused batches that were not pipelined

**Found by** an independent tester, before the release. It was a regression of [the limit on a backlog's duration](lasting-overload.md#batches).

**How it showed.** A plain HTTP caller with 16 concurrent batches got 503 behind a backlog of 4 s, or after a disk stall of 1 s. Release 0.4.0 let it wait.

**Cause.** The 4 s guessed that every caller gives up after 10 s, as the Python clients do.

**Fix.** The caller knows. The Python clients state their timeout in `fedrouter-timeout-ms`, and a batch is refused behind 40% of that. Without the header, only a pipelined batch is refused for the backlog's duration.
The limit of 32 MiB holds for all, as in 0.4.0.

**Cost.** 29 bytes in each batch of a Python client. A first version sent them in every request, and a gateway, which takes blends, refuses unknown headers with that prefix. A caller that times out without saying so can again build a backlog of 32 MiB.

**Test.** `test_batch_behind_a_long_backlog_waits_unless_it_is_pipelined_or_states_a_timeout`.
