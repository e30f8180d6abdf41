# Batches, JSON floats and start-up

## Problem

`python -m benchmarks.routing.suite` missed three targets on Zen 3: batches ran at 1.2 times `KMeans.predict`
(target 5), JSON floats peaked at 22,000 to 33,000 per second (target: hold 30,000), and a restart took 1.04 to 1.7 s
(target 1). No fix was allowed to change a decision.

All figures below are from one core of a shared Zen 5 machine with a load average of 9 to 44 on 32 vCPUs, at about
410 regions, 12 features and 14 models. Runs of the same code differ by up to a factor of 2, so variants alternate and
every run is listed. In-process figures are minimums over hundreds of calls.

## Each change by itself

The final code against the same code without that one change:

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Kernel and chunks of 256 rows | Batches of 256, thousand decisions/s | 574; 474; 492 | 726; 652; 631 |
| | Batches of 4,096 | 497; 472; 519 | 385; 669; 571 |
| Heap reuse | Batches of 256 | 590; 600; 489 | 726; 652; 631 |
| | Batches of 4,096 | 453; 371; 309 | 385; 669; 571 |
| Float parser | Peak, thousand requests/s | 21.9; 21.4; 24.4 | 52.3; 25.2; 25.2 |
| No compiler imports | Restart, s | 1.05; 1.31; 1.73 | 0.73; 1.06; 1.27 |
| No optional HTTPX imports | Restart, s | 0.86; 1.18; 1.51 | 0.73; 1.06; 1.27 |

All changes together, with `python -m benchmarks.routing.suite batch floats restart --seconds 1.5`:

| Measure | Before | After |
| --- | --- | --- |
| Batches of 256, thousand decisions/s | 578; 722; 761 | 781; 767; 531 |
| The same in an earlier series, on a quieter machine | 595; 430; 439 | 666; 703; 675 |
| Batches of 4,096 | 388; 314; 336 | 669; 688; 538 |
| Over `KMeans.predict`, at 256 | 1.6; 2.8; 2.5 | 1.9; 1.9; 2.2 |
| Over `KMeans.predict`, at 4,096 | 1.0; 0.6; 0.9 | 1.4; 2.0; 1.3 |
| JSON floats, peak per second | 27,300; 25,000; 21,800 | 39,500; 31,600; 26,700 |
| Requests refused at 30,000/s | 5,336; 0; 11,499 | 0; 0; 0 |
| Restart, s | 1.39; 1.11; 1.40 | 0.75; 1.05; 1.13 |

## Batches

Nanoseconds per row in process:

| Step | Before | After |
| --- | --- | --- |
| Quantize | 53 | 56 |
| Matrix product | 316 | 315 |
| Choose the model | 284 | 174 |
| Pack the audit record | 35 | 36 |
| List the models' names | 30 | 22 |
| `table.route_batch`, which writes no record | 721 | 603 |

**Kernel.** The link functions and the ranking looped over 14 models, which is too short to vectorize well. They now
loop over the queries of a chunk, and ranking takes 31 ns, with all four ranks. So batches need no separate kernel that
skips the fallbacks, which the audit record holds anyway. Adding four features per pass saved 18 ns more. Unsigned
indices would save 12 ns, and were left out as clutter. Of the remaining 131 ns, removing one part at a time attributes
about 45 to the argmax, 25 to the slopes and 25 to the transposition.

A single query pays for the extra scratch arrays: `table.route` went from 5.7 to 6.3 us. The first compilation went
from about 8 to 11 s, the float parser included. Old and new kernels gave identical bytes for 64,380 decisions with
random limits, masks, exploration and invalid rows, on six tables.

**Heap reuse.** At 4,096 rows, `perf` put 34% of the time in the operating system, with page faults and unmapping near
the top: glibc trimmed its heap after each request. Freeing one 16 MiB block at start raises its dynamic thresholds.
Unlike `mallopt`, that is harmless with other allocators. A worker may keep up to 32 MiB of free memory.

**Five times `KMeans.predict` is still missed.** At 410,000 rows per second for the peer, it allows 490 ns per row.
The decision alone takes 600, and over half of that is the product. Receiving 1 KiB and writing 328 bytes come on top.

## JSON floats

simdjson took 5.3 of the decoder's 7.1 us per body, because it rounds 17 digits correctly to float64. The node keeps
only float32. `router/body_parsing.py` reads 16 decimal places, computes a lower and an upper bound, and accepts the
number if both round to the same float32. Anything else, including every error, goes to simdjson as before.

| Decoder | Microseconds per body |
| --- | --- |
| simdjson | 7.1 |
| Numba, 8 digits per 64-bit word | 5.6 |
| Then `forceinline` on its helpers, and branches in place of arithmetic on the position | 3.6 |

We guessed that reference counting slowed the first version, but turning it off gained only 5%. Inlining gained 25%.

## Start-up

Before Numba reads its cache, it imports and registers everything that it can compile, with `scipy.linalg`. Cached
machine code needs only the runtime, so warm-up skips the rest. That replaces a method of Numba's `Cache` during
warm-up, and `tests/unit/router/test_warm_up.py` fails if a Numba release breaks it. HTTPX imported its own command
line (57 ms) and HTTP/2 support (32 ms) only because their dependencies were installed.

Imports are still about 0.7 s: Numba and llvmlite 170 ms, Typer with Pydantic 110, NumPy 90, ONNX Runtime 30. We did
not defer ONNX Runtime or the Prometheus client, because a ready worker would then stall on its first batch or scrape.
Avoiding Typer would need a second argument parser.

## Region count

