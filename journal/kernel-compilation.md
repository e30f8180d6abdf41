# Library internals, the kernel cache and the first start

Timings are from one core of a shared AMD EPYC (Zen 5), for a table of 333 regions and 14 models, in process. Each is the
minimum of 25 passes, and the variants alternate.

## Numba's private names

| Nanoseconds per row | `route` | Batches of 32 | Of 256 | Of 4,096 |
|---|---|---|---|---|
| With `_nrt=False` | 6,043; 5,775; 5,836 | 1,060; 1,043; 1,040 | 675; 682; 681 | 633; 616; 624 |
| With reference counting | 7,977; 10,654; 7,718 | 1,407; 1,762; 1,414 | 867; 1,002; 874 | 840; 937; 832 |

Reference counting costs at least 28%, because the kernels slice arrays for each query. `_nrt` therefore stays, with an
upper bound on Numba's version. The others went without a measurable loss. The public `register_jitable` replaced the
options that suppress wrappers, and the exponent of a float replaced `trailing_zeros`.

## ONNX Runtime

A binding through the C function table and hand-encoded Protocol Buffers served the client, which no longer needs it.
It is now in `benchmarks/alternatives/client_kernels/`.

| Option | Result |
|---|---|
| The Python API, with a model built by the `onnx` package | As fast as the binding: 614 to 661 ns per row in batches of 256, against 588 to 640. But the first batch of a process took 1.0 to 1.2 s instead of 0.3 to 0.6, for the import of `onnx`. |
| **The Python API, with a stored model that takes the matrix as an input (chosen)** | No import. The matrix is packed on each call. On a busy core, that added 28% to the product alone at 64 rows and 12% at 256 for 432 regions, and nothing for 1,040 regions. |

## Stale kernels

Numba freezes global values and inlined functions into machine code, but its cache watches only the kernel's own file.
A constant that changed in another file kept its old value. Deleting the cache in `make install` covered only people
who ran that. A cache directory keyed by all sources would recompile everything after any edit.

`numerics.compilation.njit` hashes the constants of the kernel's module, and recursively the constants and source of
each module whose compiled functions it imports. It appends the hash to the function's qualified name, which Numba puts
into the cache file's name. A kernel must import such values by name: `module.CONSTANT` is not followed.

## The first decision on a new machine

The table's four kernels take 9 to 11 s to compile. While a thread compiles them, `RoutingTable` decides with
`reference_decisions`, the NumPy specification. A test compares the two on 3,000 random requests for each of several
tables, byte for byte, so the switch does not show in the audit log. With an empty cache, a new process made its
first decision through `Router` after 1.4 to 1.8 s in three runs. A bare `load_table` starts no such thread, because a
simulation gains more from waiting for the kernels.

## A heavy load during the first start

A review (by a model) asked whether calls are lost while a server compiles. These runs had one worker on one core of a busy machine, an empty cache, and 50 s of open-loop load from
`AsyncRouterClient`.

| Load | The compiling node alone | Beside a compiled node |
|---|---|---|
| 30 calls a second | No failure | Not run |
| 500 calls a second | 3,803 of 25,000 timed out, and calls were slow for 21 s. None with a filled cache | No failure |
| One batch of 4,096 rows a second | 45 of 50 timed out | No failure |

That is overload, and no worker missed its heartbeat. Answering 503 until the kernels are ready would fail the light load too, so nothing was changed.

A disk that took 40 s to read the embedder's files killed no worker at a start, because the follower reads them into the page cache first. A replacement worker with an evicted cache was killed for its
heartbeat, but each successor found the pages read so far, and the node answered after the same 40 s.
