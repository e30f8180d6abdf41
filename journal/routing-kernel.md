# The decision kernel

[region-pruning.md](region-pruning.md) continues this entry, and replaces its kernels for small batches.

## Problem

A decision must be the same on every CPU and at every batch size, because the audit log is replayed elsewhere and the
server batches whatever arrives together. It must also take about a microsecond, in a project without C of its own.

## Exact integer products

An earlier experiment built 3,576 queries as ties, near-ties and saturating inputs. With float32 products, the region
depended on the batch size for 41 to 56% of them, and on the BLAS kernel. With queries and regions quantized to int8,
NumPy, ONNX Runtime, numkong and three Numba loops agreed on all. Quantization changed the region of 0.5 to 0.8% of
text embeddings, at a cosine loss of at most 0.004. So the products are integers, the linear term's features too.

The same experiment measured microseconds per decision at 2,048 regions, on Zen 5, where the int8 roofline is 1.28:

| Kernel | Batch 1 | Batch 64 | Verdict |
| --- | --- | --- | --- |
| NumPy float32 | 46 | 14.4 | Not reproducible. |
| faiss flat | 55 | 41.5 | Slower, and depended on the batch size for 2 queries. |
| Numba int8 loop | 23 | 17.4 | LLVM never emits `vpdpbusd` for it. Kept for very small batches. |
| numkong | 27 | 6.1 | |
| ONNX Runtime `MatMulInteger` | 29 | 3.0 | **Chosen.** |
| Numba with a hand-written LLVM intrinsic | 8 | 1.9 | Fastest, but it is IR and not Python, and aborts without VNNI. |
| Two-level search, 4 probes | 3.8 | 1.2 | Changes 13% of regions. An exact version scans 99.6% of the blocks. |

Numba does everything around the product: quantization, the argmax, the linear term and the ranking.
At 1,024 regions and 32 features, a batch
of 64 took 0.05 us per row to quantize, 0.76 us in ONNX Runtime (87% of the roofline of 0.66) and 0.44 us to choose.

## Link functions without `exp`

`exp` is not correctly rounded, so libraries differ in its last bit. The links use only `+ - * / sqrt`. The first
version was the algebraic sigmoid `x / sqrt(1 + x^2)`. The policy's fit is logistic, so it became
`exp(16 asinh(x / 16))`, which is one square root and four squarings, and is within 0.6% of `exp` for `|x| <= 2`.

## Speeding up the choice

Time of `choose_models` relative to the first version (about 400 ns per row at 392 regions, 12 features and 14
models), as the minimum of 60 interleaved runs:

| Change | Relative time | Kept |
| --- | --- | --- |
| One loop for both link functions, so that it vectorizes | 0.90 | yes |
| Then slope rows padded from 28 to 32 values | 0.77 | yes |
| Then a one-pass argmax on `score << 32 - index` | 0.78 | no |
| Then, instead, a branch-free top-4 insertion | 0.77 | no |
| No ranking at all, as a bound | 0.51 | |

We guessed that mispredicted branches made the ranking slow. The branch-free version shows that they do not.

## CPUs without VNNI

There, ONNX Runtime's signed-weight kernel adds two products in 16 bits and saturates. A self-test detects that, and
the first version fell back to float32 NumPy, which is exact for these integers. We noticed the cost when a benchmark
landed on a Zen 3 machine: `route_batch` made 305,000 to 315,000 decisions/s. With unsigned weights, ONNX Runtime takes
a widening kernel that passes the self-test: 422,000 to 451,000 (separate runs on that CPU model). NumPy is now the
third choice.

## Start-up

- `import onnx` took 0.95 s, most of it in `ml_dtypes`, to build a graph of one node. About 30 lines now encode the
  protobuf directly.
- Disabling garbage collection during the imports took the rest from 1.27 to 1.48 s down to 0.79 to 0.81 s.
- Hiding SciPy from Numba's BLAS probe gained nothing measurable, and was dropped.
- A thread count before `fork` showed that importing ONNX Runtime 1.32 starts a telemetry uploader, also on Linux.
  `disable_telemetry_events()` comes too late, so the package sets `ORT_DISABLE_TELEMETRY` first.

What remains is importing Numba and letting it register its implementations, about 0.4 s even with cached kernels.

## The steps of a decision

1. The embedding is rounded to 8-bit integers. Its region is the one with the largest dot product.
2. Further dot products give the query's position within that region, and its [atoms](../docs/policy.md).
3. Each model's quality and cost are the region's values, adjusted for those, the task tag and the prompt's length.
4. The eligible model with the highest `quality - margin - cost_weight * cost` wins. The margin is larger where the
   evidence is thinner. A tie goes to the model that comes first in the pool.
