# Where a gateway request's time goes

**Problem.** With all its durable writes, the gateway answered about 840 requests of 1 KB a second on one core, 4% of nginx. The aim is a quarter of nginx with a budget and keys, about 200 µs a request.

All figures are from one vCPU of a 32-vCPU Zen 5 virtual machine, while other work kept its load average between 30 and 50. CPython is 3.11 without profile-guided optimization. One version's rate varies by a third
between runs, so changes were also judged by counts, which do not vary: bytecodes and calls from `sys.settrace` on the event loop's thread, system calls from `strace -c`, and context switches from `/proc`.

## Before

`benchmarks.gateway.cpu_per_request`: 16 callers in a closed loop, a budget, 4,000 keys, 2,000 matters, SQLite. The limit is nginx's time in the same run, which is four system calls on two sockets, plus one embedding and
decision, plus three flushes of 90 µs of CPU time shared by 16 requests.

| For each request | Measured | Limit |
|---|---|---|
| Wall time at full load | 1,558 µs | |
| CPU time | 1,413 µs, so the core computes 91% of the time and waits for flushes in the rest | 31 + 35 + 17 = 83 µs |
| The event loop's thread | 1,059 µs | |
| The threads of the usage log, the audit log and the store | 148, 109 and 78 µs | |
| By `perf`: the interpreter, the kernel, Numba kernels, all else | 58%, 28%, 3%, 11% | |
| Bytecodes and Python calls | 17,900 and 680 | |
| Context switches | 13 | 0.4 |
| `getpid`, `pread` and `pwrite` of shared memory, socket calls | 7, 6, 4 | 0, 0, 4 |
| Resumptions of the request's task | 7 | |
| Latency at 30 requests a second: median, slowest 1% | 4.5 ms, 15 ms | nginx 1.0 ms, 3.3 ms |

The slowest requests wait for three flushes in sequence, each 0.3 ms on a quiet disk and several ms beside other writers. PostgreSQL takes 1,649 µs, of which its thread has 383. A lone caller takes 2,568 µs on SQLite and 6,069 on PostgreSQL.

| Bytecodes | Where |
|---|---|
| 3,700 | Reading the answer, and pricing it three times: for the estimate, for the record, and once more for nothing |
| 2,200 | Decoding the request, its restrictions and its profile |
| 2,100 | HTTP on both sides |
| 2,000 | The decision of one row, its audit record and its ID |
| 1,500 | The budget: three reservations are priced |
| 1,200 | Circuits and conversations in shared memory |
| 1,000 | Selecting the capable models and the preferences |
| 800 | Waiting for three flushes, each request by itself |

No function has over 3% of the samples, and a bytecode takes 40 ns, four times its time in a tight loop. So the work is spread over so much code that it runs cold, and only removing most of it helps.

Chats (`benchmarks.gateway.chats`, 100 requests a second) took 14.9 ms of CPU time each against nginx's 3.7, which saturated the core: tokens were 12 ms late at the median and up to 304 ms.

## The run with 38 requests a second

It is the first repetition in a new checkout, and recurred there with 48 against 1,120 in the second. Numba compiles the kernels in a thread of the worker, on the same core, and the worker meanwhile runs their Python sources.
The benchmarks now wait for that to end.
`/readyz` reports it. Making the gateway unready instead would take a small firm's only gateway out of service for a minute.

## What changed, and what each change gained

The gateway and the LiteLLM plug-in still run the same `RoutedRequest`. No rule has a second implementation, except that typed decoders read a stream's mere increments, as one did before. A test compares them with the general reader.
Old and new readers and profiles were also compared on 120,000 generated inputs. They differ only for streams that mix two APIs' usage fields, and for increments that also carry reasoning or another API's fields.

