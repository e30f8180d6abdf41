# The gateway

**Problem.** A firm without LiteLLM needs `model="auto"` behind the OpenAI API, with at most 1 ms added at the median
beyond embedding, and twice LiteLLM's requests per core.

## Correctness decisions

- **Fallback is a new decision.** Following `fallback_models` would leave a decision ID whose record names the failed
  model, and feedback would credit that model. Routing again costs one more audit record.
- **Values stay bytes.** The body is decoded to `dict[str, msgspec.Raw]`, so `1.10`, `1e400` and 30-digit integers
  survive, as a test checks.
- **A stream starts after its first content**, so an error event or plain JSON with status 200 can still fall back.
  Only whole events are forwarded, so an error event can follow a cut-off one. The `openai` client takes a stream that
  ends without `[DONE]` for a complete answer.
- **Context size is estimated at 3 bytes per token**, which overstates English by about a third. The first draft
  refused whatever exceeded every context, and so would have refused prompts that fit. Now the largest model is tried
  up to twice its limit.
- **The HTTP client never repeats a request**, because a repeat may be billed twice. Idle connections expire after 4 s,
  before uvicorn closes them at 5 s.
- **A stream to an HTTP/1.0 caller has no chunks.** nginx speaks HTTP/1.0 to its upstream by default.

## First version: aiohttp

All on an idle 32-vCPU AMD EPYC virtual machine, with the gateway on one core, by `benchmarks.gateway.overhead`.

| Client for the embeddings endpoint | Requests/s: 1 KB, 300 KB, stream | Added ms: 1 KB, 300 KB, stream |
|---|---|---|
| HTTPX, three runs | 216-277, 166-172, 162-225 | 5.3-5.9, 4.9-5.6, 4.5-5.4 |
| aiohttp, two runs | 816-921, 445-456, 346-518 | 2.7-2.9, 4.0-5.3, 1.9-2.7 |

That change alone gave 3.5 times the throughput for small prompts: HTTPX's asynchronous client took about 3 ms of the
4 ms per request. A third aiohttp run hit a 200 s limit for the whole benchmark, LiteLLM included, and printed nothing.

**It missed the 1 ms goal.** Wrong guess: that waking an idle vCPU explains most of it, since a proxy adds two wake-ups
and a direct call already takes 1.2 ms. With everything on one CPU that never idles (`--single-cpu --rate 100`, on a
machine with other work), the gateway still added 2.2, 3.7 and 2.4 ms. A direct call there took 0.72 ms against 0.08 ms
back to back, so code that runs after a pause is slow on this machine, perhaps from cold caches. At 200 requests per
second on one connection, with separate CPUs, requests queued and the median rose to 10 ms.

We suspected a stall, such as a timer or a thread that holds the GIL, because a single request is so much slower than the
throughput suggests. A system call trace of the worker shows none: three reads, four writes (one is the audit record),
and no wait except for the upstream. The time is CPU time. On a busy Zen 5 virtual machine a request took 0.46 ms of CPU
with 16 connections and 1.2 ms when sent alone, presumably because caches go cold while the core waits for each of the two
upstream calls. In a sampling profile under load, aiohttp's client was about a third of the worker's time, its server
and the event loop another third, and the decision with its audit record about a tenth. Reaching 1 ms at a low rate
therefore needs less HTTP code per request, on both sides.

## Second version: the routing node's server and a client of our own

**The benchmark came first.** It subtracted two separately timed calls, each of which paid for a cold upstream, and so
flattered the gateway. The baseline is now one caller that makes both calls in sequence. The loop is open, requests carry
the `openai` client's headers and differ in length, and nginx making two upstream calls shows the floor. nginx first added
1.1 to 2.0 ms, because `auth_request` drops its connection when the reply has a body. With an empty reply it adds 0.1 to
0.6 ms.

