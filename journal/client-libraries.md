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
about a fifth faster in one run, but took 180 MiB more. If this time matters again, the second design is the one to restore.

## Text

A static embedder runs on the reader's threads and has no cache. With batches of 8,192 rows, 2 million texts peaked at 1,460 to
1,530 MiB, and with 4,096 at 1,300 to 1,370. Trimming the heap four times as often saved only 10 MiB. Reading JSON Lines in blocks
in place of lines took 56 s against 67 s, in one run each.
