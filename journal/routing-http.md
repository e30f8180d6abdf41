# The HTTP server

## Problem

One core must answer 30,000 requests per second, and the decision is under 1 us of that budget of 33. An earlier
experiment measured thousands of base64 requests per second on one Zen 5 core at 2,048 regions:

| Stack | Rate |
| --- | --- |
| FastAPI with NumPy | 3.2 |
| aiohttp | 8.9 |
| uvicorn, raw ASGI | 11.6 |
| granian | 20.3 |
| uvloop protocol with httptools | 32.5 |
| The same, with one kernel call per loop iteration | 41.5 |
| nginx, fixed reply | 88.3 |

So the node has its own protocol class. That prototype had no authentication, limits, audit log or metrics.

## Cached heads

httptools calls into Python for each header. A keep-alive client repeats its head byte for byte, so an accepted head
is cached with its endpoint and body size, and a known request costs one `find` and one dictionary lookup. llhttp still
validates every new head and decodes chunked bodies, but it never sees the next request, so there is one authority on
framing. This was in the first version, and its gain was not measured by itself.

## Cached envelopes

The first decoder parsed each body with msgspec, then decoded the embedding, then checked and packed the parameters.
The profile showed msgspec scanning the embedding twice. Now the embedding is cut out of the body, and the rest is a
cache key for the packed parameters. Microseconds per body, in process:

| Body | Before | After |
| --- | --- | --- |
| base64 | 2.75 | 1.05 |
| 256 floats with 17 digits | 15.3 | 8.1 |

Cutting JSON with a regular expression is safe only if the match is the request's own key. An envelope with a
backslash or a second `"embedding"` therefore takes the general decoder, and a fuzz test compares both with `json`.

This change and the kernel's padding raised the whole server from 44,460, 48,341 and 26,825 requests/s to 58,785,
55,741 and 46,929, in alternate runs on Zen 3 (the third pair on a contended host).

## What is left

`perf` attributes 53% of a saturated worker to the operating system, 26% to the interpreter, 5% each to uvloop and
libc, and 8% to the decision. nginx pays the same two system calls, which makes it the roofline. In process, decoding,
deciding, recording and encoding add up to 2.8 us per request. Between system calls they take about twice as long.

Moving base64 and reply rendering into Numba could save about 2 of the 17 us. We did not try it, because it would be
a second JSON implementation.

## Audit records: written before the reply

Options were a buffer with a background flush, a memory-mapped file, and one `write` per kernel call. Only the last
two survive a killed process and let another worker find a record for feedback at once, and a mapped file turns a
full disk into SIGBUS. The `write` was the only one built. With counters it costs 0.19 us per decision in a batch of
256 (0.91 against 0.72). Records have one size, so a decision ID gives the file offset, and there is no index.
