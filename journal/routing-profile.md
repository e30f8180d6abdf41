# Where a routing node's time goes

One core of a virtual AMD EPYC (Zen 5), with the audit log and its flushes, the linear term, the name filter, a blend and exploration. 412 regions, 14 models, RouterBench texts of 684
characters on average, and every reply checked. **The other 28 vCPUs had a load average of 20 to 120** and shared the caches and the disk. nginx ranged from 76,000 to 126,000
replies a second on that core, and the same kernels varied by a factor of 1.5, so trust ratios and shares. `python -m benchmarks.routing.breakdown` prints the first table's inputs.

## The table

128 connections in a closed loop. Microseconds of the core per decision, the median of three runs.

| | Vectors | Texts | nginx, fixed reply |
|---|---|---|---|
| Decisions per second | 34,200 | 18,900 | 90,900 |
| **Time per decision** | **29** | **53** | **11** |
| **Limit** | **15** | **23** | |
| Computing, in user space | 10.8 | 33.2 | 1.7 |
| Sending, receiving and flushing, in the operating system | 13.7 | 16.4 | 9.2 |
| Idle, waiting for the disk | 2.8 | 2.4 | 0 |
| p50 and p99, ms | 3.4 and 7.3 | 6.7 and 9.5 | 1.4 and 1.9 |
| The same open loop, at 30,000 vectors or 15,000 texts a second | 3.9 and 8.5 | 6.4 and 15.6 | |

**The limit** adds nginx's 11 µs, 2.8 for the decision, its record and its ID (the user time of a raw batch), and 1 for a flush of 120 µs that 128 requests share. A text adds 8.1 for
the embedder's kernels in a loop. So vectors are at twice the limit, and texts at 2.3 times.

| Share of the worker's CPU time, from `perf` before the changes below | Vectors | Texts |
|---|---|---|
| The operating system, for the event loop | 48% | 26% |
| The audit thread, four fifths of it in the operating system | 17% | 10% |
| Python, uvloop and the C library | 22% | 28% |
| Compiled kernels | 11% | 33% |

**The slowest 1%** waited for the disk: a reply needs the flush in progress and then its own, and a lone caller's flush and reply took 0.4 ms typically and 1 to 2.4 ms at p99. With
flushes of 5 ms, the same two flushes give a p50 of 17 ms.

## Changes, each by itself

| Change | Result | Kept |
|---|---|---|
| `Router` decides the calls of one loop iteration together | With 128 tasks, vectors from 23,000 to 41,000 a second, and texts from 6,400 to 20,600 | Yes |
| One future for the decision and its flush | Within the noise of five alternating pairs | Yes, it needs fewer methods |
| The filter and the tokenizer mask a text with vector instructions, and hash 16 bytes at a time | Splitting and hashing take 0.5 µs a text, but both kernels gained only 15% | Yes |
| They look up all words in a separate loop without a branch | With the previous row, the filter from 3.1 to 2.0 µs, the tokenizer from 2.9 to 2.3, and a text with its record from 11.8 to 9.9 | Yes |
| The same prefetch for the token vectors | Nothing | No |
| The question search prunes by a run's size | Its selection from 45 to 37 µs on a sample of 9 KB | Yes |
| Slices of batches of 240 µs instead of 30 | Beside 5,000 texts a second, a batch of 512 texts took 41 and 85 ms instead of 192 and 229. Single queries: p50 of 1.5 and 2.7 ms against 2.1 and 2.4 | Yes |
| The store's copy of a blended table comes from the prepared file | 0.37 s less CPU time for each table and blend | Yes |
| NumPy builds the token table, and HTTPX's command line is not imported | Those steps took about 0.1 and 0.05 s of a start | Yes |
| ONNX Runtime's product for groups of 32 or more single queries | Kernels from 11% to 9.2% of the time | No: a session for each table |
| The audit thread does not preempt the loop (`SCHED_BATCH`) | 31,800 vectors a second against 35,000, because the core idles during each flush | No |
| The loop blocks during each flush | 31,000 | No |
| Requests are decided only when the flush in progress has ended | 27,700 and 38,100 against 26,000 and 35,700, in two pairs on a core that another job shared | No: not told apart from noise |
| At most 64 or 32 queries in a kernel call | 35,600 and 35,800; texts 17,500 and 18,400 against 21,100 | No |

**Wrong guesses.** We took the multiplication per character for the filter's cost, but it was the cache misses of its table: the token vectors and the network stack evict it between calls. We also expected
the hand-off to the log's thread to dominate a flush. On a memory-backed file the whole hand-off takes 24 to 35 µs.

## Against release 0.3.4

Three alternating runs, each release with its own federation. A slow disk is a sleep of 5 ms in `fsync`.

| Thousands per second | Now | 0.3.4, without the name filter | nginx |
|---|---|---|---|
| Vectors | 31.0; 36.6; 37.6 | 30.6; 28.3; 39.2 | 126; 122; 94 |
| Texts | 21.8; 21.7; 20.6 | 17.8; 16.7; 27.1 | |
| Slow disk, 30,000 offered | 30.2; 30.2; 30.1, none refused | 13.6; 7.2; 16.8, the rest refused | |
| Slow disk, 1,024 connections | 38.8; 40.5; 37.0 | 14.2; 13.4; 14.9 | |

Without a blend and an embedder, on a core that another job shared, the event loop's thread took a median of 20.4 µs a vector against 17.3 in 0.3.4, and the audit thread 4.5 against 3.3
(12 and 8 runs, alternating). Release 0.3.4 blocks during each flush, so its groups are larger: 128 against about 80. That costs it more idle time.

## What stands in the way

**The flush.** An append and `fsync` of 25 KB alone, on ext4 over virtio:

| Method | Wall time, µs | CPU time, µs | Sleeps |
|---|---|---|---|
| **Append, `fsync`** | 366 to 457 | 108 to 140 | 3.7 |
| Append, `fdatasync` | 362 to 476 | 111 to 126 | 3.8 |
| `fallocate`, `fdatasync` | 370 to 428 | 122 to 136 | 3.5 |
| Overwrite zeros, `fdatasync` | 205 to 237 | 49 to 75 | 2.1 |
| The same with `O_DIRECT` | 206 to 212 | 53 to 55 | 2.1 |

Overwriting would halve a lone caller's wait for the disk. But a segment's size is what tells the uploader, an erasure and a replay where its records end, and Linux publishes that size only after
the bytes. With zeros ahead, each reader could meet a half-written record of a running writer. That needs a durable end marker and a new format, and was not built.

**Python with cold caches.** The profile is flat: apart from system calls and kernels, no line has over 3%. Each request passes four Python functions between system calls, and a text adds about 25 small
operations on strings and lists.

**Long prompts** take 5 to 7 µs per KB beyond their sample. Three passes over a non-ASCII string take 39% of a prompt of 150 KB: decoding the JSON, encoding for the digest, and encoding to count bytes.

**Start-up.** SQLAlchemy and the store's tables take 0.2 s to import, also on a node without a store, because 25 imports in the router name them directly.