| Change | Gain by itself |
|---|---|
| The requests of a few loop iterations share one embedding call, one decision call and one wait for both logs (`decide_group`) | Bytecodes in the engine and the logs from about 2,300 to 800. A task resumes 4 times, not 7 |
| A group fills while iterations add to it (`SharedStep`). CPU µs without waiting, waiting one idle iteration, and waiting four, in three alternating runs | 717, 767, 705; 484, 630, 520; 473, 548, 466. Context switches from 7.7 to 3 |
| The prompt is cut out of the body, and the rest is decoded once for each distinct value of up to 512 bytes | 1,270 to 250 bytecodes. A request with tools or a unique `seed` misses that cache, and takes 1,400 |
| `ModelPool` caches the capable models and the limits of a reservation | 880 to 270 |
| Usage is read and priced only as far as it has fields, and twice instead of three times | 3,700 to 1,200 |
| Shared memory through `mmap` once a block is allocated, and circuits cached by their marker's bytes | 1,060 to 340, and no system call, each of which had offered the interpreter's lock to another thread |
| A known head with a new length takes the server's short path | 890 to 350 |
| The process ID is read at a fork | 7 system calls |

A group fills for at most 4 ms. With 8 ms, five alternating runs gave 0.97 to 1.30 times the rate, 1.05 at the median, which is not worth the latency.
A request that may probe an open circuit ends its group, so that only one request probes. With a shared store, an answer's record waits for the next write of the local log, unless its commit takes over 20 ms.

**Tried without gain.** Debian's CPython with profile-guided optimization: 401, 451, 356 and 490 µs against 537, 418, 368 and 440. Huge pages for `malloc`: the same noise. Zero-filling the usage log in advance cuts a flush from 90 to 55 µs, which is
5 µs a request, and was not built: on a file system with a journal it also needs `fdatasync`, and the simulation of power loss goes by a file's size.

## After

The same traffic, once each key and label has been seen. Alternating runs, in requests a second:

| | Before | After | nginx |
|---|---|---|---|
| The token alone, SQLite | 758, 831, 642 | 1,250, 1,414, 2,074 | 20,700, 12,000, 22,400 |
| A budget and keys, SQLite | 588, 663, 531 | 802, 1,185, 1,184 | |
| A budget and keys, PostgreSQL | 322, 454, 323 | 703, 877, 952 | |

A request has 8,200 bytecodes, 269 calls and 3 to 4 context switches. **The aim of 200 µs is missed by a factor of two to three.** Timers inside a worker that took 434 µs a request, in groups of 8:

| µs | For |
|---|---|
| 103 | Embedding (48) and deciding with the audit record and the ID (55). Even a small group takes about 190 µs in each |
| 71 | The two logs' threads: three flushes a group |
| 21 | The store's thread. It is about 50 with keys and labels, whose totals are nearly one row a request |
| 35 | The two socket writes |
| 37 | Decoding and the profile |
| 55 | The estimate, reading the answer, its record and its turn |
| 112 | The socket reads, HTTP, tasks, futures and the event loop |

So 230 µs are spent outside the gateway's own rules, and nginx takes 30. The core computes 90% of the time with 16 callers and 100% with 128. Reaching the aim needs larger groups than 16 callers give, and about half of the remaining interpreted
code gone, of which no function has 2%.

## PostgreSQL

A commit took ten round trips through SQLAlchemy and psycopg, and a timer thread. Each round trip ends in a sleep, after which its code runs cold.

| CPU µs of a transaction | 1 record | 16 | 128 | Lookup of a turn |
|---|---|---|---|---|
| Before, two runs | 2,595; 2,126 | 2,820; 1,983 | 6,488; 6,597 | 1,553; 1,165 |
| Rejected: the five inserts as one statement, with one watchdog thread and cheaper sums | 2,193 | 2,420 | 4,537 | |
| **The whole transaction as one libpq pipeline** | 494; 642 | 792; 1,041 | 2,645; 3,116 | 298 |

