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
the bytes. With zeros ahead, each reader could meet a half-written record of a running writer. That seemed to need a durable end marker and a new format. [It needs neither.](#overwriting-zeros)

**Python with cold caches.** The profile is flat: apart from system calls and kernels, no line has over 3%. Each request passes four Python functions between system calls, and a text adds about 25 small
operations on strings and lists.

**Long prompts** take 5 to 7 µs per KB beyond their sample. Three passes over a non-ASCII string take 39% of a prompt of 150 KB: decoding the JSON, encoding for the digest, and encoding to count bytes.

**Start-up.** SQLAlchemy and the store's tables take 0.2 s to import, also on a node without a store, because 25 imports in the router name them directly.

## The second pass: structure

The targets were 60,000 vectors and 35,000 texts a second, against 46,900 and about 21,000 on a quiet machine. `perf` on the busy one gave these shares of the core:

| | Vectors | Texts |
|---|---|---|
| The event loop, in the operating system | 34% | 24% |
| Idle, waiting for a flush | 22% | 4% |
| Python, uvloop, NumPy and the C library | 21% | 33% |
| Compiled kernels | 9% | 27% |
| The audit thread and the block layer | 10% | 9% |

**A false gain.** uvloop holds the interpreter's lock during each `write`, so we expected `os.write` to let a flush start earlier. Seven alternating runs of 1 s gave 18% more, in every pair. The next seven, of a version that also handled partial writes, gave 5% less.
The machine's speed changes by 20% from one second to the next. `python -m benchmarks.routing.interleaved` therefore keeps all variants under load and lets them take turns of 0.1 s on one core. Its ratios repeat within
a few percent while the disk is calm. The variants are in `benchmarks.alternatives.audit_commit`.

| Change, each by itself | Vectors, as a ratio in three runs | Texts | Kept |
|---|---|---|---|
| **Overwrite zeros, with `fdatasync`** | 1.19; 1.15; 1.10, and for a lone caller 1.06; 1.24; 1.20 | 1.06; 1.01; 1.10 | Yes |
| Replies through `os.write` | 1.03; 1.00; 1.01 | 0.95; 1.01; 0.99 | No |
| Write and flush in one call (`RWF_DSYNC`), with those replies | 1.02; 1.00; 0.97 | | No |
| At most 64 queries in a kernel call, with those replies | 0.97; 0.97; 0.94 | | No |
| The rows below start from the first row | | | |
| Decide only when the flush in progress has ended | 0.99; 1.03; 1.05 | 1.01; 0.99; 0.94 | No |
| The same, after its replies and the next reads | 0.98; 1.15; 1.07 | 1.11; 1.01; 0.94 | No: it leaves the disk idle |
| The loop blocks during each flush | 1.01; 1.21; 1.00 | 1.05; 0.94; 0.92 | No: a slow disk would stop it |
| No reply waits for its flush | 1.22; 1.35; 1.17 | 1.14; 1.07; 1.14 | No: a bound on all of these |

In process, with 128 tasks and texts, groups of at most 96, 64 or 43 calls were meant to overlap a flush with the next group. They gave 23,400, 23,200 and 22,700 a second against 26,900. A cache of the ranked names gave 4%,
and a shorter path for the token counts nothing. Neither was kept.

### Overwriting zeros

Once a segment has 1 MiB of records, its writer keeps up to 1 MiB of durable zeros after them. A group over 64 KiB gets no new zeros, because writing it twice would cost more than the journal's commit. A quiet node's small
segments stay as they were. The zeros are cut off, durably, before the header says that the segment has ended.

| How a reader finds the end | Why not, or why |
|---|---|
| A count in the header | A second block in each flush, and stale after a crash |
| A byte-range lock on the zeros | A system call for each flush, and it goes with a crash too |
| A separate ring of zeros, replayed into the segments | Every reader would need the recovery first, and an erasure a second store |
| **The last byte that is not zero** | A write proceeds in ascending order, so only the last record can be half written. While the writer runs, that one counts only if its checksum holds |

A test cuts the power of a real ext4 after 7,000 answered decisions, and finds them all; without the `fdatasync` it finds 5,700. **Costs:** such records reach the disk twice. A disk that tears a write inside a record of over
512 bytes can leave an unanswered record that a replay calls damaged, and no longer a gap.

### The table again

The load average was 100 to 120, and nginx returned 83,600 replies a second (77,400 to 98,000).

| Microseconds of the core per decision, median of three runs | Vectors | Texts | nginx |
|---|---|---|---|
| Decisions per second | 36,200 | 18,000 | 83,600 |
| **Time per decision** | **27.6** | **55.5** | **12.0** |
| **Limit**, counted as above | **16** | **24** | |
| Computing, in user space | 11.0 | 36.1 | 2.4 |
| Sending, receiving and flushing | 13.7 | 15.3 | 9.7 |
| Idle, waiting for the disk | 1.9 | 1.6 | 0 |
| p50 and p99, ms | 3.3 and 7.8 | 6.3 and 12.1 | 1.5 and 2.3 |

**What stands in the way.** A request needs one `read` and one `write`, which are a third of a vector's time, and we counted 2.2 system calls per request. Reading all ready sockets in one compiled pass could remove the
part of Python and uvloop that runs per request, which we estimate at 4 of 28 µs. It would need its own polling beside the event loop, and would not apply to TLS, which every address but loopback requires. We did not build it.
A text spends 15 µs in kernels that take 10 in a loop, because the token vectors and hash tables leave the cache between groups. Those and the operating system's 15 µs alone exceed the 28.6 µs of 35,000 texts a second on this machine.
