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
a shared word. A reply waits at most 2 s, and [a longer backlog refuses batches](bug-concurrent-batches-outrun-upload.md). Single queries never wait, and neither does anything while the store is down.

A first version lifted the limit while the uploader was idle. A burst then ran at full speed until the next measurement, which on a slow store is many seconds of backlog.

## Several chunks in one transaction

On idle cores the pacing cost far more than 30%: 94,000 to 188,000 decisions a second against 374,000 to 415,000 on a lone node. Of the uploader's time, inserting the chunk took 41%, the commit 18%, seven other
round trips about 30%, and listing the index keys 9%.

A transaction now takes as many chunks as the store writes in 0.1 s, up to 8, and psycopg sends them in a pipeline. Chunks and their keys are stored as before. After a failed or slow transaction the next has
one chunk, so a store that has become slow cannot make every attempt time out, [unless one chunk is too much](bug-slow-link-stops-audit-upload.md). Listing the keys no longer copies the records.

| Three alternating runs: batches of 2,048 from 3 threads, a durable PostgreSQL 15, 3 cores in all | Before | After | Lone node |
|---|---|---|---|
| Thousands of decisions a second | 94; 188; 157 | 280; 305; 327 | 374; 396; 415 |
| Follower, µs per record | 2.9; 1.8; 2.0 | 0.67; 0.72; 0.61 | |
| PostgreSQL, µs per record | 3.1; 1.9; 2.3 | 1.8; 1.6; 1.5 | |
| Age of the oldest record that the store lacked, at worst, s | 1.2; 1.0; 0.9 | 1.0; 1.0; 1.0 | |

The two changes were not timed apart.

**What stands in the way.** Batches still run 23% below a lone node's, and the limit of 80% is nearly all of that. Two thirds of the uploader's time is now the wait for one backend's inserts. A higher
share would drain an outage's backlog more slowly. A connection for each segment would let a lost disk leave holes instead of a missing end. Neither was built.
