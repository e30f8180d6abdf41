# Overload and failover

## Problem

At twice its capacity a node should refuse promptly and keep 80% of its goodput. If a refusal costs the fraction `r`
of a decision, then answering everything at twice the capacity leaves a goodput of `(1 - 2r) / (1 - r)`. So both goals
together need `r <= 1/6`.

We guessed that a refusal would be nearly free. It is not: the request must still be read and answered, and the
operating system is half of the total cost. For single queries `r` is about 0.35 when they are pipelined, and above 0.5
when they are not. The two goals conflict, and the node needs a rule for the split.

## What we tried

The trigger is a count, not a time: more than 2,048 queries in three loop iterations in a row. A time limit would
refuse requests after every pause of the process, when there is no overload at all.

One worker, open loop on 32 connections. The first two rows ran on a busy machine, so only their ratios count.

| Rule | Offered, as a multiple of the peak | Goodput, of the peak | p99 |
| --- | --- | --- | --- |
| Refuse all of the excess, one request at a time | 4.8 | 0.59 | 4.0 s |
| Refuse pipelined runs in bulk, for at most 0.3 of the serving time | 1.8 and 3.6 | 0.92 and 0.96 | 2.0 and 3.7 s |
| The same, for at most the serving time | 2 | 0.91 to 0.94 | 1.2 to 1.5 s |
| | 4 | 0.75 to 1.07 | 1.9 to 3.7 s |

Goodput and memory hold. The refusals are not prompt under pipelining: the backlog waits in the sockets, and libuv
reads up to 8 MiB from one connection before it turns to the next. Clients that do not pipeline cannot build such a
backlog, because it is bounded by their connections.

## Making the refusals prompt

With compiled parsing and replies, a pipelined query costs 3 to 5 us, a third of a separate one. Twice the closed-loop
peak is now simply served. Beyond the pipelined peak, refusals still took a second, for three reasons that a log of
iteration sizes and a profile showed.

| Cause | Change |
| --- | --- |
| Much of the backlog waits in the senders' buffers. An iteration that refused all it could read looked like the end of the overload. | Shedding continues until an iteration holds at most 512 queries. |
| A backlog leaves the CPU's caches, and then a refusal costs 2 to 4 us, half of it in the kernel. The state sustains itself. | Start early, at 2,048 queries. |
| Refusals were limited to the serving time. | Twice the serving time. A third of the pipelined peak is about the closed-loop peak. |

One Zen 5 core with a closed-loop peak of 70,000 to 100,000/s, on a busy machine. Each cell lists goodput in thousands
per second, and p99 of the 503 replies in ms.

| Rule | 250,000/s offered | 350,000/s offered |
| --- | --- | --- |
| Start at 4,096, drained at 512 | 116, 110; 227, 33; 140, 109 | 60, 995; 129, 456; 65, 606 |
| Start at 2,048, drained at 256 | 68, 39; 250, none; 96, 37 | 54, 12; 61, 229; 145, 27 |
| **Start at 2,048, drained at 512** | 101, 30; 233, 23 | 121, 47; 271, 36 |
| nginx with a fixed reply, which refuses nothing; p99 of its replies | 91, 3,482; 68, 4,422 | 65, 5,607; 68, 5,362 |

We guessed that receive buffers of 1 MiB would reveal the backlog sooner. They only made it colder: goodput fell in
three of four pairs of runs.

A query that is not pipelined is no longer refused. nginx shows that reading and answering it are three quarters of its
cost, so a refusal would shorten no one's wait by much, and the connections bound that backlog.

For batches the conflict remains, since receiving the body is over a third of the cost. They keep a limit of a quarter
of the serving time, which favors goodput. Refusing at the head and closing the connection would be cheaper, but would
fail the other requests on that connection without a reply. Batches were later [routed in slices](routing-text.md), and are
now refused by the size of those that wait.

With 5,000 connections, 799 requests that were not pipelined still got 503. A connection's first request took the path for
pipelined ones, because its head's size was not yet known. Now only a run of at least two requests is shed.

## The client made overload worse

The first `AsyncRouterClient` opened a connection whenever none was idle, and closed the loser of a hedged request.
It passed every test on plain loopback. With TLS at 4,000 requests/s from a cold start, each waiting request began a
handshake, the handshakes delayed the replies past the hedge interval, and the hedges began more handshakes.

| Version | Failed, of about 40,000 |
| --- | --- |
| Late replies return their connection to the pool, and suspended nodes are hedged to only after 240 ms | 39,383 |
| Also at most 2 handshakes at a time and 256 connections per node, with a queue | 0 |

The first row was our guess at the cure, and did not help by itself. It stays, because it avoids doubling the load when
every node is slow.

The clients use sockets and httptools directly. On one machine, a round trip took 185 us with a bare socket, 245 us
with `RouterClient` and 715 us with HTTPX.

## Two more collapses, on separate machines

16 nodes with TLS served 80 client processes on 40 machines, each process at 3,750 requests/s.

1. Almost every request failed. A client that started behind found each hedge timer expired, and so each call tried
   all 16 nodes. Hedges now back off by a factor of 4, and a timer that fires late postpones the hedge.
2. Then about a quarter of the load machines kept up, and 5.4 of 10.5 million requests timed out. We inferred that
   each of the thousands of waiting calls still cost timers and wake-ups. Now at most 256 calls are active, and the
   rest wait on a semaphore. On one machine, with a generator that starts several seconds behind at 6,000 requests/s,
   that lowered the timeouts from 26,802 to 5,199 of 60,000, and the backlog drains.

A third run, with 125 processes at 2,400 requests/s each, lost none of 9.0 million requests through a pause and a
power loss. It changed both the code and the load per process, so it does not measure the semaphore by itself. Its p50
was 33 ms or more, which is above the hedge interval of 20 ms, so hedges probably still added load. The hedge interval
now follows the observed latency: see [routing-latency.md](routing-latency.md).

No reply was wrong in the last two runs. The unit tests on a simulated clock could find none of this, because there an
attempt costs the client nothing.
