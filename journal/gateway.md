# The gateway

**Problem.** A firm without LiteLLM needs `model="auto"` behind the OpenAI API, with at most 1 ms added at the median
beyond embedding, and twice LiteLLM's requests per core.

## Correctness decisions

- **Fallback is a new decision.** Following `fallback_models` would leave a decision ID whose record names the failed
  model, and feedback would credit that model. Routing again costs one more audit record.
- **Values stay bytes.** The body is decoded to `dict[str, msgspec.Raw]`, so `1.10`, `1e400` and 30-digit integers
  survive, as a test checks.
- **A stream starts after its first data event**, so an error event or plain JSON with status 200 can still fall back.
  Only whole events are forwarded, so an error event can follow a cut-off one. The `openai` client takes a stream that
  ends without `[DONE]` for a complete answer.
- **Context size is estimated at 3 bytes per token**, which overstates English by about a third. The first draft
  refused whatever exceeded every context, and so would have refused prompts that fit. Now the largest model is tried
  up to twice its limit.
- **aiohttp's own logger is silenced**, because its errors quote the bytes of a malformed request.

## Speed

All on an idle 32-vCPU AMD EPYC virtual machine, with the gateway on one core, by `benchmarks.gateway.overhead`.

| Client for the embeddings endpoint | Requests/s: 1 KB, 300 KB, stream | Added ms: 1 KB, 300 KB, stream |
|---|---|---|
| HTTPX, three runs | 216-277, 166-172, 162-225 | 5.3-5.9, 4.9-5.6, 4.5-5.4 |
| aiohttp, two runs | 816-921, 445-456, 346-518 | 2.7-2.9, 4.0-5.3, 1.9-2.7 |

That change alone gave 3.5 times the throughput for small prompts: HTTPX's asynchronous client took about 3 ms of the
4 ms per request. A third aiohttp run hit a 200 s limit for the whole benchmark, LiteLLM included, and printed nothing.

**The 1 ms goal is missed.** Wrong guess: that waking an idle vCPU explains most of it, since a proxy adds two wake-ups
and a direct call already takes 1.2 ms. With everything on one CPU that never idles (`--single-cpu --rate 100`, on a
machine with other work), the gateway still added 2.2, 3.7 and 2.4 ms. A direct call there took 0.72 ms against 0.08 ms
back to back, so code that runs after a pause is slow on this machine, perhaps from cold caches. At 200 requests per
second on one connection, with separate CPUs, requests queued and the median rose to 10 ms.

Not tried, and not profiled: the routing node's httptools server and connection pool in place of aiohttp's server and
client, and decoding only the last user message of a long request.

## Where the added latency goes

We suspected a stall, such as a timer or a thread that holds the GIL, because a single request is so much slower than the
throughput suggests. A system call trace of the worker shows none: three reads, four writes (one is the audit record),
and no wait except for the upstream. The time is CPU time. On a busy Zen 5 virtual machine a request took 0.46 ms of CPU
with 16 connections and 1.2 ms when sent alone, presumably because caches go cold while the core waits for each of the two
upstream calls. In a sampling profile under load, aiohttp's client was about a third of the worker's time, its server
and the event loop another third, and the decision with its audit record about a tenth. Reaching 1 ms at a low rate
therefore needs less HTTP code per request, on both sides. That was not built.
