# Getting a table to thousands of nodes

## Problem

A table must be served on 1,000 nodes within 5 s. Each poll needs a token check, a check of the node's table proof, the latest version, an inventory update and sometimes the table. On the replicated store every transaction, even a read, is a replicated commit, and an earlier spike measured about 100 of those per second on 2 cores. One transaction per poll would take 10 s per publication and starve uploads.

A plain cache is wrong, though. A starting node treats the reply as proof that no newer table exists, so the reply must reflect the store at a time after the request arrived.

## Options

| Option | Verdict |
|---|---|
| A transaction per poll | Ruled out by the arithmetic above |
| A cache refreshed on a timer | Up to one interval stale: a node could start on a version below one that it has served |
| `LISTEN`/`NOTIFY` | PostgreSQL only, and silent after a failover, so it needs the timer anyway |
| One reader; a request waits for the next read that begins after it arrived | Chosen |

The reader runs every 0.2 s. A long poll simply waits for that read. A poll without a wait, an unknown token or an admin change triggers it early, at most every 10 ms, which also bounds what unauthenticated requests can cost the store. The same snapshot holds the tokens, which are read again only when a random revision changes (a counter could repeat after a restore). A table's bytes and each distinct proof are fetched once and shared. The inventory is written in one transaction every 0.5 s.

## Results

1,000 real nodes on 25 machines, 80 ms from one coordinator, with TLS and a table of 482 KB: the last node served after 2.51, 2.28 and 2.09 s, and the median one after 1.61, 1.40 and 1.21 s. Over the whole run, including the nodes' start, the coordinator made 727 shared reads and used 24 s of CPU time.

With all 1,000 nodes on one fully loaded machine, the last served after 3.5, 3.4 and 4.4 s. The coordinator answered 4,881 requests with 680 shared reads and 9.8 s of CPU time in 54 s.

Each publication moves 482 MB through one process. With tables of several megabytes that would become the limit, and the remedy is more coordinators, over which nodes already spread at random.

## From 1,000 to 8,000 nodes

