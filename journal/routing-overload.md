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
| The same, for at most the serving time (**chosen**) | 2 | 0.91 to 0.94 | 1.2 to 1.5 s |
| | 4 | 0.75 to 1.07 | 1.9 to 3.7 s |

Goodput and memory hold. The refusals are not prompt under pipelining: the backlog waits in the sockets, and libuv
reads up to 8 MiB from one connection before it turns to the next. Clients that do not pipeline cannot build such a
backlog, because it is bounded by their connections.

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
