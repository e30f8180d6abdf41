# Failing and incapable models

**Problem.** Every request tried a rate-limited or hanging model first, for up to 600 s. Keep-alive bytes reset the timeout
for ever. A refusal of `tools` or a schema reached the caller unless its wording was on a list.

## Decisions

- **Any refusal falls back.** No list of wordings is complete. The price is that a malformed request, or one that a content filter
  refused, goes to every allowed model. `allowed_models` still bounds who sees it.
- **A refusal counts against a model only after another has answered the same request.** Otherwise three malformed
  requests would move everyone's traffic. It counts only for that kind of request, so a model without `/v1/messages` keeps its chat traffic.
- **One circuit breaker serves provider faults, refusals and the embedder.** Its state is in shared memory. A probe is counted as
  failed before it starts, so workers need no lock and a probe that never returns needs no timer.
- **An open circuit is a preference.** If no other model is eligible, the request still goes there.
- **A stream is held back until its first content.** An error that follows `message_start` or an empty first chunk can then still fall back.
- **A stalled call is hedged, not cancelled.** A long answer looks like a hang. Cancelling would pass it from model to model
  and lose it, whereas a wrong hedge costs one more call. A call has stalled only if its model has answered nobody meanwhile.
- **The rules only narrow `allowed_models`.** The audit log already holds that mask, so replay needed no change.

## A hang under load

`python -m benchmarks.gateway.failures` at 2,500 requests a second, on a busy host where the gateway's capacity was about 2,900.
The hanging model had 96% of the traffic. No version lost a request. Each row is one run.

| Version | Median p99 per half second of the fault | Worst p99 |
|---|---|---|
| Wait 2 s, then hedge all stalled calls at once | 6,398 ms | 9,567 ms |
| With the four changes below | 26 ms | 1,539 ms |

In the first version, 5,000 calls piled up, and the spare capacity could not clear them. The changes were measured together; the
shares come from a profile of that version.

- Once 200 calls are unanswered, the shortest stall is 0.25 s instead of 2 s. The limit of twice the model's latency still applies.
- At most 1,000 hedges start per second, oldest first.
- Garbage collections took about a sixth of the core, so their threshold is now 100,000 allocations.
- Reading 14 circuits per request took 7%. The result is now cached until the scope's marker entry changes.

Wrong guess: that a stall should raise the model's limit for all its calls, so that a model that has become slower can answer a
probe. Each stalled call would then double the wait of the next. The higher limit applies only to later calls.

## The tolerances in 0.4.0

| Event | Result |
|---|---|
| Three requests fail in a row, not counting the official clients' retries; or a connection fails, or an error states a retry delay | All workers skip the model. One request probes it every 1 to 8 seconds, and a good answer restores its traffic |
| A model answers nobody for twice its slowest recent latency, and usually at least 2 seconds | Each waiting call counts as a failure. Once the model is skipped, or outside a tool exchange after half of `timeout_seconds` and at least 300 seconds, the request also goes to the next best model. The first answer wins, and both calls are recorded |
| A reused connection closes within 2 seconds, without a reply | The request is sent again on a new one |

Requests use the first one that is not skipped, which keeps the prompt cache. After any failure or refusal but a content filter's, or in a hedge, they try
the others before another model. The table above applies to each endpoint, and a model is skipped once all of them are. Calibration uses only the first.

## Latency while the best model fails

At 800 requests per second, the model with all the traffic fails for 6 seconds. Every request was answered. Each row is one run, and p99 is computed for each half second. Before a failure it was 24 to 76 ms.

| The model | Median p99 | Worst p99 | Traffic returns after the repair |
|---|---|---|---|
| Answers 503, or 200 without a completion, or resets its connections | 32 to 51 ms | 304 ms | 1.9 s |
| Answers 400, or 429 with `Retry-After: 5` | 37 to 53 ms | 84 ms | 4.9 s |
| Hangs, or sends only newlines | 63 to 68 ms | 1,820 ms | 1.7 s |
