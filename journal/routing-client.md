# The routing client at 300,000 decisions per second

## Problem

The target is p99 of 5 ms at 300,000 decisions/s on several machines, and p99.9 under 50 ms with no lost request when
one is killed or paused. The first run had p99 83 ms, about 350 ms in faults, and a backlog of 2 s at the start. Over
loopback, a paused node gave p99.9 of 21, 352 and 1,124 ms in three runs. We suspected a hedge storm, garbage
collection, or the network.

## The loopback tail: a saturated client

We counted attempts, CPU time, collections and sockets in each client process. One process on a busy Zen 5 core, TLS,
a node paused for half of the run:

| Calls/s | CPU time per call | Attempts per call | Open files | Time in collections, of a 10 s run | p50 in 2 s intervals |
| --- | --- | --- | --- | --- | --- |
| 2,400 | 212 us | 1.007 | 120 | 0.04 s | 3 to 8 ms |
| 4,300 | 196 us | 1.007 | 255 | 1.3 s | 7 to 669 ms |
| 7,000 | 220 us | 1.006 | 290 | 4.8 s | 1,414 to 6,337 ms |

- **There was no hedge storm.** That was the wrong guess.
- **A call cost as much in a backlog as alone:** its own write, read, TLS records, timer and future. At half of its
  capacity the process needed as long to drain a stall as the stall had lasted, and longer with a slower core.
- **A stall made more work.** Each waiting call wanted its own connection, at 5 to 8 ms of CPU time per handshake on a
  busy core, mostly in OpenSSL 3.0.
- **Garbage collection amplified the backlog, but did not cause it.** At 5,500/s, `gc.disable()` lowered p99 during
  the pause from 2,523 and 3,178 ms to 1,418 and 882 ms.

The pause was only one trigger. On a quiet Zen 3 machine, in the original layout (16 clients at 2,400/s, 4 nodes), the
cold start had p99 of 630, 387 and 486 ms, and the next 3 s still had 938, 209 and 395 ms.

The old generator also spun between arrivals, and did not check that it had started on time. It now sleeps on a
timerfd, and refuses a late start.

## Decision: make a call cheaper when the process is behind

The calls of one loop iteration go to one node, pipelined in one write. All calls share one timer, and run from
callbacks without a semaphore. The node already joins consecutive replies, so both sides and the network get cheaper
under backlog. In a closed loop a call takes about 65 us of CPU time alone, 17 us among 8, and 11 us among 32.

Three clients against two nodes on busy cores, two runs each. At 15,000/s the paused half overloads the other node, so
the table shows the first 4 s, with the cold start.

| Client | Calls/s per process | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Old | 5,500 | 610; 964 | 1,470; 2,400 |
| New | 5,500 | 0.39; 0.34 | 16; 14 |
| New | 15,000 | 0.79; 0.94 | 41; 59 |
| New, each call to the next node (`no-runs`) | 15,000 | 4.3; 7.4 | 46; 195 |
| New, one request per connection (`no-pipelining`) | 15,000 | 7,597; 6,453 | over 9,800, with timeouts in one run |

The names are variants of `benchmarks/alternatives/client_variants.py`. In the original layout, p99.9 during a pause
is now 21.8 ms in all three runs, which is the hedge interval. Slots and a msgspec struct in place of instance
dictionaries and a named tuple then cut the cost among 32 from 13.0 to 10.7 us (the best runs on a busy machine).

Pipelining blocks requests behind a slow one. So feedback, which waits for the disk, and batches above 64 KiB have
connections of their own, and a connection that has been silent for a hedge interval is avoided.

We did not replace the event loop's TLS layer: `perf` gave it and OpenSSL about 12% of a call. We did not merge single
queries into batch requests, because a batch reply lacks most fields of a decision.

## The network's floor

The only separate machines that we had are small virtual machines on shared hosts, joined by user-space tunnels that
run on the machines' own cores. The C generator against nginx with a fixed reply, both with TLS, gives their floor:

