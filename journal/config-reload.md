# Reloading the gateway's config, and several endpoints for a model

## Problem

A new model or provider key needed a restart, with 23 s of refusals. One model in two regions was refused, and after a 429
all of 50 requests went to other models.

## Reloading

| Option | Verdict |
|---|---|
| Start new workers and drain the old ones, as nginx does | Twice the workers for as long as the longest stream, and each new one has forgotten the providers' latencies |
| Each worker watches the file | A worker that is replaced while the file is invalid would start with the config from the gateway's start, and could regain a provider that a client has since forbidden |
| **The supervisor checks the file, and publishes its bytes in shared memory** | Chosen. A replacement is forked from the last valid config, and an error is logged once |

A file that is cut at a table's boundary is valid TOML, and could lack `[clients]`. So a change applies once two checks, half
a second apart, have read the same bytes. A file that changes `[node]`, `[embedder]` or `store_url` is refused whole, so that
the config in force always equals some version of the file.

An environment variable cannot change in a running process, so a provider's key can be in a file, which is watched too.

## Endpoints

The first plan retried inside one call, below the routing rules. That needed a second set of circuits, stall detection and
usage records, and a hanging region would have opened the whole model's circuit. Instead each endpoint that is tried is an
attempt, with its own decision and usage record, and circuits and latencies are kept by endpoint. Hedging to another region
then needed no code. The cost is one more audit record for each retry.

Endpoints are tried in their order, and not balanced: a prompt cache and a stored response exist at one endpoint only. Any
failure but a content filter's tries the others, because a 400 or 404 can be one deployment's API version, and
`previous_response_not_found` means that another endpoint has the response.

An erasure links a request's attempts in the audit log, and assumed one attempt for each model. The reason `other_endpoint`
records the exception.

## Token counts

For `auto`, the model is unknown until the request is made, and asking a provider would send the text to one that may never
answer it. So the count is local, and errs high by a third like the context check. A named model's provider is asked,
under the request's restrictions.

## No translator

With LiteLLM 1.116.0 as the upstream, both clients reached mocks of OpenAI, Bedrock (Converse and InvokeModel) and Vertex,
whole and streamed. **Wrong guess:** that this needed no change here. LiteLLM puts its own list price into the usage of chat
streams, and of no other reply. A stated cost takes precedence, so the same call was recorded as 0.005 whole and as
0.0000016 streamed. Hence `uses_stated_cost = false`.