Added ms at 30 requests/s for 1 KB, 300 KB and a stream, on a busy Zen 5 virtual machine. Each row compares two versions
that ran in turns, so rows do not chain exactly; the noise is about 0.2 ms.

| Change | Before | After |
|---|---|---|
| The node's server and `http_client` for aiohttp's server and client (not measured apart) | 3.7, 3.7, 3.3 | 2.4, 2.4, 1.3 |
| Call the embedder before the checks; no NumPy normalization (0.18 ms of this) | 1.9, 1.9, 1.8 | 1.5, 1.5, 1.1 |
| Reuse a parsed head whose `Content-Length` differs (no stream figure) | 1.4, 1.9 | 1.3, 1.4 |
| Rejected: decode only the last message first (1 KB, 300 KB, 100 x 1 KB) | 1.3, 1.4, 1.8 | 1.1, 1.7, 1.7 |

The last one needs a second pass over a single large message, and its gains are within the noise.

**Wrong guess, again: idle CPUs.** With loops of `SCHED_IDLE` priority that keep the CPUs from halting (`--idle-poll`),
the first row's gateway still added 1.9 ms of its 2.4. Timestamps around each step showed no single cause. Every step is
several times slower after 33 ms without a request than under load: normalizing one vector took 179 us, and creating a
task and leaving the handler about 120 us. So the cost follows the amount of distinct code on the path, and the cure is to
remove code or to run it while the embedder or the upstream is busy. For that, `HttpClient.post` is a plain function that
sends at once, because Python 3.11 cannot start a task eagerly. The price is that a request which is refused later has
already been embedded.

What remains on the path for 1 KB, in us, before the head was reused: head 250, messages and embedding request 130,
embedding reply 150, decision with audit record 220, chat request 50, chat reply 130, and the system calls that any proxy
makes. A body of 300 KB adds about 100 for receiving it in parts, 190 for decoding its JSON and 60 for sending it on.

On an idle machine, before the head was reused, the aiohttp version added 2.17, 2.38, 1.97 and 2.89 ms (1 KB, 300 KB,
stream, 100 x 1 KB) and this one 0.81, 1.32, 0.89 and 1.27, at 2.0 to 2.6 times the requests per core. With the head reused
and on the busy machine, it added 0.90, 1.37 and 1.39 ms (no stream) at 30 requests/s and 0.67, 0.87 and 0.72 at 300, where
caches stay warmer. A run at 300 two minutes later gave 1.35, 1.72 and 1.24, but nginx then added 0.7 to 0.8 ms too.

A later run with the head reused, on another machine of that type, had one quiet repeat of three. It served 3,428 requests
of 1 KB per second against 2,911 before, while nginx served 11,168 against 10,668. The added latency stayed at 0.81 ms, so
the reuse gains throughput at most, and no measurable latency.

`RouterClient` keeps its own connections: it pipelines and hedges, and never reads headers or streams. Both clients leave
parsing to llhttp.

## Why LiteLLM is so slow here

Requests/s on one core of the busy machine, 1 KB, four samples each:

| LiteLLM 1.116.0 | Requests/s |
|---|---|
| Defaults, 14 deployments with invented names | 15-18 |
| The settings of its page "Production Best Practices", with names from its price list | 16-19 |
| The same with one deployment | 18-20 |
| `PYTHON_GC_THRESHOLD=100000,50,50` | 20-21 |
| `LITELLM_RUST=1` | 17-20 |
| `LITELLM_RUST_FIRST=1` | 18-25 |
| Huge pages for the heap | 19-21 |
| **Version 1.79.1**, production settings | **63-77** |

So it is the release and the machine, not the configuration. The profile is flat: about 25 middlewares, authentication,
a rate limiter, cost calculation and logging, and under a tenth in the call to the provider. In 1.116.0 the Rust front end
serves only `/v1/messages` and forwards chat requests, as its header `x-litellm-gateway: python` shows. The published
figures are for whole clusters: 1,170 requests/s on 16 CPUs is 73 per core, and 3,000 on 132 with long prompts is 23.
The benchmark now uses the production settings and the GC threshold, and includes 1.79.1 as the stronger peer.

