# Switching a firm's busy nodes to a new table together

**Problem.** A client [accepts no version below one that it has returned](bug-client-version-falls.md). Each node verifies and blends a new table in the background, on whatever CPU time
its traffic leaves, so the nodes finished hundreds of milliseconds apart, and the first got all traffic meanwhile. On eight nodes at 300,000 decisions a second, p99.9 rose from 49 to 553 ms.

| Option | Why not, or why |
|---|---|
| Blend faster, or at a higher priority | The tail is as long as the spread, and 0.4 s of blending at full priority is itself a tail |
| Accept the previous version for a while | That was a wrong answer, and was removed |
| An activation time in the table | It delays every table at every node, and needs synchronized clocks |
| Clients learn from the replies which nodes are ready | Exact, but a new field, and nodes without such clients still need a timeout |
| A worker activates the table when a request requires it | Workers would write the version word, and a paused one could lower it |
| The follower stores and prepares the table, and holds it until a request requires it or a timeout ends | The first design: no change to the protocol or the client |

## The first design: a rate and a timeout

This section and its measurements describe a design that [recorded readiness](#the-second-design-recorded-readiness) has replaced.

The first node's timeout raises its clients' `min_table_version`. Each worker notes the highest such value in its counters, on the cache miss that a new value causes anyway, and the other followers
poll that every 2 ms. The timeout is 4 s from the table's arrival, and at least 2 s from the end of the preparation. It is rounded up to a whole second of the wall clock, so nodes with synchronized
clocks mostly need no release, and others lose nothing.

A node holds only while it makes over 1,000 decisions a second per worker and its callers require its current version. So a quiet node, a gateway and an in-process `Router` switch at once.
The price for a busy node is up to 5 s more until a table or a retirement takes effect, and its follower's other upkeep waits as long. Blocks are not delayed. Masking a retired model during
the hold was rejected, because a decision would no longer follow from its version.

### Measurements

`benchmarks.routing.publication`: three nodes with a blend on one core each, and 30,000 texts a second in batches of 32. Alternating runs with two publications each. The machine's load average was
60 to 100 on 32 vCPUs, and in some runs the nodes were overloaded before any publication, so the spread is the reliable figure.

| Pool | Hold | From the first node's switch to the last's, ms | p99.9 in the 8 s after each publication, ms | p99.9 before, for each run |
|---|---|---|---|---|
| 14 | No | 398, 185; 1,089, 406; 287, 39 | 302, 105; 1,979, 1,303; 496, 47 | 178; 832; 1,100 |
| 14 | **Yes** | 4, 3; 18, 6; 1, 75 | 191, 28; 449, 58; 255, 115 | 159; 153; 205 |
| 300 | No | 368, 486; 510, 610; 248, 422 | 372, 611; 6,281, 6,096; 966, 1,411 | 59; 1,792; 74 |
| 300 | **Yes** | 8, 49; 3,084, unfinished; 71, 15 | 49, 71; 6,096, 6,344; 131, 191 | 769; 4,567; 252 |

In the second run with 300 models, the nodes were saturated throughout. Their preparations then took 8 s or more and ended further apart than the hold covers.

No call failed and no answer was wrong. The run on eight machines was not repeated.

**A first attempt** measured only latency, and could not tell the variants apart: p99.9 ranged from 37 to 3,200 ms with either. The audit logs record when each node switched.

## The second design: recorded readiness

The first design guessed twice: that a node with over 1,000 decisions a second has siblings, and that they are ready after 4 s. The client knows the first, and each node the second.

| Where readiness is recorded | Why not, or why |
|---|---|
| The firm store | Several nodes need no shared store, and it does not know which of them still get traffic |
| The coordinator | It does not know which nodes serve one client, and its processes would have to agree |
| The client raises `min_table_version` once all are ready | If those nodes then fail, it refuses a healthy node that has the version which it last returned. Each node would also reply 503 until its follower wakes |
| **A header in both directions, `fedrouter-prepared-version`** | It binds nobody, and costs nothing per request: a new value is a miss of the server's cache of heads |

While a node holds a table, its replies state that version. A client with several nodes states the lowest version that its nodes have prepared, without those that have failed. A node holds the next table
if the highest stated version is its active one, and activates it when a client states more or sends a higher `min_table_version`. It does not hold if it made no decision during the preparation, since
nobody would read its header. The timeout of 5 s now matters only if the client stops, or a node cannot get the table. A client also no longer suspends a node for an old reply if that node has prepared the new table.

**Cost.** Nodes behind one load balancer's URL no longer switch together, because the client sees one node. The first design aligned them by their clocks.

## The stall during a switch

In the [full-size run](full-size-run.md), p99.9 of the decisions was 0.9 s, also while the firm's client was idle. We suspected the interpreter's lock, page faults or garbage collection, and all three were
wrong: the follower is another process, and a switch costs the worker 4 ms in all (0.6 to read the prepared file, 1.2 for its buffers, 2.3 for the first batch's product).

A prepared file's name holds the state of the blend file. A client now writes its blend about 2 s after a publication, while the follower still prepares that table with the previous blend. The worker then found no file
under the new name, and **blended on its event loop**, for 0.3 s here, and most likely for the 0.9 s on those slower machines. That run has not been repeated. The benchmark had never changed the blend, so it could not show this. It now writes the blend 0.3 s after each publication.

A running worker now takes the follower's latest file for that version, and the new blend follows when it is prepared. If the blend's digest is unchanged, the follower copies the prepared file and does not blend again.
A changed blend is still applied after the old one, at 0.35 CPU s each: waiting for it would make a retirement depend on the client.

`benchmarks.routing.publication --nodes 2`, batches of 32 texts, two publications in each run:

| Decisions a second | Design | p99.9 in the 8 s after each publication, ms | p99.9 before | From the publication to the first switch, s | To the last, ms more |
|---|---|---|---|---|---|
| 16,000 | First | 496, 327 | 14 | 4.4, 4.4 | 121, 24 |
| 16,000 | **Second** | 22, 21 | 61 | 1.0, 0.8 | 0, 9 |
| 24,000, at a load average of 150 | Second | 21, 207 | 133 | 1.1, 1.3 | 8, 8 |
| 32,000, the same, which saturated the nodes | Second | 86, 3,288 | 173 | 1.9, 2.7 | 15, 106 |

The two changes were not measured apart, but the hold cannot shorten a stall of the worker. **What remains:** on a saturated core, the follower's 0.35 CPU s come out of the worker's time, and the backlog
drains only when the load falls.

**The first table.** A node without a table now asks for the federation's embedder and downloads it at once, and no longer with all other nodes at the first publication. Loading it still takes the worker 0.2 CPU s,
before `/readyz` returns 200.