| Load | p50, ms | p99, ms |
| --- | --- | --- |
| Five pairs of machines, 2,500/s each | 1.6 to 2.6 | 3.3 to 7.1 |
| The same, 20,000/s each | 2.2 to 11.6 | 5.8 to 66 |
| 30 machines to 16, 30,000/s in all | 2.6 | 9.4 |
| The same, 300,000/s | 5.3 | 37 |
| The same, against our nodes | 6.5 | 49 |

So 5 ms was out of reach there at any rate, and the tail had two parts that a client can influence: the packet rate,
and slow machines. Every load machine had nearly the same p99, so the tail came from the nodes' side. The hosts withheld
between 0.01 and 1.4 of a node's 4 cores, by the nodes' steal time.

## Fewer packets, and fewer turns for slow nodes

16 nodes with 2 workers, 60 client processes, 300,000/s, one run of 7 or 8 s per row. With coalescing factor `f`, new
calls wait until they are `1/f` as many as those in flight, or for 1 ms. With exponent `e`, a node that is slower than
the mean takes `(mean latency / its latency) ** e` of its turns.

| Coalescing | Turns | p50, ms | p99, ms | p99 of the median load machine, ms | Busy cores per node |
| --- | --- | --- | --- | --- | --- |
| None | Equal | 5.8 | 29.6 | 27.9 | 2.2 |
| 4 | Equal | 4.8 | 23.8 | 23.2 | 1.7 |
| 2 | Equal | 4.1; 4.1 | 22.4; 21.8 | 21.8; 21.8 | 1.5 |
| 1 | Equal | 4.4 | 22.0 | 21.8 | 1.6 |
| None | Equal, `hedge_seconds=0.005` | 5.1 | 19.5 | 19.0 | 2.2 |
| 2 | Skip a node whose oldest request is overdue | 4.1 | 16.5 | 14.8 | 1.5 |
| 2 | `e` = 2, average over 8 samples | 3.5 | 13.2 | 9.6 | 1.6 |
| **2** | **`e` = 4, average over 20 samples** | 3.1; 3.2 | 11.2; 10.5 | 7.8; 7.4 | 1.6 |
| 2 | `e` = 8, average over 33 samples | 3.2 | 10.2 | 8.4 | |
| 2 | `e` = 4 and skipping | 3.5 | 12.1 | 9.2 | 1.7 |
| 2 | The same, `hedge_seconds=0.005` | 3.4 | 11.6 | 8.8 | 1.6 |
| None | `e` = 4 and skipping | 4.1 | 13.1 | 11.4 | 2.1 |

Weighted turns halve p99. Skipping and a shorter hedge interval add nothing to them, so we kept neither. What remains
is the floor: a probe of 200 requests/s from each load machine to nginx, during the run with `e` = 4 and skipping,
had p99 10.7 ms beside the clients' 12.1. Pinning the clients made no clear difference (12.3 ms without).

Coalescing also helps over loopback at 300,000/s on 32 vCPUs, although it delays calls: p50 was 1.44 and 1.38 ms with
it (2.44 on a contended host), and 1.74, 1.54 and 1.92 without.

The prototype also counted a hedged attempt's 20 ms as a sample of its node's latency. A unit test showed that a node
then came back from a pause with 1/32 of its turns, so only replies count now. Suspension covers the rest.

On version 0.2.0 and fresh machines, three runs had p99 of 9.0, 8.0 and 8.7 ms beside a probe's 7.8, 7.5 and 7.8, and
p99.9 of at most 24 ms through a pause, a partition and a power loss. nginx alone at a tenth of the load had p99 6.0 ms.

A repetition at e64ecce, with the same client code on other machines, had p99 of 11.3, 10.2 and 9.1 ms beside the probe's
8.4, 8.4 and 7.6. Its third run had p99.9 of 52 and 53 ms in the partition and the power loss, which looked like slow
failover. The histograms of each load machine showed otherwise: one machine had 5,606 of the 5,798 requests over 50 ms in
those 18 s, and was as slow while all nodes were up between the faults. Its steal time was 0.61 vCPUs, against 0.01 and
0.12 in its earlier runs, and its probe to nginx slowed with it. Weighted turns avoid a slow node, but cannot help a slow
caller.

## Handshakes at a cold start

A busy or stalled connection makes the client open another. During a cold start all are both, and the handshakes
prolong the backlog. Now a node gets at most one such connection per second. Three clients at 17,000/s with 14 nodes'
URLs, p99 in ms of four runs:

