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

| Change | By itself |
|---|---|
| Clients wait in a long poll for the next round or table | "Asleep" fell from 29% and 35% of the later uploads to 0% |
| A TLS handshake has the request's timeout, not the 1.5 s of a TCP connection | 400 clients at once on a loaded machine (`benchmarks.rounds.burst`) made no progress in 60 s before, and the server spent three quarters of its samples on abandoned handshakes. Afterwards all finished, at 21 ms of CPU each |
| A client keeps the table for its next upload; an unchanged upload is a digest | One download of 1.1 to 1.6 MB fewer per round, and 372 bytes instead of 350 KB. Not timed apart |
| [Only new rows are read](round-cost.md) | The largest firms' later blends fell from 45 CPU s to 2 |
| Four coordinator workers; the client at niceness 10, as in its unit; a pause of 45 s instead of 100 | Settings of the run. Not timed apart |

| Phase | Limit, s | Half | 90% | Last | Computing | Waiting for the core | Disk | Network | Asleep | Finished | The last machine, and its seconds in those states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first: upload | 6.5 | 16.8 | 75.6 | 198.2 | 32% | 4% | 0% | 1% | 0% | 63% | 1,332,892 rows, speed 0.77: 147.3/49.2/0.9/0.8/0.0 |
| first: build |  |  |  | 10.2 | 23.8 CPU s |  |  |  |  |  |  |
| first: table served | 5.0 | 22.6 | 25.0 | 26.5 |  |  |  |  |  |  |  |
| first: blend | 0.0 | 5.6 | 25.3 | 149.2 | 26% | 5% | 0% | 5% | 0% | 64% | 1,332,892 rows, speed 0.77: 53.2/94.3/0.2/1.5/0.0 |
| **first: in all** |  |  |  | **357.5** |  |  |  |  |  |  |  |
| 1% new: upload | 0.1 | 2.9 | 5.3 | 124.8 | 21% | 10% | 1% | 24% | 0% | 44% | 1,332,892 rows, speed 0.77: 38.6/85.8/0.3/0.1/0.0 |
| 1% new: build |  |  |  | 12.3 | 27.9 CPU s |  |  |  |  |  |  |
| 1% new: table served | 5.2 | 4.2 | 5.3 | 11.5 |  |  |  |  |  |  |  |
| 1% new: blend | 0.0 | 2.2 | 3.4 | 9.5 | 21% | 11% | 0% | 37% | 1% | 30% | 1,773,368 rows, speed 1.07: 1.7/6.3/0.0/1.3/0.1 |
| **1% new: in all** |  |  |  | **146.6** |  |  |  |  |  |  |  |
| unchanged: upload | 0.0 | 4.1 | 4.7 | 12.1 | 3% | 2% | 0% | 76% | 0% | 18% | 1,807,214 rows, speed 1.04: 4.8/5.3/0.2/1.8/0.1 |
| unchanged: build |  |  |  | 13.8 | 30.7 CPU s |  |  |  |  |  |  |
| unchanged: table served | 5.2 | 4.2 | 5.3 | 9.7 |  |  |  |  |  |  |  |
| unchanged: blend | 0.0 | 2.2 | 3.1 | 5.0 | 3% | 3% | 0% | 61% | 1% | 32% | 21,234 rows, speed 1.04: 0.1/0.0/0.0/4.9/0.0 |
| **unchanged: in all** |  |  |  | **30.9** |  |  |  |  |  |  |  |

| Decisions | Count | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| All | 7,392,598 | 4.0 | 47.2 | 899.0 | 3298.0 |
| Client idle | 6,875,785 | 4.0 | 45.2 | 939.0 | 3298.0 |
| Client busy | 516,813 | 4.6 | 76.1 | 609.0 | 1024.0 |

Failed requests: 0. Failed audit replays: 0. Regret x 1,000 is 19.1, against 70.6 for the own routers. 0 firms are behind, 0 significantly. Peak memory: client 1466 MiB, coordinator 3987 MiB.

Regret fell from 32.2 to 19.1, most likely through [matching pursuit](matching-pursuit.md), which also made the table 45% larger. These machines were slower, with a median
of 83 against 97 GFLOP/s. No handshake timed out, and 8 TCP connections did.