## The table can change during the embedding call

To save latency, we had moved all work that needs no embedding into the wait for the embedder, and with it the choice of
the eligible models. A fault campaign on 2 cores then found one gateway decision that differed from its replay. It
carried a new table's version, but could choose only among the old table's models, and the model that the new table added
was the best. The same path would have ignored a lowered context size. The window is the embedding call, which takes a
millisecond in the campaign on idle cores, so thousands of earlier faults had missed it. With a hosted embedder it is a
hundred times longer, and a fallback reused the list even later.

| Option | Verdict |
|---|---|
| Decide on the table of the request's start | Permitted by P2, but a retired model would stay in use for the length of a fallback. |
| Decide, compare the versions, and decide again | Leaves an audit record of a decision that nobody got. |
| **Compute the eligible models inside the router's lock, from the table that decides** | One pass over the pool per decision. |

The early check stays, so that a request without an eligible model does not wait for the embedder.

In three short runs the new gateway seemed 0.2 ms slower than 7daed95's, in 9 of 12 measurements. Seven turns with a
copy of the new source as a control did not confirm that: for small prompts it added 0.61 and 0.63 ms against 0.68, at
equal throughput. For streams it added 0.55 and 0.36 ms against 0.23, with overlapping ranges.

## With the default embedder and the shared rules

The static embedder runs inside the worker, so the gateway no longer starts the embedding before it has checked the request.
Those early starts were never read when the request was refused, and left up to 9,195 sockets open.

The rules for conversations, circuits and usage cost time. With an instant embeddings endpoint, in alternating runs on a busy host,
release 0.2.1 answered 3,456 requests a second and the new code 2,678, before the second change below. For streams the figures were 1,710 and 936.
With a real embedder, 0.2.1 had managed 11 to 120.

| Change | Before | After |
|---|---|---|
| Decode a plain text chunk with one typed decoder instead of the general event reader | 780 streams/s | 1,510 |
| Yield to the event loop before sending, and write replies in a later step | 2,709 requests/s | 3,192 |
| Also yield between embedding and deciding | 3,192 | 3,316 |

The last two rows are medians of 20 alternating runs. Yielding adds work, but concurrent requests then pass each step together,
which presumably keeps that step in the CPU's caches. The remaining profile is flat: the decision with its audit record and ID takes 20%,
embedding 14%, sending 11%, and the usage record about 10%. The rate depends strongly on the host's other load: the same code gave
1,800 to 4,500 requests a second within one minute.

## A second profile

Reading events took 23% of a stream's time, and only about a third of that was JSON decoding. System calls and the event loop took 30%.
The table gives the worker's CPU time per request after a change, divided by that before it. Each cell has the medians of two series of 40
alternating runs of 0.3 s. The first change does not touch whole replies, so its last cell shows the noise. The machine has no instruction counters.

| Change | Streams | Whole replies |
|---|---|---|
| Read the leading text chunks of one socket read in one loop, without classifying each | 0.92, 0.95 | 1.03, 1.00 |
| Cache msgspec's decoder for each type | 0.97, 0.93 | 0.95, 1.00 |

The first change gains only where several events arrive in one read. The second is within the noise for whole replies. It stays because
the four calls of a request take 3.1 us instead of 9.0 when timed alone. Inserting a usage row takes 6 to 9 us alone, and was left as it is.

**3,000 requests a second is not reached reliably.** The two series had medians of 3,238 and 2,900. `benchmarks.gateway.overhead` later gave 2,155
(1,583 to 2,527) while a test suite shared the gateway's core. No run had an idle machine. Streams reached 1,328 a second, or 74% of nginx in the
same run, against 53% before. The changes explain about a tenth more, and the machine's load presumably the rest.