The wrong guess was that the statements cost the time. It was the round trips, and six remained. The pipeline assumes that its records are new and that no erasure is, and SQL checks both, so a wrong assumption rolls back and the ordinary procedure runs.
Several statements in one string would be simpler, but need literals, and PostgreSQL would log the clients' names with any error. A lone caller still costs 1.9 times as much as on SQLite, 3,382 against 1,760 µs: 900 are the commit,
and the rest is polling of the store and colder caches after the longer wait. With 16 callers the core idles a third of the time, because a commit takes 4 ms.

The watchdog thread exposed an old race: the supervisor lost SIGTERM whenever a thread from before its start received it.

## Streams

An event cost 400 bytecodes in the socket's callback, and more through its task. It now costs 205. At 60 chats a second, in two runs:

| Proxy | CPU ms a request | Added ms, median |
|---|---|---|
| nginx | 3.9, 4.3 | 4, 6 |
| `benchmarks.alternatives.bare_relay`, which only copies bytes | 3.8, 4.1; in another run 1.4 times nginx | 6, 22 |
| The gateway, woken for each event | 13.4, 12.7 | 25, 39 |
| Sleeping for the rest of each 4 ms | 11.8, 10.3 | 30, 19 |
| Of each 10 ms | 10.1, 9.6 | 40, 48 |

The period is 5 ms. It saves CPU time but adds no capacity, because a saturated loop gathers its events anyway. Writing an iteration's events in one run saved 5% more. **The aim of 1.5 times nginx is missed:** it leaves 2 ms beyond the bare relay, while the flushes and
the store take 1.4, a request's own work about 2, and its 140 events about 2. Decoding and profiling a chat take 0.2 ms in a tight loop and 0.9 ms here, since every step runs cold between bursts of system calls.

At 300 chats a second on two cores, all are answered, at 7.0 to 8.0 ms each, so the cores are saturated. A request needs about 18 iterations of the loop, which then grow long, and the added p99 is 310 to 680 ms
against an aim of 50. nginx had 98 to 540 ms in the same runs. Three runs on SQLite at 60 a second had one pause of 130 to 440 ms. A watchdog that dumps all stacks after 80 ms saw none in a further minute, so the cause is unknown.

Collections with a threshold of 100,000 objects stopped all streams for up to 220 ms. The young generations now hold a few thousand objects, and a closed connection is no cycle.
For a prompt of 300 KB, 28% of the time removes whitespace for the conversation's hash, and 18% folds the text for its digest. A kernel for either is the next step.

## Overload

A refusal costs about 28 µs, half of it two system calls. At three times the capacity there are two for each answer, so an answer of 320 µs leaves a share of (320 − 84) / (320 − 28) = 0.81, as measured. 90% would need 15 µs. Writing refusals in one run (shares of 0.69 to 0.87) and
48 starts an iteration (0.67 to 0.92) did no better than neither (0.73 to 0.99).

The faster worker broke the old rule for admission. Waiting until the oldest request was 0.5 s old let 8,000 connections open, the share fell to 0.36, and the later limit of 32 queued requests refused 64 callers in a closed loop. Both limits are now times, at the queue's measured rate.
The answers' p99 fell from about 1.8 to 0.75 s.

## The report page

It took 8 s of a worker's CPU time at 1.2 million totals, partly under the interpreter's lock. It is now built in a child process, which adds about a second of imports and makes it no cheaper. With a nice increment of 10 it timed out on a busy machine.

## On an idle machine

Three alternating runs of `benchmarks.gateway.overhead` at 1 KB, on one core of a machine that ran nothing else, gave 2,300, 2,351 and 1,586 requests a second. Release 0.3.4 gave 726, 810 and 793,
and nginx 17,456 to 24,245. That is 2.9 times the release at the median, and a tenth of nginx. In the same runs, `benchmarks.routing.throughput` gave 49,599, 42,844 and 46,865 vectors a second,
against 50,808, 45,745 and 48,710 for the release. So the node is about 4% slower than before the linear term.