With unchanged logs a round takes 31 s instead of 127, against a limit of 5.5 s. With 1% new rows, 90% of the firms upload in 5.3 s instead of 16.5. **The first round is slower,
358 s against 257,** and so is the slowest 0.1% of the decisions.

## What stood in the way of the second run

| Gap | Measurement | What would close it |
|---|---|---|
| The first upload of a large log | 97 to 147 CPU s against 6.5 | Less work per row; nothing there has changed. More cores, which these firms lacked |
| The first blend reads the log a second time | 53 CPU s on the last machine, and 94 s waiting for the core behind its node and the load | Fill the blend's sample during the upload's pass |
| That blend delays the next upload | The three last uploads of the second round took 51 to 125 s, and the twelfth-last 8 s. The last machine's first blend ended 103 s after that round had opened | The same; or let an open round interrupt a blend |
| The build | 10 to 14 s, on 2.2 of 8 cores. It is now 45% of an unchanged round | Parallel fits across models, and a warm start |
| The coordinator's cost per firm | Unchanged clients waited on it for 76% of 4.7 s, while its machine used four cores | One connection and one status request per round, instead of two of each |
| A node's switch to a table | 1.7 to 2.5 CPU s at the median, 6 at worst, while it answers. p99.9 is 0.9 s even with an idle client | Apply a table and its blend once; today the old blend is applied and then the new one |
| The embedder's first download | 12 GB from one machine: 25 s | Fetch it before the first table exists |

