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

## Compiled parsing and replies

After those changes `perf` gave 53% of a saturated worker to the operating system and 26% to the interpreter. In
process, decoding, deciding, recording and encoding took 2.8 us per request, so we estimated that compiling them would
save 2 of 17 us, and left it. That estimate was wrong. Between system calls the interpreter runs with cold caches, and
took 3 to 5 times as long as in a loop. A uvloop protocol that sends a fixed reply showed the real floor:

| Server, one Zen 3 core | Thousand requests/s | User time per request, us | p99 at 30,000/s in bursts, ms |
| --- | --- | --- | --- |
| nginx, fixed reply | 83; 84 | 2.1 | 0.46; 0.30 |
| uvloop, fixed reply | 102; 112 | 1.3 | 0.29; 0.36 |
| The node, with Python per request | 30; 53 | 18; 8.8 | 6.8; 2.1 |
| Compiled parsing and replies alone | 65; 64 | 6.3; 7.2 | 1.6; 1.7 |
| Also a decision call without allocation (a later run; nginx 77 and 0.53) | 82 | 4.4 | 0.92 |

uvloop is no slower than nginx, so an event loop of our own in Numba could gain at most 1.3 us, and would need a
second path for TLS. We did not build it.

`body_parsing.py` takes all bodies of an iteration. It decodes base64 with byte arithmetic that LLVM vectorizes, and
keeps the envelopes in an open-addressing hash table. Whatever it declines goes to the general decoder, so errors are
still written once. `decision_encoding.py` copies fragments that msgspec encoded, and prints the numbers. A float32
has a 24-bit mantissa, so one 64-bit product with a table entry gives 17 digits that parse back to the same value; the
shortest spelling would need a much longer algorithm. In a loop on Zen 5, in batches of 128:

| Step, us per request | Python | Compiled |
| --- | --- | --- |
| Decode base64 and the parameters | 1.05 | 0.34 |
| Encode the reply | about 1 | 0.2 |

The two kernels add about 8 s to the first start after an installation. Only `router serve` loads them.

## Large bodies

A batch body was copied into `bytes` by uvloop, sliced and joined. Now a body of 64 KiB or more goes straight into one
aligned buffer through `BufferedProtocol`. That interface costs a second Python call per read, so a connection uses
it only while its requests are large. The gain was not measured by itself.

## The protocol against RFC 9112 and llhttp

We read httptools' source, the changes of llhttp 9 and the server requirements of RFC 9112, and compared the server
with h11 on 150,000 mutated pipelined streams. The two never disagreed on a body. What we found:

| Finding | Change |
| --- | --- |
| llhttp does not check that `Host` is present | 400 without it |
| llhttp reads a request line without a version as HTTP/0.9 | 400 |
| httptools 0.6.0, which the package allowed, accepts folded headers and a chunk without its CRLF | At least 0.6.4 |
| `HEAD` got a 405 with a body | It is answered like `GET`, without the body |
| No `Date` header | Added, cached per second |
| The last reply of a connection was followed by `close`, which resets it if pipelined input is unread | Half-close, then discard input |
| One read of small pipelined requests could queue thousands of large replies | Requests wait while the write buffer is full |
| Each line feed of a chunked body searched the rest of the read | One search per terminator |

Two departures remain. An unknown transfer coding gets 400 and not the recommended 501, and the value of `Host` is not
validated, because nothing uses it.

## Audit records: written before the reply

Options were a buffer with a background flush, a memory-mapped file, and one `write` per kernel call. Only the last
two survive a killed process and let another worker find a record for feedback at once, and a mapped file turns a
full disk into SIGBUS. The `write` was the only one built. With counters it costs 0.19 us per decision in a batch of
256 (0.91 against 0.72). Records have one size, so a decision ID gives the file offset, and there is no index.
