# Where the whole job's time goes

The job: 400 firms with 20,000 to 2 million graded legal texts each upload, the coordinator builds, every node serves the new
table, and every client sends its node a blend, while the nodes answer 30,000 decisions a second. `benchmarks.federation` runs
it through the real commands, three times: first logs, 1% new rows, unchanged logs.

## Why 400 machines

Four firms on four cores of one machine showed clients asleep for half of each later round, between polls. That leaves a question
which 32 cores cannot answer: **with 400 independent firms, is a round bound by the largest log, by the polls, or by the one
coordinator when 400 uploads, 400 table downloads and 400 blends' downloads arrive together?** On one machine the firms would
queue for cores, so finishing times would show the order of that queue, and the coordinator would never see a burst. The
smallest cluster that answers it has one core for each firm and 8 for the coordinator. The 66 largest firms get a second core for its
memory, which the generator of their logs needs, and are pinned to one.

## Method

- **Machines:** 401 virtual AMD EPYC machines, whose speeds ranged from 45 to 115 GFLOP/s per core, on a tunnelled network with a round
  trip of 2 ms and TLS. A firm's client, its node and its load generator share **one** core. The coordinator has SQLite and one worker.
- **Times** are seconds from the phase's start: the opening for uploads, the seal for the build, and the publication for the other two.
- **Shares** are of the clients' time until 90% had finished. Thread states come from `/proc` every 50 ms. "Network" is sending or
  waiting for the coordinator, "asleep" is between polls, and "finished" is waiting for the other firms.
- **The limit of an upload** is that of the slowest machine for its new rows: decoding the Parquet file (measured there), plus one addition of a
  256-vector per token and one product with 256 centroids per row, at that machine's measured float32 rate. A blend could reuse that
  pass, so its limit is 0. Serving a table is bound by 400 uncompressed copies at 1 Gbit/s; the compressed ones are smaller. The
  build's limit is ten k-means passes of 102,400 centroids over 512 regions on 8 cores, 0.3 s.
- Kernels were compiled beforehand. Latency is open loop, and every decision was replayed from the audit log.

## First run

| Phase | Limit, s | Half | 90% | Last | Computing | Waiting for the core | Disk | Network | Asleep | Finished | The last machine, and its seconds in those states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first: upload | 7.4 | 17.7 | 82.5 | 152.5 | 29% | 3% | 0% | 1% | 5% | 64% | 1,771,097 rows, speed 0.81: 135.6/12.7/0.2/0.5/3.5 |
| first: build |  |  |  | 8.8 | 20.7 CPU s |  |  |  |  |  |  |
| first: table served | 3.5 | 15.4 | 24.3 | 31.6 |  |  |  |  |  |  |  |
| first: blend | 0.0 | 18.2 | 44.0 | 95.4 | 16% | 5% | 0% | 5% | 20% | 55% | 1,550,967 rows, speed 0.96: 43.3/27.7/0.1/4.3/20.0 |
| **first: in all** |  |  |  | **256.8** |  |  |  |  |  |  |  |
| 1% new: upload | 0.1 | 9.8 | 16.5 | 61.5 | 10% | 4% | 0% | 14% | 29% | 43% | 1,771,097 rows, speed 0.81: 25.4/20.0/0.0/1.7/14.4 |
| 1% new: build |  |  |  | 13.0 | 27.3 CPU s |  |  |  |  |  |  |
| 1% new: table served | 3.6 | 8.3 | 17.8 | 26.9 |  |  |  |  |  |  |  |
| 1% new: blend | 0.0 | 9.4 | 42.0 | 92.3 | 17% | 7% | 0% | 1% | 9% | 64% | 1,771,097 rows, speed 0.81: 46.5/39.7/0.0/0.8/5.4 |
| **1% new: in all** |  |  |  | **166.9** |  |  |  |  |  |  |  |
| unchanged: upload | 0.0 | 9.8 | 16.4 | 20.9 | 4% | 2% | 0% | 17% | 35% | 42% | 1,537,680 rows, speed 0.85: 2.7/1.3/0.0/1.9/15.0 |
| unchanged: build |  |  |  | 9.9 | 22.6 CPU s |  |  |  |  |  |  |
| unchanged: table served | 3.6 | 2.0 | 7.0 | 16.0 |  |  |  |  |  |  |  |
| unchanged: blend | 0.0 | 8.8 | 42.1 | 96.5 | 17% | 7% | 0% | 0% | 9% | 66% | 1,771,097 rows, speed 0.81: 49.4/43.5/0.0/0.1/3.5 |
| **unchanged: in all** |  |  |  | **127.4** |  |  |  |  |  |  |  |

| Decisions | Count | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| All | 10,001,315 | 3.8 | 43.3 | 430.5 | 1878.0 |
| Client idle | 7,207,256 | 3.5 | 38.1 | 159.0 | 1272.0 |
| Client busy | 2,794,059 | 5.7 | 58.7 | 899.0 | 1878.0 |

No request failed, and every decision replayed. Regret x 1,000 is 32.2, against 70.6 for the own routers. 0 firms are behind, 0 significantly. Peak memory: client 1359 MiB, coordinator 2436 MiB.

So the first round takes 257 s against a limit of 11 s, and a round with 1% new rows 167 s against 4 s.

### Why the last were last

| Phase | Cause | Evidence |
|---|---|---|
| First upload; every blend | More work: the largest logs, on slow machines | The last machine computed for 136 of 152 s. Each blend read the whole log again, also an unchanged one |
| Later uploads | Waiting for the coordinator and for polls | With unchanged logs, clients computed for 4% of the time. The coordinator's event loop was busy throughout, and took 24 uploads a second |
| The same | A fault that the load caused | TLS handshakes exceeded the 1.5 s connect timeout 162 times in the two later rounds, and each such client slept for another poll |
| First table | 400 downloads of the 30 MB embedder from one process | Nodes waited on the network for up to 21 s, and 622 handshakes timed out |
| Later tables | A node's loader lost the core to its client's blend | The last node was runnable without the core for 16 of 27 s |
| Build | Serial steps | It used 2.1 to 2.4 of 8 cores |

My guess before the run was that the coordinator would be idle, because it had taken 194 uploads a second in an earlier benchmark. That
benchmark sent only the upload itself, to 24 workers. A real client also asks for the status, the change log and the table.

## Second run

The question: clients now wake within 0.2 s of each other, which made the coordinator's overload worse on one machine. Do the changes hold when 400
real clients arrive together, and what bounds a round once a client reads only its new rows? The cluster has the same size.
