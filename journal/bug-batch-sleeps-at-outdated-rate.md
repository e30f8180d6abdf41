# An in-process batch slept at an outdated rate

**Found by** a review.

**How it showed.** A batch of 51,200 rows that arrived while the shared store took 2,048 rows a second slept for 24.5 s, also if the store was fast
again, or down, a second later.

**Cause.** The thread computed its delay once, and slept through it.

**Fix.** It reads the rate four times a second, and shortens the rest of its delay as a server shortens its backlog.

**Cost.** None.

**Test.** `test_waiting_batch_drains_at_a_later_higher_rate`.
