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
| Resumptions of the request's task; kernel calls for one row | 7; 7 | |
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