| Rule | 0 to 0.5 s | 0.5 to 1 s |
| --- | --- | --- |
| `unlimited-growth` | 222; 173; 145; 169 | 195; 121; 1.0; 1.0 |
| One per second | 140; 132; 146; 143 | 2.6; 1.3; 1.7; 30 |

The rest is the first handshake with each node, and the backlog that it leaves at 90% utilization.

## Suspension

A node that missed one hedge interval was avoided for 0.5 s, and so was a node that switched tables a few milliseconds
after another. The suspension now starts at 25 ms and grows with the duration of the failure. We expected a gain, and
could not show one above the noise: p99 was 12.1 ms with `long-suspension` against 10.0 to 11.2 on separate machines.
It stays because it bounds how long all traffic goes to the first node that has a new table.

## A test that failed once

`test_clients_lose_no_request_when_a_node_fails` had failed once and then passed 20 times. We ran its body in a loop on
one core, beside busy processes. A hedge timer that fired late was postponed by the call's whole age, on the theory that
the client, not the node, was behind. Under CPU contention every timer is late.

| Rule for a late timer | Busy processes | 200 calls with one of two nodes paused; the timeout is 10 s |
| --- | --- | --- |
| Postpone without a limit (an early version) | 8 | Timed out in 9 of 9 runs |
| Postpone until half of the timeout | 8; 24 | 3.1 to 5.5 s; 4.0 to 9.95 s |
| Postpone once, by a quarter of the hedge interval | 40 | 0.3 to 0.8 s, no failure |

The output of the original failure was not kept, so this is the only cause that we could reproduce, not a proof. One
postponement is enough for its purpose, which is to read the replies that arrived during the stall.

## One connection class

`AsyncRouterClient` and the gateway's `HttpClient` each had a protocol class around llhttp. Both now use
`http.client.connection.ClientConnection`, which holds a queue of pending replies. A streaming reply and a failover attempt
are its two kinds of reply. Their pools stay separate: one pipelines and limits its growth, and the other gives each request
a connection.

## Texts and feedback on separate machines

The target was 300,000 text decisions/s with feedback on a tenth on 24 worker cores, through a power loss and a new table, with no
lost request or grade and a p99.9 within twice that of nginx. [failover.md](../docs/performance/failover.md) has the final setup
and figures. The first attempt, on 8 nodes with 4 vCPUs, met only the part about losses, and at 120,000/s.

At 200,000/s a node's 4 vCPUs were 92% busy: two thirds of a core for each of 3 workers, one core for the tunnels, and 10% taken by
the host. That is 80 µs of worker time per decision, about three times the cost over loopback. 66 clients spread over 24 workers
leave few requests for each read, which is the likely cause; it was not profiled.

| At 120,000/s | Failed requests of 2.4 million, in each run | p99.9 during the event, ms |
| --- | --- | --- |
| A node that replied `overloaded` is not asked again | 403; 3,870; 2,074; 0 | 703; 866; 858; 221 |
| It is asked again, every 50 ms for 1.5 s (chosen) | 0; 0; 0 | 643; 696; 368 |

Retries add to an overload. But this one lasts about a second, and each client has at most
512 active calls. Under a lasting overload of 300,000/s, one run each, 31,914 decisions failed with the old rule and none with the new
one. The error of each failed call was not recorded in the first three runs; the nodes' counters showed almost only shed requests.

Batches of 16 texts at 300,000/s, with the old rule, did worse than single texts: over 60% of the calls failed. A rerun on one machine found [a cause](bug-overload-starves-queued-calls.md).

For comparison, release 0.2.1 answered 300,000 ready vectors/s without feedback on 16 such nodes with 2 workers each. None of 37.8
million requests failed. p99 was 9 to 11 ms, and p99.9 during a pause, a partition or a power loss 16 to 53 ms.

## The 600 ms tail: the new table, not the power loss

The second attempt gave each node 8 vCPUs, of which its processes may use 3. All runs in this section are at 300,000 texts/s with
feedback on a tenth, one run for each row. The hosts withheld 0 to 5 of a machine's vCPUs, so nginx's own tail varies too.

