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

[Slices](gateway-stream-scheduling.md) have since replaced this sleep. Its period was 5 ms. It saves CPU time but adds no capacity, because a saturated loop gathers its events anyway. Writing an iteration's events in one run saved 5% more. **The aim of 1.5 times nginx is missed:** it leaves 2 ms beyond the bare relay, while the flushes and
the store take 1.4, a request's own work about 2, and its 140 events about 2. Decoding and profiling a chat take 0.2 ms in a tight loop and 0.9 ms here, since every step runs cold between bursts of system calls.

At 300 chats a second on two cores, all are answered, at 7.0 to 8.0 ms each, so the cores are saturated. A request needs about 18 iterations of the loop, which then grow long, and the added p99 is 310 to 680 ms
against an aim of 50. nginx had 98 to 540 ms in the same runs. Three runs on SQLite at 60 a second had one pause of 130 to 440 ms. A watchdog that dumps all stacks after 80 ms saw none in a further minute. [The descriptor table](#pauses) explains that.

Collections with a threshold of 100,000 objects stopped all streams for up to 220 ms. The young generations now hold a few thousand objects, and a closed connection is no cycle.
For a prompt of 300 KB, 28% of the time removes whitespace for the conversation's hash, and 18% folds the text for its digest.

## Overload

A refusal costs about 28 µs, half of it two system calls. At three times the capacity there are two for each answer, so an answer of 320 µs leaves a share of (320 − 84) / (320 − 28) = 0.81, as measured. 90% would need 15 µs, or [cheaper answers](#overload-in-batches). Writing refusals in one run (shares of 0.69 to 0.87) and
48 starts an iteration (0.67 to 0.92) did no better than neither (0.73 to 0.99).

The faster worker broke the old rule for admission. Waiting until the oldest request was 0.5 s old let 8,000 connections open, the share fell to 0.36, and the later limit of 32 queued requests refused 64 callers in a closed loop. Both limits are now times, at the queue's measured rate.
The answers' p99 fell from about 1.8 to 0.75 s.

## The report page

It took 8 s of a worker's CPU time at 1.2 million totals, partly under the interpreter's lock. It is now built in a child process, which adds about a second of imports and makes it no cheaper. With a nice increment of 10 it timed out on a busy machine.

## On an idle machine

Three alternating runs of `benchmarks.gateway.overhead` at 1 KB, on one core of a machine that ran nothing else, gave 2,300, 2,351 and 1,586 requests a second. Release 0.3.4 gave 726, 810 and 793,
and nginx 17,456 to 24,245. That is 2.9 times the release at the median, and a tenth of nginx. In the same runs, `benchmarks.routing.throughput` gave 49,599, 42,844 and 46,865 vectors a second,
against 50,808, 45,745 and 48,710 for the release. So the node is about 4% slower than before the linear term.

## Pauses

The guesses were the interpreter's lock, a collection, a page fault and a checkpoint. A watchdog that dumps all stacks after 20 ms found the event loop in `accept`, with 513 descriptors open. Linux doubles a process's descriptor table when it is full,
and in a process with threads it then waits for an RCU grace period. That happens once for each size, so a second minute shows nothing, and never in nginx, which has one thread. A loop of `dup` beside one sleeping thread stopped for 20 to 44 ms at each power of two.
A worker now sizes its table before its first thread, in the routing node too. At 90 chats a second, the old worker paused for 30 ms at 517 descriptors and for 46 ms at 1,031, and the new one at neither.

The pauses of 130 to 440 ms did not recur in either version's event loop, so their length is not explained. The load generator has threads and the mock upstream collected garbage, so the benchmark could add pauses of its own. It no longer does either.

**25 ms is still missed.** In 22 s at 90 chats a second, the loop paused for 20 and 31 ms. Young collections take 4 to 11 ms, because they scan every open request. A full collection took 51 ms with 450 open requests,
and at the measured rate of young ones comes about every 40 minutes. Collecting at each tick would shorten the young pauses, but would keep the cycles of failed requests, with their bodies, until the full one.

The test of pauses had failed once under load, and that was a bug. A call had a second timeout in its connection, on the wall clock, which was extended only if its own timer was late. A timeout that ended just after a pause therefore counted the pause. The connection now has none.

## What bounds a short request

`benchmarks.alternatives.minimal_gateway` is the structure without any rule: callbacks instead of tasks, one stage at a time over a group, and one flush of the usage log for a group's estimates and answers. It embeds, decides and writes the three durable records,
and has no keys, budget, conversations, prices, store or timeouts. CPU µs a request, as the median of three alternating runs:

| Callers | nginx | Minimal | The gateway with a budget and keys |
|---|---|---|---|
| 1 | 96 | 1,208 | 2,556 |
| 16 | 47 | 244 | 638 |
| 128 | 59 | 155 | 565 |

**A quarter of nginx with 16 callers is beyond even the minimal gateway's CPU time,** 5.2 times nginx's, because groups of about 8 leave the fixed costs of the embedder, the decision and the flushes too large. With 128 callers the minimal one has 80 µs to spare.
The gateway adds 410, for about 8,400 bytecodes and the store's rows. The rules, prices and budget have about 4,700 of those bytecodes, and replacing tasks by callbacks would remove none of them. So the gateway was not rewritten.

| Change | Gain by itself |
|---|---|
| Decisions and flushes fill one group, and share a flush of the usage log | With 16 callers, that log's thread from 57 to 70 µs a request to 42 to 62. The total is within the noise |
| A call's estimate is priced without an empty answer | 220 of 8,570 bytecodes |
| Rejected: collapsing the worker's heap into huge pages (`MADV_COLLAPSE`) | None: 522 against 519 µs in eight alternating runs |
| Rejected: a branch-free kernel that removes whitespace | 498 to 280 µs for 300 KB, which is 5% of such a request. Equal at 1 KB, and slower below |
| Rejected: a `match` statement for messages that are only a role and a text | 44 against 31 µs for a chat's messages |

## What bounds a chat

CPU ms a request at 80 chats a second, from `perf` with call graphs, in one run of each version:

| Where | Before | After |
|---|---|---|
| The kernel: reading, writing and polling the sockets, nearly all for events | 3.0 | 2.8 |
| Events in the socket's callback | 1.65 | 1.18 |
| Writing them, and the event loop | 0.8 | 0.8 |
| The request's task, in groups of little more than one | 2.9 | 2.9 |
| The threads of the logs and the store | 1.4 | 1.4 |
| Timers | 0.26 | 0.17 |

A chunk with one increment now passes as the provider framed it, without the HTTP parser or a copy, and the typed decoder still checks it. The deadlines of waiting calls are checked as rarely as those of streams, and an endpoint that has just answered is not scanned for stalls.
A chat has 51,000 bytecodes instead of 61,800, and in three pairs of runs took 8.4 to 10.1 ms against 8.8 to 10.7. Two pairs at 60 a second showed no gain.

Wrong guess: that an event runs cold because system calls lie between events. Reading all sockets first, and then parsing all events in one loop, changed nothing: 14,837 samples in the interpreter against 15,066.

**1.5 times nginx is missed.** nginx takes about 4 ms, which allows 6. The kernel's 2.8 and the request's own 4.3 exceed that with no cost for events at all, so matching events against a learned pattern, which could save 0.6 more, was not built.
At 300 chats a second, one run gave 6.7 ms against 7.3, so two cores remain saturated.

## Overload in batches

By a profile and the measured share, a refusal cost about 42 µs: 13 in two system calls, 18 in the interpreter, and the rest in the event loop and collections. The first part alone nearly uses up the 15 that 90% allows, so the answers had to become cheaper too.
In three alternating runs each, at three times the capacity:

| Variant | Share served | Median answer |
|---|---|---|
| Before | 0.56, 0.63, 0.76; in another series 0.53, 0.59, 0.76 | 137 to 176 ms |
| Rejected: 64 starts in every iteration | 0.62, 0.69, 0.85 | 422 to 458 ms |
| A refusal is repeated without any check until the queue moves | 0.66, 0.69, 1.01 | 129 to 177 ms |
| **That, and 64 starts in every fourth iteration** | 0.86, 0.89, 0.93 | 136 to 154 ms |

A request needs about 18 iterations, so its latency follows the mean work of an iteration, while its cost follows the size of its group. Batches enlarge only the second. The runs of the last two rows also measured lower capacities, 2,164 to 2,636 against 2,554 to 3,370,
which flatters their shares; by answers served, the last row gained 1% to 35%. In a closed loop with 64 callers, batches took 559 µs against 515, so they apply only after a refusal.

Five later alternating runs of that version, which played no part in the choice, gave shares per CPU second of 0.79, 0.80, 0.85, 0.91 and 0.95, against 0.73 to 0.77 before. In the 0.95, the capacity was measured in a slow moment.
Three more gave shares of 0.77, 0.79 and 0.93. **So 90% is still missed in most runs.** The refusals' p99 rose from 36 to 261 ms to 211 to 391 ms.

## Against release 0.3.4, at the end

Three alternating runs on a separate virtual machine, whose host was busy: two runs of the release lost 5 and 19 s of CPU time to it, and two of ours 3 and 7 s. The three benchmarks ran side by side on separate cores.

| Per second, one core | Now | Release 0.3.4 | nginx, beside ours |
|---|---|---|---|
| Gateway, 1 KB | 1,899; 875; 1,871 | 654; 644; 724 | 16,652; 16,560; 19,993 |
| Node, vectors | 36,605; 31,290; 29,269 | 40,024; 25,748; 23,795 | |
| Node, texts | 17,628; 16,698; 15,088 | | 78,672; 72,041; 52,636 |

## Whether stream scheduling and the sent log slowed short requests

Alternating runs had suggested 0.94 of the rate of bb7984d2. But two processes of that one commit differed by 6% over 20 runs side by side, so more runs of one pair of processes do not settle such a question.
`benchmarks.gateway.compare_versions` starts a new pair for each sample, and runs both at once on one core. The figures are ratios to bb7984d2, with standard errors, at load averages of 7 to 80.

| Request | CPU time | Sample | Bytecodes in the event loop, before and after |
|---|---|---|---|
| Gateway, 1 KB | 1.00 ± 0.02 | 15 pairs | 8,144 and 8,266 |
| Gateway, a stream of 100 events | 1.04 ± 0.01 | 10 pairs | 20,353 and 20,974 |
| The same, with the change below | 1.025 ± 0.013 | 12 pairs | |
| Node, one vector | 1.02 and 0.98, each ± 0.05 | 2 pairs, 30 alternating runs | 234 and 237 |
| Node, one text | 0.95 and 0.97, each ± 0.05 | The same | 364 and 332 |
| Gateway with a budget and keys, SQLite and PostgreSQL | 1.04 and 1.07 | One pair each, so within the differences between processes | |

A stream pays for moving its socket to the poller and back, and for `relay_chunks`, which takes 0.97 µs an event against 0.72 for `relay_part` without the HTTP parser. Events that arrive with the reply's head now skip their classification: 0.48 µs each instead of 0.71.
That is about 1% of a stream, which the pairs cannot resolve. The sent log and the decision ID of a turn are only stored with a shared store, so they are no cause in the first three rows.