The next targets were for three coordinators at 1 Gbit/s each and a round trip of 80 ms: a new table everywhere in 10 s, a pool change in 2 s, and at most 3 s more for a paused coordinator, which cost 11 s. [The manual](../docs/performance/rounds.md) has the setup. The first design took 1.5 s for a pool change, 11.7 s for a new table, and 4.3 s more with a paused coordinator. [The second](#the-second-design) takes 1.0 s, 8.2 s and 1.8 s more.

### Deltas

A pool change keeps the estimates, so the node derives the table from its own and verifies the signature as usual. The coordinator offers a delta only after deriving the same bytes itself, which also covers a node that is several changes behind. A byte-level diff was not tried: retiring a model removes a column from every row.

### The size of a table

Ten seconds allow 470 KB per node at the full line rate. For a table of 400 firms and 573 KB:

| Change | gzip, KB | LZMA, KB | Decisions changed |
|---|---|---|---|
| None | 495 | 460 | |
| Region centers on an 8-bit grid | 415 | 379 | 0 |
| Also 16 significant bits in float32 arrays | 381 | 332 | 0.008% |
| Also 11 bits (chosen) | 348 | 303 | 0.07% |
| Also 8 bits | 315 | 275 | 0.7% |

That experiment had one grid for all centers; the builder scales it per region. The table of 4,000 firms is 670 KB, and 438 KB with gzip. HTTPX decodes gzip by itself, also in old nodes. The centers are over a third of the bytes and no decision uses them, so sending them only to builders would meet the target. Release 0.2 requires them in the signed bytes, which rules that out for now.

Each coordinator releases its waiting nodes at `--table-mbit-s`. The reason is arithmetic: 2,700 simultaneous downloads exceed any queue on the uplink, and would delay the heartbeats. Its gain was not measured by itself.

### Noticing a paused coordinator

| Option | Result |
|---|---|
| Polls of 1.5 s | Not tried: 5,300 requests per second while nothing happens |
| A heartbeat each second, and a `/readyz` probe after a missed one | Collapsed. A probe that times out closes its connection, so every late node opened a TLS connection per second. The coordinators stayed at 100% of a core, and the 8,000 nodes were not all current after 280 s |
| Heartbeats; after 1.8 s of silence ask the next coordinator, and double that timeout for a minute | Chosen. With one process per coordinator it still saturated, and the nodes were not all current after 90 s |
| The same with four workers per coordinator | All nodes current about 30 s after their simultaneous start |

A waiting node costs its coordinator 0.15 ms of CPU time per second on loopback, and about 0.3 ms on the virtual machines, where 2,700 nodes thus fill a core. That is the price of the heartbeats. The 4.3 s include the 1.8 s of silence, or 3.6 s for a node in backoff, and 2,700 new TLS connections; their shares were not isolated.

### What the load generator hid

Tails of 5 to 49 s after a price change came from the load machines. First, packing a table ran a QR decomposition on all BLAS threads while it held the interpreter lock, which stalled eight in-process routers on eight cores; it now uses one thread. Then 166 simulated nodes per process gave tails of up to 33 s, and 25 per process gave 1.9 s.

## The second design

All rows used the same two tables and the same machines. The first design's figures above come from other machines, with half as many for the nodes.

| Step | New table, last node | Price change | Price change with a paused coordinator |
|---|---|---|---|
| xz inside the poll's stream, one rate for all workers, shuffled URLs; 4 workers | 9.0 s | 0.9 s | 3.8 s |
| 8 workers | 8.8, 11.3, 9.2 s | 0.7, 0.7, 0.7 s | 2.6, 2.5, 2.7 s |
| Predicted centers | 7.2, 8.2, 7.3 s | 0.6, 1.3, 1.1 s | 2.8, 2.7, 2.8 s |

The second figure of each row is the larger table. In the run of 11.3 s, the nodes of three load machines came last, and each node decompressed its own copy. The simulated nodes of a process now share that work, so only the smaller table shows the gain of the last step alone.

The three parts of the first row were not measured separately:

- The wait used to end with an empty reply, and the node polled again for the table. Starting nodes and those that had failed over bypassed the rate. Now every download is the end of a stream of heartbeats.
- Each worker had an equal share of the rate, but the busiest of 12 has about 6% more nodes than the mean.
- A node started at a random URL but then went through the list in order. All 2,700 nodes of a paused coordinator therefore moved to the same other one, and stayed there. After a rolling restart, one coordinator would have served every node. The order is now random, and a node returns to its first URL after a few minutes.

### Compression

For a warm-started table of 3,200 firms, 503 regions and 760 KB:

| Encoding | KB | Seconds to compress |
|---|---|---|
| gzip | 480 | 0.08 |
| gzip after splitting the bytes into four planes | 433 | |
| zstd at level 19, without and with the planes | 454, 410 | 0.19 |
| Brotli at quality 11, which HTTPX can decode | 404 | 1.4 |
| xz | 399 | |
| xz, with margins and deviations at 8 significant bits | 392 | |
| xz, with slopes on an 8-bit grid, which changes 0.5% of the decisions | 372 | |
| xz, with predicted centers (chosen) | 317 | 0.18 |

A region's vector is its center after a linear map of low rank, so the table holds nearly the same information twice. The centers take 134 KB under xz. As int8 they take 114 KB, as residuals of the region's vector 83 KB, with the mean vector too 77 KB, and with the feature vectors too 36 KB. That last step gains much because the simulator's queries vary along few directions. On RouterBench's real texts, a table of 40 firms still fell from 96 KB under xz to 77 KB. The prediction is in integers, and what it does not reproduce stays in the table as an XOR, so any table is restored exactly.

Centers with 5 bits instead of 7 saved 8% of a table of 400 firms, but moved each center by 5% of its length, and later rounds derive region vectors from them. zstd with the parent table as its dictionary gave 234 KB, against 266 KB with predicted centers. That parent came from the same summaries, which flatters it, and a node without the parent would need a second path.

### What still misses

A paused coordinator adds 3.5 s to a new table, of which 3.3 s follow from having two uplinks instead of three.

When all nodes reconnect, uploads on their coordinators wait up to 1.6 s. A handshake took 2.5 to 3.5 ms of the server's CPU time, and a poll about 0.3 ms. Turning off session tickets changed nothing. The cause is the machines' OpenSSL 3.0 configuration, which prefers P-384; with P-256 a handshake took 0.45 ms. The coordinator does not set the curve, because that would override the operator's policy, including post-quantum groups. With 4 workers, the median upload on a new connection took 1.8 s, and with 8 under 0.2 s. A server cannot tell an upload from a poll before the handshake, so only a separate listener removes the wait. A coordinator that no node uses showed that.

## The protocol of release 0.4.0

#### Polls

`served_table` is the version, digest and signature of the node's table. A poll waits for at most 55 s. `node` has the node's ID, the digest of its change log and its blocked models. If it says `is_starting`, the reply reflects the store at a time after the request arrived. A JSON reply has any of these fields:

| Field | What the node does |
|---|---|
| `delta` | Rebuilds the new table from its own and the given pool, and verifies the signature. If that fails, it asks for the whole table |
| `changes` | Appends them to its change log |
| `blocks` | Merges them into its blocked models |
| `needs_changes`, `needs_table` | Sends what a restored store has lost |

A node also sends the header `fedrouter-node`, which is read even if its token is refused: at most 2 KiB of base64 JSON, with its `node_id` and its latest signed `table` proof or `change`.

While a poll waits, the coordinator sends a newline every second. A node that hears nothing for 1.8 s also asks the next coordinator, so a reverse proxy should not buffer replies. That stream has the media type `application/x-fedrouter-poll`. It ends with a JSON reply, which may be empty, or with a table that `fedrouter.formats.table_compression` has compressed. `--table-mbit-s` limits the rate of these tables.

#### Signatures and the change log

`public_key` in a credential is the federation's first key. After a rotation, each signature is followed by the chain of successor keys, each signed by the one before it. A table keeps that chain in its header.

The change log has one signed entry for each command, with its version, its operator's name and its time; `fedrouter.formats.commands` defines them. The pool, the settings and the members are the result of all commands in version order. Only operators receive the entries whose key starts with `member`, and the coordinator adopts those and URLs from nobody else.

## The run on 21 machines, before release 0.4.0

These figures are for 4,000 firms and 8,000 routing nodes. The uploads are real summaries of simulated firms: about 256 centroids of 256 dimensions and 14 models, 348 KB each. Every receipt is verified.

Three coordinators with `--workers 8` ran on their own 8-core machines, and shared one PostgreSQL server without a standby. A fourth coordinator, which no node used, ran beside that server. The firms and nodes ran on 17 more machines, with TLS, a round trip of 80 ms and each machine's uplink capped at 1 Gbit/s. All were AMD EPYC virtual machines on a tunnelled network with an MTU of 60,000 bytes and no packet loss. Their speeds can differ by a factor of 2. Each figure is the median and range of three runs.

### Uploads, and seal to published

| Step | Result |
|---|---|
| Uploads per second, 128 at a time, each on a new connection | 194 (191 to 198) |
| Median duration of such an upload | 0.60 s (0.59 to 0.61) |
| Seal to published | 14.5 s (14.4 to 17.0) |

In one of the three rounds, 800 firms stalled. Nearly all of the time from the seal is the [build](../docs/policy.md), because each coordinator reads the uploads while the round is open.

```sh
python -m benchmarks.rounds.rounds --firms 400                                                # on one machine
python -m benchmarks.rounds.rounds --firms 4000 --concurrency 128 --probe-rate 10 --credentials admin.json
```

### Published to served

The time runs from the publishing transaction. Of the 8,000 nodes, 16 were real `Router`s, timed until their first decision with the new table. The others used the same transport and protocol on their own connections, and were timed until the table or its delta had arrived.

| Publication | Median node | Last node |
|---|---|---|
| A price change | 0.43 s (0.34 to 0.44) | 1.0 s (0.8 to 1.2) |
| A price change at the moment when one coordinator is paused | 0.44 s (0.39 to 0.46) | 2.7 s (2.5 to 2.9) |
| A new table of about 510 regions, 296 to 323 KB compressed | 4.3 s (4.2 to 4.5) | 8.2 s (7.7 to 8.3) |
| The table of 296 KB at the moment when one coordinator is paused (one run) | 5.9 s | 11.2 s |

A price change, a retirement and a new model travel as a delta of about 1 KB. A new table is limited by the uplinks: 8,000 copies of 323 KB take 6.9 s on three of them. More coordinators or faster links shorten that. A node of release 0.2 downloads half as much again, and a node with a blend needs additional time to apply it.

```sh
python -m benchmarks.rounds.distribution                                                      # on one machine
python -m benchmarks.rounds.distribution prepare --credentials admin.json --firms 4000        # or the rounds above
python -m benchmarks.rounds.distribution follow --credentials node.json --nodes 500 --real-nodes 1 > follow-1.json   # on 16 machines
python -m benchmarks.rounds.distribution publish --credentials admin.json --nodes 8000 --pause-pid=-PGID --upload-url URL > publish.json
python -m benchmarks.rounds.distribution report publish.json follow-*.json
```

`PGID` is the process group of a coordinator on that machine, whose URL must not be in that `admin.json`. `URL` is that of the fourth coordinator. [Recovery times](../docs/guarantees.md#recovery-times) has the wait of uploads when a coordinator or the database primary fails.

### Uploads while all nodes reconnect

`publish` also makes all nodes open a new connection at once, and times uploads from beside the coordinators for 4 s before and after. No upload failed.

| Upload | Median before | Median after | Longest after |
|---|---|---|---|
| On an open connection | 32 ms (29 to 51) | 33 ms (29 to 106) | 1.0 s (0.1 to 1.6) |
| On a new connection | 61 ms (53 to 67) | 55 ms (50 to 169) | 1.1 s (1.1 to 1.4) |
| On a new connection to the coordinator that no node uses | 33 ms (33 to 35) | 36 ms (36 to 37) | 59 ms (56 to 69) |

The TLS handshakes occupy all cores of the nodes' coordinators for about a second. These machines' OpenSSL configuration prefers the curve P-384, which costs about six times as much as P-256. To keep uploads clear of that, run another coordinator, and list only its URL in `coordinator_urls` of the credentials that upload.