**With an instant embeddings endpoint, release 0.2.1 is still faster.** Five alternating runs of 0.5 s on the busy machine gave 1,578 against 2,760 whole replies a second, and
663 against 1,183 streams. That gap for whole replies is wider than the one above, and we did not find out why.

## Work once per event loop iteration

Each figure below is the median ratio of requests per second to that of the code before the change, in 12 to 50 alternating runs of 0.5 or
1 s on a busy machine. Single runs of one version ranged from 2,000 to 4,800 requests a second, so ratios within about 0.03 of 1 are noise.

| Change | Ratio | Kept |
|---|---|---|
| Embed the texts of one iteration in one call, 4.6 on average | 1.08 | Yes |
| Remove the two yields of the section before last | 1.01 | Yes |
| Both | 1.07 | Yes |
| Two more yields, before embedding and before the usage record | 1.00 | No |
| Wait for 4 iterations, which gives 11 texts per call | 1.02 | No |
| The same, and yield between deciding and sending | 0.93 | No |
| Skip the selection of capable models, the lookup of the embedder, one circuit and one copy of the fields, as caches at best would | 1.02 | No |
| The same, and decide the requests of one iteration together | 1.03 | No |
| Write no usage record, to see what it costs | 1.02 | No |
| Put Python's heap in huge pages | 0.99 | No |

Wrong guess: that the steps are slow because they run cold, so that larger batches would help. The steps that take 61 us in a loop
of their own take about 185 us in the server, but batches of 11 change little. A request makes about 500 function calls, the interpreter has 56%
of the samples and the operating system 17%. Deciding together would also have let several requests probe one open circuit at once.

For streams, the HTTP parser now appends each chunk to a list without a Python call, and the test for a plain `data:` line takes 63 ns
instead of 167. On an otherwise idle machine, with the batched embedding, three alternating pairs gave 1,567, 1,499 and 626 streams a second against 1,361,
1,363 and 1,330. In the third, the host was short of CPU time and nginx halved too. Whole replies gave 2,902, 3,359 and 2,649 against 2,839, 2,961 and 2,293.

On the final code, with an instant embeddings endpoint, five alternating runs gave 2,279 (1,710 to 2,528) whole replies a second against 3,309 (3,057 to 3,670) for
release 0.2.1, and 1,105 (958 to 1,135) streams against 1,788 (1,324 to 1,903). The profile shows no single cause. That release has no conversations, circuits or usage record.

## Refused requests and sockets

300 callers were refused for 12 s each time, by a gateway with an embeddings endpoint. Release 0.2.1 had up to 9,195 sockets open.

| Refusal | Replies | Most sockets open | Different sockets seen |
|---|---|---|---|
| 503 for `min_table_version` | 60,494 | 605 | 631 |
| 422 for `max_cost` | 46,106 | 605 | 612 |
| 422 for `allowed_models`, before embedding | 58,540 | 305 | 305 |

## Sizes and refusals in 0.4.0

A request's size is estimated as one token per 4 bytes of text, tools and schemas, plus 1,000 per attachment. A model is excluded if four thirds of that, plus the
output limit, exceeds its context. If none is left, the largest is tried, and more than twice its context gets 400 `context_length_exceeded`.

When a model refuses a request, the next best is tried. A refusal is 501, any 4xx status that is no [failure](../docs/gateway.md), or an error event that names such a status.

| Refusal | Counts toward `max_attempts` | Affects other requests |
|---|---|---|
| By a content filter, also as an empty answer with status 200 | Yes | No |
| For the request's own fault: an invalid image, an unknown stored response, a size above the rate limit or the credit, no spare capacity for `service_tier="flex"` | No | No |
| Any other | No | After three in a row that another model then answered, requests of that kind skip the model |

Requests are of one kind if they have the same API, headers, parameter names, roles and types of content, and a similar size. A skipped model is tried
again at intervals of 10 seconds to 10 minutes.
