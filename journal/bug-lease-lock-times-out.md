# Waiting requests saturated the lock of the leases

**Found by** [the firm's campaign at full load](firm-campaign-at-full-load.md).

**How it showed.** Without a fault, a renewal timed out on the leases' lock, and 16 requests got 503 `usage_failed`.

**Cause.** While one request waited for a budget, each commit of its worker was followed by a renewal. So all eight workers stood in
the lock's queue all the time, and each waited for seven holders. A holder needs six round trips, so 0.3 s each on a machine
without idle CPUs reach the timeout of 2.25 s. Commits use the same thread, so every reply waited too, also without a key's budget.
One such timeout then counted as an outage, which named the wrong cause for requests that had waited 60 s behind other calls.

**Fix.**

- After a renewal, requests cause no other for 8 times its wait for the lock, and 1 s at most. The queue then stays short, and without one the backoff is milliseconds.
- Only a worker's first waiting request polls. A renewal wakes the others when it has their verdict.
- As for a commit, only a second failure in a row counts as an outage.
- The statement that reads the states is built once, not under the lock.

`taskset -c 24-27 python -m benchmarks.gateway.lease_contention` runs 8 workers with 320 requests a second, while 1,200 requests wait for
one key. These are single runs on 4 cores that other jobs also used, and the last two ran side by side. None reached the timeout.

| | A renewal: median and 99%, ms | The flush before a reply ends: median and 99%, ms | CPU, s |
|---|---|---|---|
| Before | 161 and 429 | 182 and 693 | 146 |
| Only the first request polls | 231 and 508 | 261 and 838 | 132 |
| Before, again | 160 and 545 | 187 and 812 | 152 |
| All changes | 37 and 233 | 27 and 300 | 153 |

**Wrong guess.** The time for examining each waiting request was blamed first. Waking them alone gained nothing, because one polling
request keeps a worker in the queue. It stays, because during a backoff each of them would otherwise start a commit every 50 ms.

**Not built.** A renewal that reads without the lock, and writes in one round trip if no other claim has grown. It would make the
lock independent of a worker's CPU time, but needs a retry for each scope.

**Cost.** While the lock has a queue, a request beyond its worker's lease can wait up to 1 s longer.

**Tests.** `test_writer_that_waited_for_the_lock_backs_off`, `test_waiting_requests_do_not_poll_each_and_all_get_a_verdict` and
`test_one_failed_renewal_is_no_outage`.
