# Less compiled code in the client

## Problem

A new machine's first summary of 5,000 rows took 32 to 46 s, nearly all of it compilation. To race faiss
([client-pipeline.md](client-pipeline.md)), the client's kernels called ONNX Runtime through its C function table and read
Parquet pages themselves, and the ledger was mapped through `ctypes`. Every firm waits for the compilation, but only the
largest gain from the speed, and only in their first round.

## Compilation

Single runs with an empty kernel cache on a busy Zen 5 machine, so differences under a second are noise.

| Step | Vectors in Parquet, seconds | Vectors in JSON Lines, CPU seconds |
|---|---|---|
| PyArrow decodes; encoding, the topic probe, cells and retirement use NumPy | 13.2 | |
| Plain linear probing in the key table; sorting and selecting around the group kernel in NumPy | 9.5 | 10.8 |
| Helpers inlined without Python wrappers, and buffers allocated outside the cell kernel | | 8.2 |
| The group checks inlined too (undone) | | 9.0 |

A text log also compiles the embedder's kernel, and takes 12.4 s (11.9 to 15.2) against a target of 10.

## The price

Encoding and assigning 2 million rows in memory on 4 cores, from `python -m benchmarks.alternatives.client_encoding`:

| Design | Seconds | CPU seconds |
|---|---|---|
| Kernels that call the C API | 0.35 | 1.1 |
| The same kernels around the Python API, 2,048 rows at a time | 0.32 | 1.2 |
| **NumPy around the Python API** | 2.4 | 5.4 |
| NumPy with float32 products, in a run in which the C API took 0.58 s | 4.8 | 14.8 |

So the C API gained nothing, and the kernels gain 2 s per 2 million rows but must be compiled. Of 20,000 signatures, 19,999 equal
those of the kernels and one differs in one bit, so existing ledgers recognize their queries.

Reading 300 MiB of ledger blocks takes 0.041 s and mapping them 0.050 s (`python -m benchmarks.alternatives.mapped_blocks`).

The whole cost more than its parts suggested. In alternating runs, a first summary of 1 million vectors went from 0.91 to 1.32 s
to 5.1 to 6.3 s, at the same inertia. A third of its CPU time is now system time, with about 400,000 voluntary context
switches, probably because many short NumPy calls on eight threads hand over the GIL. Tiles of 4,096 rows in place of 1,024 were
about a fifth faster in one run, but took 180 MiB more.

## Recovering half of that time

A first summary of 1 million vectors on 4 cores, as the median and range of five alternating rounds at a load average of 13 to
32. Each row includes the rows above it. A sixth round overlapped an experiment on 24 other cores; its last row took 6.2 s.

| Version | Seconds | Voluntary context switches |
|---|---|---|
| NumPy around the Python API | 7.6 (7.0 to 9.5) | 195,000 |
| One kernel quantizes rows; another finds the nearest center and adds the row to its sum | 6.4 (5.4 to 6.9) | 135,000 |
| Model names resolved once per pass, absent columns skipped, vectors validated by their squared norms | 5.0 (4.8 to 5.3) | 96,000 |
| **Batches and norms of 8,192 rows, no reference cycle, an integer minimum for the center, cells written in log order** | 4.2 (4.1 to 4.6) | 57,000 |
| For comparison, release 0.2.1 | 1.5 (1.1 to 1.6) | 4,000 |

That recovers 55% of the loss. `benchmarks.alternatives.client_encoding` now runs the two kernels in its row named NumPy. The
summary's centroids and sizes are identical in the first four rows. So are the fixed-point embeddings and signatures of 1,288,000
rows of 3 to 1,536 dimensions, scaled by 1e-40 to 1e30, because the norms stay in NumPy and the kernels have no `fastmath`. As
before, a row with a norm outside 1e-12 to 1e12 switches its neighbors to float64 norms, which can change their rounding; it now
has up to 8,191 such neighbors in place of 1,023.

Larger batches at first gained nothing and raised the peak to 1,850 MiB at 16,384 rows. The suspect was PyArrow's allocator, but
the cause was two closures in `extract_fields` that referred to each other and kept each batch alive until a garbage collection.
Without them the same run peaked at 1,070 MiB.

What remains is spread widely. PyArrow takes 1.1 to 1.6 CPU seconds on one thread to decode the vectors, the products take 0.6,
and the first fits and the cells take about 1 s in which little else runs. These attempts were not kept:

