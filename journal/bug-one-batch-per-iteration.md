# An overloaded worker decided one batch in each iteration of its loop

**Found by** the benchmark of [lasting overload](lasting-overload.md).

**How it showed.** On a quarter of a core, pipelined batches of 256 vectors at three times the capacity got 32% of it, after 1.3 s at the median, and refusals took 2.7 s at p99.

**Cause.** A slice was meant to last half as long as the iteration before it. But a batch that ended gave up the rest, and the next one got the lock only an iteration later. Under overload, an iteration reads
and refuses a hundred bodies.

**Fix.** One callback runs the steps of all batches, and passes the rest of a slice on. Without single queries, a slice lasts three times the iteration, up to 0.25 s.

**Cost.** Under such an overload, the first single query after 10 s without any waits for that slice.

**Test.** `test_batches_share_a_slice_in_proportion_to_the_iteration_before_it`.