The last two have [since been traced and changed](table-hold.md#the-stall-during-a-switch): the worker blended on its event loop.

The niceness of 10 was meant to protect decisions. It did not lower their p99 (59 ms before and 76 after, with a busy client), and it made the largest clients wait for the core
for as long as they computed. Client and node should not share one core.

## Why release 0.4.0 had no third run

[The first upload](first-round.md) later became 2.3 times faster, its blend stopped reading the log, a node's switch stopped stalling its loop, and [the atoms](atom-groups.md) changed. One machine could measure
each of those, and the changes to the protocol only spare the coordinator requests. So the figures above, including the regret, are those of a development build, and the manual does not present them as current.

## Before the work on 0.5.0: four firms on one machine

The second table was outdated, so the same job first ran with four firms of 0.2 to 1.5 million texts, each on one core, at 400 decisions a second. The machine was busy with other work.

| Phase | Limit, s | Half | 90% | Last | Computing | Waiting for the core | Disk | Network | Asleep | Finished | The last machine, and its seconds in those states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first: upload | 3.4 | 22.5 | 44.2 | 52.7 | 48% | 8% | 0% | 0% | 0% | 44% | 1,496,246 rows, speed 1.01: 46.9/5.6/0.0/0.2/0.0 |
| first: build |  |  |  | 0.9 | 1.1 CPU s |  |  |  |  |  |  |
| first: table served | 0.0 | 0.8 | 0.9 | 0.9 |  |  |  |  |  |  |  |
| first: blend | 0.0 | 0.3 | 0.3 | 0.4 | 37% | 7% | 4% | 47% | 0% | 6% | 202,389 rows, speed 1.03: 0.2/0.0/0.0/0.2/0.0 |
| **first: in all** |  |  |  | **54.1** |  |  |  |  |  |  |  |
| 1% new: upload | 0.0 | 1.4 | 2.4 | 2.7 | 33% | 25% | 0% | 6% | 1% | 36% | 1,496,246 rows, speed 1.01: 1.4/1.0/0.0/0.2/0.0 |
| 1% new: build |  |  |  | 1.7 | 1.4 CPU s |  |  |  |  |  |  |
| 1% new: table served | 0.0 | 1.2 | 1.4 | 1.5 |  |  |  |  |  |  |  |
| 1% new: blend | 0.0 | 0.5 | 0.7 | 0.8 | 29% | 21% | 0% | 32% | 0% | 18% | 1,496,246 rows, speed 1.01: 0.3/0.1/0.0/0.3/0.0 |
| **1% new: in all** |  |  |  | **5.1** |  |  |  |  |  |  |  |
| unchanged: upload | 0.0 | 0.3 | 0.3 | 0.3 | 34% | 16% | 0% | 32% | 4% | 14% | 1,496,246 rows, speed 1.01: 0.1/0.1/0.0/0.1/0.0 |
| unchanged: build |  |  |  | 2.2 | 2.9 CPU s |  |  |  |  |  |  |
| unchanged: table served | 0.0 | 0.9 | 1.0 | 1.0 |  |  |  |  |  |  |  |
| unchanged: blend | 0.0 | 0.3 | 0.3 | 0.3 | 31% | 16% | 0% | 39% | 4% | 10% | 694,487 rows, speed 0.99: 0.1/0.1/0.0/0.2/0.0 |
| **unchanged: in all** |  |  |  | **3.0** |  |  |  |  |  |  |  |

| Decisions | Count | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| All | 23,046 | 4.0 | 15.3 | 173.4 | 279.2 |
| Client idle | 21,393 | 4.0 | 14.7 | 173.4 | 279.2 |
| Client busy | 1,653 | 3.7 | 20.3 | 32.5 | 34.9 |

The largest upload took 31 CPU µs a row. Four firms show nothing of the coordinator, the uplink or the build at full size.

## Third run

The questions, which one machine cannot answer:

1. Once a row, a build and a node's switch are cheaper, what bounds each round when 400 real clients and nodes arrive together?
2. What do the others wait for when one of two coordinators and 80 firms freeze during the uploads, with their connections open, and which decisions are the slowest then?

The cluster is that of the second run, plus one machine for the second coordinator. The first question uses one coordinator with SQLite, as before. The second repeats the job on the same logs, with two coordinators on one PostgreSQL.

### What changed

| Change | Its own gain, on one machine |
|---|---|
| [Each text is split once per pass, in kernels](text-pipeline.md) | 16 to 19 µs a row became 6.3 to 7.3 |
| [Hash tables in the ledger](ledger-speed.md) | 6.9 µs a row became 5.2 |
| [Nested parallel tasks in the builder](build-speed.md) | 13 to 16 s became 4.8 to 6.1 |
| [Batched requests, a warm build process, and the blend during the build](round-latency.md) | Opening to seal from 4.6 to 2.8 s; a blend 0.17 s after the publication instead of 0.96 |
| [Tables as patches](table-patches.md) | 604 KB for each node became 10 KB, or 360 KB with new rows |
| [The embedder before the first table, and a faster blend](decision-tail.md) | p99.9 from 270 and 319 ms to 19 and 29 |

The method changed too, so not all of the gain is the product's:

- **Before the opening,** nodes now download the embedder and idle clients warm up (1.2 CPU s). The round opens 15 s after the last node has polled. The second run spent 25 s on that download after the publication.
- The samplers are other processes, at 0.1 s for a client and 0.5 s for a node, and the load generator's objects are frozen. Before, both delayed the load. On one machine, a collection stalled it for 150 ms.
- A round ends with the first decision that has its table and its blend, which is later than the blend's file. The pause is 25 s, so a larger share of the decisions falls into rounds.
- A later table's limit is 0, because it is a patch. The last two rows of the decisions are new.

These machines had 46 to 104 GFLOP/s, with a median of 84, and their hosts took a median of 10% and up to 38% of their busy time.

| Phase | Limit, s | Half | 90% | Last | Computing | Waiting for the core | Disk | Network | Asleep | Finished | The last machine, and its seconds in those states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first: upload | 8.1 | 5.5 | 25.2 | 53.5 | 33% | 2% | 0% | 1% | 0% | 64% | 1,773,368 rows, speed 0.62: 46.9/5.7/0.5/0.3/0.0 |
| first: build |  |  |  | 5.0 | 17.0 CPU s |  |  |  |  |  |  |
| first: table served | 3.5 | 1.8 | 2.5 | 3.2 | 11% | 22% | 0% | 40% | 0% | 27% | 76,428 rows, speed 1.00: 0.8/0.7/0.0/1.7/0.0 |
| first: blend written | 0.0 | 1.7 | 2.3 | 2.9 | 11% | 3% | 1% | 15% | 43% | 27% | 41,602 rows, speed 1.24: 0.4/0.5/0.0/0.3/1.8 |
| first: blend served | 0.0 | 2.5 | 3.2 | 4.2 | 21% | 16% | 1% | 39% | 0% | 22% | 1,587,231 rows, speed 0.76: 1.8/1.2/0.5/0.6/0.0 |
| **first: in all** |  |  |  | **62.7** |  |  |  |  |  |  |  |
| 1% new: upload | 0.1 | 1.5 | 2.5 | 6.0 | 25% | 10% | 1% | 27% | 0% | 38% | 1,269,500 rows, speed 0.88: 2.4/3.5/0.0/0.0/0.1 |
| 1% new: build |  |  |  | 5.8 | 20.7 CPU s |  |  |  |  |  |  |
| 1% new: table served | 0.0 | 1.3 | 1.8 | 2.7 | 29% | 14% | 2% | 29% | 0% | 25% | 1,587,231 rows, speed 0.76: 1.5/1.2/0.1/0.0/0.0 |
| 1% new: blend written | 0.0 | 0.8 | 1.1 | 1.3 | 2% | 3% | 0% | 16% | 47% | 32% | 1,656,931 rows, speed 0.86: 0.0/0.3/0.0/0.1/0.9 |
| 1% new: blend served | 0.0 | 1.4 | 1.8 | 2.8 | 29% | 13% | 2% | 31% | 0% | 24% | 1,587,231 rows, speed 0.76: 1.5/1.2/0.1/0.0/0.0 |
| **1% new: in all** |  |  |  | **14.6** |  |  |  |  |  |  |  |
| unchanged: upload | 0.0 | 1.2 | 1.8 | 2.1 | 7% | 4% | 0% | 57% | 0% | 32% | 1,773,368 rows, speed 0.62: 0.2/1.2/0.0/0.6/0.0 |
| unchanged: build |  |  |  | 5.5 | 19.6 CPU s |  |  |  |  |  |  |
| unchanged: table served | 0.0 | 0.9 | 1.2 | 4.8 | 34% | 17% | 1% | 24% | 0% | 25% | 1,735,172 rows, speed 0.54: 2.9/1.9/0.0/0.0/0.0 |
| unchanged: blend written | 0.0 | 0.4 | 0.6 | 0.9 | 3% | 5% | 1% | 38% | 35% | 19% | 1,773,368 rows, speed 0.62: 0.0/0.3/0.0/0.4/0.1 |
| unchanged: blend served | 0.0 | 0.9 | 1.3 | 4.8 | 33% | 15% | 1% | 26% | 0% | 26% | 1,735,172 rows, speed 0.54: 2.9/2.0/0.0/0.0/0.0 |
| **unchanged: in all** |  |  |  | **12.4** |  |  |  |  |  |  |  |

| Decisions | Count | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| All | 2,365,876 | 3.5 | 32.0 | 69.8 | 234.8 |
| During rounds | 1,034,042 | 3.5 | 32.0 | 69.8 | 234.8 |
| Client idle | 2,237,286 | 3.5 | 32.0 | 69.8 | 234.8 |
| Client busy | 128,590 | 3.5 | 33.4 | 66.8 | 133.6 |
| The generator's own delay | 2,365,876 | 0.9 | 5.2 | 16.0 | 107.6 |
| A bare flush (the limit) | 132,245 | 0.7 | 11.4 | 25.2 | 135.0 |

Failed requests: 0. Failed audit replays: 0. Regret x 1,000 is 32.2, against 70.5 for the own routers. 1 firms are behind, 0 significantly. Peak memory: client 1430 MiB, coordinator 3254 MiB.

The 66 largest logs took 19.0 CPU µs a row at the median. **These tables lacked their atoms,** so [the fourth run](#fourth-run) has the figures that count.

### A coordinator and a fifth of the firms freeze

The second coordinator stopped 1 s into the second round, and 80 firms within its first 2 s, with their connections open. Both later rounds then waited for their deadline of 45 s. The tables have the 320 other firms.

| Phase | Limit, s | Half | 90% | Last | Computing | Waiting for the core | Disk | Network | Asleep | Finished | The last machine, and its seconds in those states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first: upload | 8.1 | 5.3 | 24.8 | 67.5 | 33% | 2% | 0% | 1% | 0% | 64% | 1,851,074 rows, speed 0.74: 54.2/12.3/0.7/0.4/0.0 |
| first: build |  |  |  | 5.0 | 16.7 CPU s |  |  |  |  |  |  |
| first: table served | 2.8 | 1.5 | 1.8 | 3.0 | 15% | 29% | 0% | 34% | 0% | 22% | 55,835 rows, speed 0.78: 1.0/1.1/0.0/0.9/0.0 |
| first: blend written | 0.0 | 1.3 | 1.7 | 2.1 | 15% | 3% | 1% | 19% | 39% | 22% | 55,835 rows, speed 0.78: 0.6/0.3/0.0/0.1/1.1 |
| first: blend served | 0.0 | 2.1 | 2.6 | 4.7 | 25% | 20% | 1% | 35% | 0% | 19% | 1,851,074 rows, speed 0.74: 1.9/2.7/0.0/0.1/0.0 |
| **first: in all** |  |  |  | **77.2** |  |  |  |  |  |  |  |
| 1% new: upload | 0.1 | 1.7 | 4.3 | 10.7 | 15% | 6% | 1% | 24% | 0% | 55% | 1,851,074 rows, speed 0.74: 3.3/6.6/0.5/0.3/0.0 |
| 1% new: build |  |  |  | 5.7 | 21.0 CPU s |  |  |  |  |  |  |
| 1% new: table served | 0.0 | 1.2 | 1.7 | 3.2 | 28% | 14% | 1% | 30% | 0% | 26% | 1,033,804 rows, speed 0.96: 2.1/1.0/0.0/0.1/0.0 |
| 1% new: blend written | 0.0 | 0.7 | 1.0 | 1.6 | 2% | 3% | 0% | 20% | 47% | 27% | 1,269,500 rows, speed 0.88: 0.1/0.6/0.0/0.2/0.8 |
| 1% new: blend served | 0.0 | 1.3 | 1.7 | 3.2 | 29% | 13% | 1% | 33% | 0% | 24% | 1,033,804 rows, speed 0.96: 2.1/1.0/0.0/0.1/0.0 |
| **1% new: in all** |  |  |  | **54.2** |  |  |  |  |  |  |  |
| unchanged: upload | 0.0 | 1.0 | 1.7 | 1.8 | 8% | 4% | 0% | 54% | 0% | 33% | 1,656,931 rows, speed 0.87: 0.3/0.5/0.0/1.0/0.0 |
| unchanged: build |  |  |  | 5.9 | 22.6 CPU s |  |  |  |  |  |  |
| unchanged: table served | 0.0 | 0.8 | 1.1 | 2.9 | 34% | 17% | 0% | 26% | 0% | 23% | 1,851,074 rows, speed 0.74: 1.6/1.3/0.0/0.0/0.0 |
| unchanged: blend written | 0.0 | 0.4 | 0.5 | 1.2 | 3% | 5% | 0% | 45% | 32% | 14% | 810,583 rows, speed 1.10: 0.0/0.0/0.0/1.2/0.0 |
| unchanged: blend served | 0.0 | 0.9 | 1.2 | 3.0 | 34% | 15% | 0% | 29% | 0% | 22% | 1,851,074 rows, speed 0.74: 1.6/1.4/0.0/0.0/0.0 |
| **unchanged: in all** |  |  |  | **54.2** |  |  |  |  |  |  |  |

| Decisions | Count | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| All | 3,968,885 | 3.2 | 32.0 | 86.7 | 558.5 |
| During rounds | 2,855,331 | 3.1 | 30.6 | 90.5 | 512.0 |
| Client idle | 3,854,146 | 3.2 | 32.0 | 90.5 | 558.5 |
| Client busy | 114,739 | 3.5 | 39.8 | 66.8 | 103.1 |
| The generator's own delay | 3,968,885 | 0.9 | 4.8 | 18.2 | 224.8 |
| A bare flush (the limit) | 167,285 | 0.6 | 9.9 | 25.8 | 175.7 |

Failed requests: 0. Failed audit replays: 0. Regret x 1,000 is 32.2, against 70.3 for the own routers. 1 firms are behind, 0 significantly. Peak memory: client 1422 MiB, coordinator 2998 MiB.

All 320 uploaded in both later rounds, without a postponed upload. The loss moved the 90% mark of the uploads from 2.5 to 4.3 s; the other coordinator met one lock timeout in PostgreSQL. It did not show in the
decisions: the slowest took 559 ms, outside the rounds, and 512 ms within them. Two slow machines set the tail. Without them, p99 is 21 ms and p99.9 is 52.

### A starved coordinator

The first attempt had a coordinator whose host took about 70% of its busy time, and which sent 50 MB/s. Rounds took 196, 103 and 37 s, and builds 17 to 23 s. That machine was replaced, but it showed two bugs:
[a connect timeout that never sufficed](bug-connect-timeout-starves-clients.md), and 400 unlimited downloads of the embedder, which sent 18 GB for 12 and took five minutes. Each worker now sends 8 files at a time.
The runs above have the first fix and not the second, which the fourth run has.

The second attempt reused the federation's key with an empty store. The nodes' floors and the admin's change log then raised the restore alarm, as they should. The cluster cost 290 core-hours in all.

## Fourth run

The third run's regret of 32.2 was a bug: [its tables had no atoms](bug-large-federation-gets-no-atoms.md). Atoms add work to the build, the download, each blend and each decision, so all of its figures flatter the product.
The question: what are the job's times and its regret with atoms, and does the bound on the embedder's downloads hold for 400 nodes? The cluster has one coordinator, and the faults are not repeated.

The machines had 44 to 103 GFLOP/s, with a median of 81, and slower disks. All nodes had the embedder 11 s before the opening, and no request timed out. The cluster cost 118 core-hours.

| Phase | Limit, s | Half | 90% | Last | Computing | Waiting for the core | Disk | Network | Asleep | Finished | The last machine, and its seconds in those states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first: upload | 8.3 | 5.9 | 25.3 | 56.2 | 33% | 3% | 0% | 1% | 0% | 63% | 1,550,967 rows, speed 0.84: 51.2/4.1/0.6/0.3/0.0 |
| first: build |  |  |  | 6.2 | 23.2 CPU s |  |  |  |  |  |  |
| first: table served | 4.9 | 2.5 | 3.5 | 4.5 | 9% | 20% | 1% | 41% | 0% | 29% | 95,663 rows, speed 0.95: 1.1/1.6/0.0/1.8/0.0 |
| first: blend written | 0.0 | 2.4 | 3.4 | 3.9 | 11% | 3% | 1% | 9% | 46% | 30% | 206,632 rows, speed 0.97: 0.6/0.3/0.0/0.3/2.8 |
| first: blend served | 0.0 | 3.4 | 4.4 | 8.6 | 19% | 17% | 1% | 38% | 0% | 25% | 1,550,967 rows, speed 0.84: 3.5/2.1/0.0/2.9/0.0 |
| **first: in all** |  |  |  | **71.0** |  |  |  |  |  |  |  |
| 1% new: upload | 0.1 | 1.2 | 2.4 | 11.6 | 27% | 12% | 1% | 15% | 0% | 45% | 1,550,967 rows, speed 0.84: 3.4/8.0/0.1/0.2/0.0 |
| 1% new: build |  |  |  | 5.5 | 22.1 CPU s |  |  |  |  |  |  |
| 1% new: table served | 0.0 | 1.8 | 2.5 | 4.7 | 27% | 14% | 2% | 31% | 0% | 26% | 398,720 rows, speed 0.54: 2.4/2.0/0.0/0.3/0.0 |
| 1% new: blend written | 0.0 | 1.2 | 1.7 | 1.9 | 1% | 3% | 0% | 11% | 51% | 33% | 378,982 rows, speed 0.98: 0.1/0.2/0.0/0.1/1.4 |
| 1% new: blend served | 0.0 | 1.9 | 2.5 | 4.7 | 27% | 13% | 2% | 32% | 0% | 25% | 398,720 rows, speed 0.54: 2.4/2.0/0.0/0.3/0.0 |
| **1% new: in all** |  |  |  | **21.9** |  |  |  |  |  |  |  |
| unchanged: upload | 0.0 | 0.9 | 1.3 | 1.4 | 10% | 6% | 1% | 53% | 0% | 30% | 1,550,967 rows, speed 0.84: 0.3/0.8/0.0/0.3/0.0 |
| unchanged: build |  |  |  | 5.8 | 22.9 CPU s |  |  |  |  |  |  |
| unchanged: table served | 0.0 | 1.1 | 1.5 | 3.8 | 37% | 16% | 2% | 23% | 0% | 22% | 1,550,967 rows, speed 0.84: 2.6/0.8/0.0/0.4/0.0 |
| unchanged: blend written | 0.0 | 0.5 | 0.6 | 0.8 | 3% | 5% | 1% | 34% | 46% | 10% | 1,550,967 rows, speed 0.84: 0.0/0.1/0.0/0.3/0.4 |
| unchanged: blend served | 0.0 | 1.2 | 1.5 | 3.9 | 37% | 15% | 2% | 25% | 0% | 21% | 1,550,967 rows, speed 0.84: 2.6/0.8/0.0/0.5/0.0 |
| **unchanged: in all** |  |  |  | **11.1** |  |  |  |  |  |  |  |

| Decisions | Count | p50, ms | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| All | 2,496,609 | 4.4 | 43.3 | 83.0 | 234.8 |
| During rounds | 1,327,998 | 4.4 | 43.3 | 83.0 | 234.8 |
| Client idle | 2,351,669 | 4.4 | 43.3 | 83.0 | 234.8 |
| Client busy | 144,940 | 4.6 | 36.4 | 66.8 | 133.6 |
| The generator's own delay | 2,496,609 | 1.0 | 7.0 | 20.8 | 117.4 |
| A bare flush (the limit) | 143,749 | 0.8 | 14.5 | 33.0 | 117.0 |

Failed requests: 0. Failed audit replays: 0. Regret x 1,000 is 13.7, against 70.6 for the own routers. 0 firms are behind, 0 significantly. Peak memory: client 1408 MiB, coordinator 3440 MiB.

The first table arrives sooner than its "limit", which counts uncompressed copies.

| Goal | Second run | Third, without atoms | Fourth | Target | Limit |
|---|---|---|---|---|---|
| First round, s | 358 | 62.7; 77.2 | **71.0** | 60: missed | 11 to 13 |
| First upload and blend, CPU µs a row | About 150 on the last machine | 19.0 | **18.7** at the median of the 66 largest logs, 12.0 to 33.5 | 15: met only on fast machines | About 4 |
| Decisions, p99 and p99.9, ms | 47 and 899 | 32 and 70 | **43 and 83** | 20: missed. 100: met | 15 and 33 |
| 1% new rows, s | 147 | 14.6 | **21.9** | 15: missed | 0.4 |
| Unchanged logs, s | 31 | 12.4 | **11.1** | 11: missed | 0.3 |
| The build, s | 10 to 14 | 5.0 to 5.8 | **5.5 to 6.2** | 4: missed | 0.3 |
| Regret x 1,000 | 19.1 | 32.2 | **13.7** | | |

Each cell is one run. The times differ between the third and the fourth mostly by which firm drew which machine.

## What stands in the way

| Gap | Measurement | What would close it |
|---|---|---|
| The first round waits for a large log on a slow machine | 90% had uploaded after 25 s, and the last after 56 s. It computed for 51 s, against a limit of 8 | A second core for the largest firms. A firm's work cannot move, since its log cannot. [The passes](text-pipeline.md) are at three times their limit on a fast machine, with no large part left |
| That machine also ends the round with 1% new rows | 90% had uploaded after 2.4 s, and the fifth-last after 4.7. The last took 11.6 s, and waited for its core for 8.0, behind 270 decisions a second | The same. The client's niceness gives way to the node, as intended |
| The build is half of an unchanged round | 22 to 23 CPU s on 4 of 8 cores | [The regressions' short NumPy calls](build-speed.md) hold the interpreter's lock. An unchanged round still builds everything |
| One slow node ends each round | 90% served the unchanged table after 1.5 s, and the last after 3.9 | Less work in applying a blend |
| The decisions' p99 is the disk's | A machine's p99 correlates at 0.79 with that of a bare flush on it, and at 0.19 with its load. The 55 machines whose flush has a p99 under 5 ms had 9.5 and 18 ms; the 95 above 15 ms had 59 and 108 | A faster disk. A reply waits for the flush in progress and then for its own, and we keep that durability |
| Uploads of unchanged logs wait for the coordinator | 53% of 1.3 s | [10 ms of CPU for each firm](round-latency.md), without a hot spot |

The gateway's gap is in [its own entry](gateway-stream-scheduling.md), as are [20 million rows](first-log-in-steps.md) and [lasting overload](lasting-overload.md).
