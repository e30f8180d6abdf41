# Several workers

## Problem

Eight workers reached 58% to 75% of eight times one worker, against a target of 85%. The suspects were shared cache
lines, audit writes to one directory, uneven connections, the load generators and the machine.

## The machine is the limit

The benchmark machine has 32 virtual CPUs on a shared host. It hides their topology, so we can only suppose that busy
ones come to share cores and caches. We removed the suspects in turn:

| Experiment, Zen 3 | Share of linear |
| --- | --- |
| One node with 8 workers | 0.75 |
| 8 separate nodes on the same CPUs: no shared memory, directory or socket | 0.77 |
| nginx with 8 workers | 0.66 |
| A Python loop without I/O, in 8, 16, 24 and 32 processes (another run) | 0.77; 0.78; 0.72; 0.64 |
| One node, with 8 generators in place of 16 (that run, twice) | 0.78; 0.92, from a slower single worker |

Processes that share nothing scale no better, and six later runs put the node at 93% to 99% of the separate
nodes. The machine takes the rest. The
suite now reports the separate nodes beside the workers. We had no machine with dedicated cores.

## Connections

The benchmark's 1,024 connections hid a real defect. `SO_REUSEPORT` assigns connections by a hash, and a pipelining
client opens one or two. With as many connections as workers, a third of the workers get none.

| Option | Verdict |
| --- | --- |
| A BPF program that picks the socket | Needs privileges to keep state |
| Pass each accepted descriptor to the worker with the fewest | A paused worker would keep attracting them |
| **One socket; a worker accepts only while it has the fewest** | Needs one shared count per worker |

A worker that has too many pauses for 1 ms. After 10 such pauses without progress it accepts anyway, so a paused or dead
worker no longer strands its share of new connections until it is replaced.

`python -m benchmarks.alternatives.node_variants`, with 4 workers and 8 connections at 600,000 pipelined requests/s on
a busy host, which is about their capacity:

| Assignment | Refused, thousands of 1,500 | p99, ms |
| --- | --- | --- |
| `SO_REUSEPORT` | 529; 489; 202; 506 | 93; 84; 53; 118 |
| **Fewest connections** | 122; 95; 107; 46 | 60; 31; 32; 11 |

The cost is that Python accepts the connections, not libuv. With a new connection for each request, `wrk` gets 6,600 to
10,300 replies per second where it got about 13,000. Both of our clients keep their connections open.
