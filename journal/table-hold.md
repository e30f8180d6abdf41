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
| **The follower stores and prepares the table, and holds it until a request requires it or a timeout ends** | No change to the protocol or the client |

The first node's timeout raises its clients' `min_table_version`. Each worker notes the highest such value in its counters, on the cache miss that a new value causes anyway, and the other followers
poll that every 2 ms. The timeout is 4 s from the table's arrival, and at least 2 s from the end of the preparation. It is rounded up to a whole second of the wall clock, so nodes with synchronized
clocks mostly need no release, and others lose nothing.

A node holds only while it makes over 1,000 decisions a second per worker and its callers require its current version. So a quiet node, a gateway and an in-process `Router` switch at once.
The price for a busy node is up to 5 s more until a table or a retirement takes effect, and its follower's other upkeep waits as long. Blocks are not delayed. Masking a retired model during
the hold was rejected, because a decision would no longer follow from its version.

## Measurements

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