| Attempt | Result |
|---|---|
| Decoding whole row groups on the reader's threads | 6.0 s against 5.7 s in four rounds on shared cores, and 250 MiB more |
| Allocators that never return memory | 5.8 s in the same rounds |
| One reader thread; two window threads | 6.0 s; 6.1 s |
| Tiles of 4,096 rows | 6.2 s, and 170 MiB more |
| A third kernel for the fixed-point embeddings | About 0.15 CPU seconds less, but 0.18 s of compilation for each array type |

The two kernels add 0.9 s of compilation. Garbage collections took 1.8 s of a cold run, and take 0.6 s now that a pass defers full
collections; raising the threshold of the youngest generation instead left 0.9 s. A cold summary of 5,000 texts takes 14.7 s (13.0
to 17.6) against 14.9 s (11.9 to 17.4) before, in three alternating pairs, and 15.6 s against 15.7 s in five simultaneous pairs.
It still misses its target of 10 s, because about 10 s are compilation. Numba's private `_nrt=False` on the ledger's kernels saved
1.5 s in one run, but private options are reserved for the decision path.

## Text

A static embedder runs on the reader's threads and has no cache. With batches of 8,192 rows, 2 million texts peaked at 1,460 to
1,530 MiB, and with 4,096 at 1,300 to 1,370. Trimming the heap four times as often saved only 10 MiB. Reading JSON Lines in blocks
in place of lines took 56 s against 67 s, in one run each.

With the changes above, 2 million texts take 34.8 s (28.3 to 36.9) and 1,213 MiB from Parquet, within the target of 60 s and
1.5 GiB. JSON Lines misses it, with 70.2 and 74.5 s and 1,314 MiB, so the single run of 56 s did not repeat. The process used about
1.6 cores, probably because decoding JSON holds the GIL. The changes do not seem to be the cause: 250,000 rows took 9.3 and 10.1 s
with them and 12.4 and 12.1 s without, and the earlier code took 80.4 s for the whole log on three cores.

## A later pass

Most of the miss with JSON Lines was the machine's load. On 4 idle cores, a million rows took 22.2, 22.8 and 23.1 s, and 21.3, 20.3 and 25.6 s
with the first two changes below. In the last run the host was short of CPU time.

| Change | Result |
|---|---|
| Split a block of JSON Lines with `str.split` | `StringIO`, which copies at 4 bytes per character, had held the GIL for 12% of its samples |
| Convert a column of strings without `maps_as_pydicts` | 0.24 us per row instead of 1.35 |
| Cut a CSV block into batches of 4,096 rows | 2 million texts peak at 1,325 MiB instead of 1,437, in one run each |

Nothing more was gained for a million vectors. Identical code gave medians of 3.5 to 4.0 s in one series. The calling thread spends about half of
the pass in PyArrow's decoder, and the operating system has 29% of the CPU time, mostly for new pages and context switches.

| Attempt | Seconds |
|---|---|
| No change | 3.4 (3.2 to 4.5), in seven alternating rounds |
| A thread that only reads the file | 3.9 (3.4 to 4.5) |
| Tiles of 2,048 rows, and no cast of absent columns | 3.5 (3.0 to 4.0) |
| Both | 3.8 (3.0 to 4.2) |
| Arrow's system allocator; jemalloc | 3.5; 3.7, in four other rounds |

On the final code, 2 million vectors took 8.1 s (7.7 to 8.2) against 2.7 s (2.6 to 3.1) for release 0.2.1, in three alternating pairs.

**The cold start still misses 10 s.** It took 11.7 s (11.5 to 14.5) beside one other benchmark, and 17.6 s (17.4 to 18.8) beside four. The embedder's kernels and the ledger's each compile for about 4.7 s, and a warm process needs 2.6 s.

| Attempt | Result |
|---|---|
| Compile the embedder's three kernels in three processes, while the client compiles the ledger's by summarizing 500 random rows | 7.0 and 7.5 s on idle cores, where the plain way takes 11 to 12 |
| Numba's private `no_cfunc_wrapper` on the inlined helpers | 12.3 s against 12.9, in five simultaneous pairs |
| The same on all kernels, with NumPy's error model and fewer young collections | 12.9 s |

The first met the target, but was removed. It put subprocesses and a summary of invented rows into the client, to save 4 s once per machine.