Each node blends a new table by itself, so the nodes switched up to 1.4 s apart. When the first had switched, every client
discarded the other nodes' replies and sent all traffic to that one. A publication alone, without any failure, shows it:

| Client | p99.9 before, ms | p99.9 in the 5 s after the publication, ms | nginx in those 5 s, ms |
| --- | --- | --- | --- |
| `highest-version-only` | 49 | 553 | 66 |
| **A busy client also accepts the previous version, for 10 s** | 51 | 49 | 79 |

A client counts as busy with more than 8 queries in flight. That count rises as soon as the current nodes fall behind, so it needs
no knowledge of their capacity. A caller that sends one query at a time cannot overload a node, and keeps the strict preference.
The price is that a busy caller may see the two versions alternate for a moment. We rejected two other designs without building them:

| Design | Reason |
| --- | --- |
| All nodes switch at an agreed time. | It delays every table and retirement. With 8,000 nodes, the downloads alone are seconds apart. |
| Accept old replies only once the current nodes miss a hedge interval. | By then all traffic has gone to one node for 20 ms, which leaves it about 100 ms of work. |

## The steady tail: handshakes, feedback groups and the tunnels' cores

With the version rule in place, the first run still had a p50 of 26 to 49 ms and a p99.9 of 255 to 323 ms with all nodes up, against
40 ms for nginx. Profiles of the nodes showed three costs on the workers' cores:

| Cost | Share | Change |
| --- | --- | --- |
| TLS handshakes, in steady traffic. Any stall of 20 ms, or 8 unanswered requests, opened one more connection per second and node. | 6% | A connection must stay deep for a second, or be silent for 10 hedge intervals. |
| Feedback in groups of about 6 rows | 21% of the samples, with waits | [Groups fill for longer.](feedback-commit.md) |
| The tunnels' interrupts and kernel threads, which run on two particular vCPUs | 11% | The benchmark gives the workers three other vCPUs. |

Together, and with 64 client processes instead of 80, they gave a p50 of 10 ms and a p99.9 of 51 ms. Only the first was also measured
alone. The rows below ran one after another:

| Client | p50, ms | p99.9, ms | nginx's p50 and p99.9, ms | Cores that the nodes used, of 24 |
| --- | --- | --- | --- | --- |
| **Chosen** | 7.7 | 76 | 4.1, 52 | 17.0 |
| The old rules for opening connections | 12.3 | 81 | 5.7, 59 | 17.8 |
| Calls wait up to 3 ms for a shared write, instead of 1 | 7.7 | 65 | 3.0, 41 | 17.2 |
| The same, with coalescing factor 1 | 10.5 | 49 | 4.3, 52 | 16.5 |
| **Chosen** | 8.0 | 35 | 3.5, 24 | 17.4 |

So the few requests per read, which we had blamed, cost little. On slower Zen 3 machines, with the power loss and the new table, waiting
4 ms did help a little: p99.9 was 76 and 50 ms, against 95 and 63 ms in alternating runs with 1 ms. nginx had 37, 23, 39 and 27 ms. A
first run with 1 ms, on more contended hosts, had 203 ms against 122. The wait is now half of the mean latency, from 1 to 4 ms, which
leaves fast networks unchanged.

A worker also loaded its table and embedder only for its first request. Meanwhile the one worker that `/readyz` had reached took most
connections, and stayed 97% busy beside two at 62%. Workers now load the table as soon as it exists. They then differed by less than
10 points, and the p50 of the first 2 s fell from 97 to 15 ms.

## 300,000 texts a second through a power loss, before the flush per reply

Eight nodes on 24 cores answered **300,000 text queries a second, with feedback on every tenth,** while one machine lost
power and a new table was published. None of 24 million requests failed, no answer was wrong, and all 2.4 million grades were
stored. During that event, p99.9 was 82 ms (42 to 137), which is 1.9 times (1.3 to 2.3) that of nginx on the same machines.

These runs predate the flush before each reply, which costs a quarter to a half of the nodes' rate, and the [hold](table-hold.md) with which busy nodes
switch tables together. On three nodes of one machine, they switched a median of 17 ms apart (`python -m benchmarks.routing.publication --texts TEXTS`).

