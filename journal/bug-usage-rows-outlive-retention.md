# Usage rows outlived their 31 days (partly fixed)

**Found by** an independent tester (a model), on real processes with a shifted clock.

**How it showed.** After one request with a clock that was a year ahead, 1,499 of 2,500 later rows were still stored on day 40. Without new requests, all were.

**Cause.** Each insertion deletes expired rows among the first 1,000 row IDs, and a row with a future time stayed the first.

**Fix.** The range starts at the first row that is not in the future. That scans the future rows once per insertion.

**Open.** An idle gateway deletes nothing. Its syncing thread starts with the first request, and the rows also keep a leftover spool file from
counting twice, so a timer needs care. It was not attempted: the rows hold no text, and the monthly sums keep the same labels for good.

**Tests.** `test_request_with_a_future_time_does_not_keep_later_requests`, and the strict `xfail` `test_requests_expire_without_a_new_request`.