`python -m benchmarks.alternatives.region_count --cache-directory DIR`, on tuning worlds of 400 firms with a twentieth
of their logs. Cells hold the region count, 1,000 times the regret, and microseconds per decision in a batch of 256.

| Limit | `default` | `rare-topics` |
| --- | --- | --- |
| 128 | 128; 8.77; 0.40 | 128; 23.43; 0.40 |
| 256 | 256; 4.35; 0.49 | 256; 17.36; 0.49 |
| 512 | 401; 3.25; 0.54 | 512; 10.81; 0.70 |
| 1,024 (**chosen**) | 419; 3.24; 0.56 | 946; 5.14; 0.98 |
| 2,048 | 468; 3.31; 0.58 | 992; 5.06; 1.02 |
| 2,048, not merged | 1,039; 3.73; 1.03 | 1,497; 6.12; 1.46 |

A speed gain may cost at most 2% in regret. A limit of 256 saves 13% of the time for 34% more regret, and a limit of
512 doubles the regret with rare topics. The limit of 1,024 is within 2% of the best in both worlds, on this one seed.

## Where a batch's time goes over HTTP

This section is later than the ones above, and follows [the pruned search](region-pruning.md). Nanoseconds per row from
`perf` on the node's core of a busy Zen 5 machine, default table. The load varies, so compare each column with its own
ONNX Runtime row.

| Part | 256 rows, body copied | 256 rows, received in place | 4,096 rows, copied | 4,096 rows, in place |
| --- | --- | --- | --- | --- |
| ONNX Runtime | 414 | 508 | 368 | 399 |
| Numba: quantize, argmax, choose, pack records | 319 | 363 | 330 | 420 |
| Interpreter | 348 | 339 | 129 | 154 |
| Operating system: receive | 276 | 201 | 125 | 191 |
| Operating system: audit write | 220 | 241 | 139 | 164 |
| Follower: delete and, later, flush segments | 89 | 128 | 52 | 103 |
| C library, mostly copies | 125 | 49 | 191 | 27 |
| NumPy | 67 | 73 | 30 | 37 |
| Operating system: send | 61 | 59 | 16 | 15 |
| All | 2,044 | 2,053 | 1,434 | 1,553 |

The interpreter's share surprised us: 87 us for a request of a few dozen calls. Its profile is flat, and checking the
parameters takes 6 to 10 us there. One batch moves more than 1 MiB through a 1 MiB L2 cache, so all code runs cold.
Attempts that gained nothing:

| Attempt | Result |
| --- | --- |
| Smaller chunks, for a smaller footprint | In process 632, 540, 494, 467 and 465 ns at 32, 64, 128, 256 and 512 rows. No better over HTTP. |
| The search in place of the product with VNNI, for the same reason | Equal CPU time within the noise. |
| Binding ONNX Runtime's buffers | 293 against 304 ns, and the buffers would need a lock. |
| Slices of bytes in place of NumPy for the reply | 79 against 82 ns, and 365 against 122 when most rows are flagged. |
| An argmax whose second pass reads only the winning block of 256 | 1,704 against 1,723 ns at 2,048 regions, and no gain at 411. |

One did gain. At 2,048 regions the products evict the regions' estimates, and choosing took 324 to 495 ns per row. A
short loop that first reads one value of each cache line, for 16 queries, brought that to 136 to 232. Copying the rows
in that loop gained only a quarter, and cost 15 ns at 411 regions.

Old and new code alternated, three runs each, with the default table. Nanoseconds per row over HTTP:

| Machine | Rows | Before | After |
| --- | --- | --- | --- |
| Zen 3 | 256 | 3,198; 3,521; 2,981 | 1,816; 1,900; 1,876 |
| Zen 3 | 4,096 | 2,543; 2,668; 2,479 | 1,356; 1,375; 1,655 |
| Zen 5, busy | 256 | 1,547; 1,488; 1,799 | 1,118; 1,446; 1,144 |
| Zen 5, busy | 4,096 | 2,504; 2,556; 2,261 | 1,092; 1,039; 1,922 |

Removing the suspect settles the target: with a table of one region, a batch of 256 still takes 765 to 1,285 ns per row
on Zen 5, of which about 130 are its region step, and 1,450 to 1,710 on Zen 3, of which 360 to 550. Five times
`KMeans.predict` on the default table allows about 570 and 830. What is left is many parts of 3 to 10% each: a compiled
reply, [reused segment files](audit-durability.md), and deciding a large body while it arrives.

## The figures of release 0.2.1

The goal of 5 times `KMeans.predict` was later withdrawn, because no user waits for it. These runs had replies without a
decision ID per row. Nanoseconds per row over HTTP in batches of 256, and the ratio to `KMeans.predict`:

| Table | Zen 5, with VNNI | Zen 3, without |
| --- | --- | --- |
| About 400 regions | 1,482; 1,615; 1,350 (2.3 to 2.7) | 1,776; 1,811; 1,941 (2.1 to 2.2) |
| 2,048 regions | 3,261; 2,609; 2,848 (3.5 to 4.8) | 5,528; 5,502; 5,371 (3.0 to 3.2) |
| Real embeddings | 1,921; 1,578; 1,930 (2.1 to 2.9) | 2,528; 2,490; 2,541 (1.5 to 1.6) |
| Gaussian noise as queries | 1,729; 1,765; 1,415 (1.8 to 2.3) | 3,084; 3,320; 3,055 (1.2 to 1.3) |

The peak was 333 billion exact 8-bit products per second on Zen 5, and 79 to 83 on Zen 3, which needs 16-bit operands.
