# The client's speed

## Target

Twice the speed of the faster of faiss and scikit-learn on 2 million Parquet rows and 4 cores, under 1 GiB, and a round with
1% new rows five times faster than the first. The first is missed: 4.13 s against 2.41 s for faiss.
[client-pipeline.md](client-pipeline.md) continues from here.

## The wrong guess

The plan assumed that faiss would need a long training run to match the client's inertia, and that int8 assignment would
beat its float32 product by four to one. Ten iterations on 65,536 rows came within 0.4%, and a faiss pipeline with one thread
per row group keeps 3.6 cores busy. Half its time, 1.2 s, is below the client's roofline of 1.35 s on that CPU.

## Changes

| Change | Effect |
|---|---|
| Weights limited to 63, so that ONNX Runtime's fastest kernel is exact without VNNI; two Parquet threads; a separate encoder pool | Together 7.5 s (under a profiler) to 4.1 s on a quiet machine without VNNI. Not measured apart there. |
| Cluster sums in int32 in place of float64 | 0.42 s to 0.30 s of CPU |
| Aligned query records | 0.28 s to 0.22 s in the grouping code |
| Float32 normalization in place of float64 | None: 0.49 s both |
| Tiles of 4,096 rows in place of 1,024 | 75,000 to 44,000 context switches, no clear gain in time, and over 200 MiB more. Reverted. |
| Parquet threads 4, 2, 1 | 6.3, 5.3, 4.3 s on a busy machine, one run each. The reader alone takes 1.6 s with 4 threads and 2.2 s with one. |
| Reading only changed row groups, and writing only changed ledger blocks | The next round takes 0.53 s |

The profile of one thread, in CPU seconds on a busy machine: int8 products 1.5, Parquet 1.6, query index 0.6, quantizing 0.5,
grouping 0.7, seeding and topic probes 0.4, sums 0.3. With threads, system time rose from 2 s to 3 to 5 s.

At 20 million rows the next round is only 4.3 times faster, with 1.5 cores busy. It was not profiled. Its 200,000 new rows
are seven windows, and each scans all known signatures, so one scan for all of them is the first thing to try.

## Next

Processes in place of threads for reading and encoding, since each NumPy call costs a GIL handover. Signatures from a
Hadamard transform in place of a product. Writing finished ledger blocks during the pass.
