# Concurrent batches outran the upload of their audit records

**Found by** an independent tester.

**How it showed.** 32 callers got 58,000 to 74,000 decisions a second from a node whose link to the store took 29,000. A lost
disk took 21 s of records, and the lag grew with the run.

**Cause.** The pacer capped its backlog at the longest delay of a reply, and so forgave the rest.

**Fix.** It keeps the backlog. A server still delays a reply by at most 2 s, and refuses new batches with 503 `overloaded` while
the backlog is longer. A thread of an in-process `Router` waits for all of it. An unbounded delay on the server was rejected,
because callers would time out and send their batches again.

That alone still lost 24 s on the tester's script, probably because the first seconds ran at the assumed rate, and only a fifth of
the uploader's time went to their backlog. So the rate also falls with the square of an upload's duration beyond 1 s. The script then lost 0.0 s.

**Cost.** Callers beyond the store's rate now get 503. During a backlog, a worker's batches can fall to 2,048 rows a second, but [not after an outage](bug-batches-refused-after-an-outage.md).

**Tests.** `test_any_number_of_callers_gets_the_stores_rate` and `test_backlog_lowers_the_rate_until_an_upload_is_short_again`.
