# Batches and the upload of audit records

**Problem.** A worker routes batches at 240,000 decisions a second, and one follower uploads the records of all workers. The promise that a lost disk takes at most 5 s of them needs
the upload to keep up.

| Option | Result |
|---|---|
| Wait for the store before a batch's reply | Not built. Every outage would stall batches until its timeout |
| Slow batches whenever the upload lags | Not built. The backlog of an outage would stop them for as long as it lasts |
| Pace batches at 80% of the measured upload rate | 89,000 decisions a second, and 0.7 s lost. PostgreSQL used 7.8 microseconds for each record |
| **The same, without PostgreSQL's compression of chunks** | 166,000 to 179,000 a second, and 0.8 to 0.9 s lost. 2.6 microseconds for each record |

The runs had three threads with batches of 2,048 for 25 s, on a machine that others loaded. The follower measures chunks of at least 1,024 records, and publishes the rate for each worker in
a shared word. A reply waits at most 2 s. Single queries never wait, and neither does anything while the store is down.

A first version lifted the limit while the uploader was idle. A burst then ran at full speed until the next measurement, which on a slow store is many seconds of backlog.