### Setup

Single questions go through `AsyncRouterClient` to nodes with TLS, a blend, exploration and the audit log. The table comes
from 400 simulated firms and has 14 models. The texts are real questions, and one in 200 follows a pasted document. Arrivals
are an open-loop Poisson process, latency counts from the scheduled time, and every answer is checked.

All machines are virtual, with 8 vCPUs of an AMD EPYC (Zen 3) on shared hosts. Each node has 3 workers, and all of its
processes are pinned to 3 vCPUs. Sixteen other machines run 4 client processes each. User-space tunnels with a round trip of
about 2 ms connect them, and use the remaining vCPUs. Speeds vary between such machines, by up to a factor of two, and between
runs.

The control is a C load generator that sends 8,000 of the same requests a second to nginx on the surviving nodes' machines,
during the same run. nginx returns a fixed reply over TLS, so the control shows what the network and the busy hosts cost.

### Results

The table gives the median and the range of four runs of 20 s. After 10 s, a different machine in each run stopped answering and
lost its unflushed writes. The table was published a second later.

| Interval | p50, ms | p99, ms | p99.9, ms | p99.9 of nginx, ms |
| --- | --- | --- | --- | --- |
| First 2 s, with all TLS handshakes | 15 (11 to 20) | 211 (176 to 278) | 294 (265 to 395) | 29 (20 to 36) |
| All nodes up, 8 s | 10 (8.2 to 13) | 33 (24 to 45) | 49 (32 to 63) | 39 (19 to 129) |
| Power loss and new table, 5 s | 14 (11 to 17) | 58 (32 to 72) | 82 (42 to 137) | 55 (18 to 79) |
| Seven nodes, 5 s | 13 (10 to 16) | 46 (31 to 60) | 68 (42 to 83) | 44 (28 to 53) |

With all nodes up, they used 20 of their 24 cores. At that load, a node needed 1.5 to 3.8 s to blend and serve the new table.
In one run with no other load, nginx took 300,000 requests a second on this network with a p99.9 of 127 ms.

## Repeating it on several machines

On several machines, serve that federation and start each node with that blend and one token file. Each load machine then runs
this command, with its own `--seed` and a common `--start-time` about 20 s ahead:

```sh
python -m benchmarks.routing.failover --urls https://HOST:PORT ... --token TOKEN --ca-certificate ca.pem \
    --table TABLE_FILE --texts TEXTS --blend benchmark.blend --feedback-interval 10 \
    --rate 18750 --cpus 2 3 4 5 --seconds 20 --seed 1 --start-time UNIX_TIME --output 1.npy
```

Publish with `fedrouter admin table republish`, so that the expected answers stay the same. For the control, run a second copy
with `--control` and nginx's URLs. Then collect the outputs and the nodes' feedback files:

```sh
python -m benchmarks.routing.failover --report *.npy --split 2 10 15 --feedback-files FILE ...
```

The control needs nginx, a C compiler and libssl's headers. That run suggested one worker per 12,500 texts a second, with many clients, TLS and feedback.

## 300,000 decisions a second on one machine

`benchmarks.routing.publication` sent texts in batches of 32 to one-core nodes with a blend, on 32 virtual CPUs that also ran the load generators. Every decision was flushed and checked.

| Offered | Nodes | Served | p50, ms | p99.9, ms | Failed | Spread of a switch |
|---|---|---|---|---|---|---|
| 200,000, steady | 20 | 199,456 | 7.2 | 39 | 0 | |
| The same, in three publications | 20 | 199,172 to 200,692 | 5.5 to 8.3 | 31 to 89 | 0 | 29 to 48 ms |
| 300,000, steady | 21 | 300,392 | 5,900 | 8,600 | 3 | |
| The same, in three publications | 21 | 276,740 to 299,684 | 4,700 to 5,900 | 7,100 to 9,800 | 233 to 5,289 | 67 to 89 ms |

No decision was wrong. At 300,000 the machine is saturated, and the queue stays at several seconds. A call then took 900 µs of the generators' CPU time instead of 400, so they may be the limit.
These are single runs. An earlier one at 300,000, beside other work, was worse: up to 13,474 failures in a publication.
