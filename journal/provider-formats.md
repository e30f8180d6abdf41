# Reading providers' replies as they define them

**Problem.** The gateway had been written against OpenAI's and Anthropic's common cases. Fifteen replies that real providers send, replayed
by a mock, each gave a wrong cost, a wrong route or a failed request. With reasoning tokens outside `completion_tokens`, a budget of $1 allowed $21.43.
All fifteen now pass. No hosted provider was called, so each fact is only as current as its source. [call-pricing.md](call-pricing.md) covers prices.

## Formats

| Provider | Usage | Errors and retries | Streams | Sources opened |
|---|---|---|---|---|
| OpenAI | Reasoning, audio and cached tokens are parts of the two counts. `cache_write_tokens_details` has lifetimes of 30 minutes and 12 hours. `service_tier` is beside `usage` | A failed response has a code: `server_error` and `rate_limit_exceeded` concern the provider, `invalid_prompt` and the image codes the request. `retry-after-ms` precedes `retry-after`, which can be a fraction | The client needs no `[DONE]`. A Responses error event has `code`, `message`, `param` and `sequence_number` at its top | `openai` 3.80.0: `completion_usage.py`, `response_usage.py`, `response_error.py`, `response_error_event.py`, `_streaming.py`, `_base_client.py` |
| Anthropic | `input_tokens` excludes the cache. Lifetimes are 5 minutes and 1 hour. `service_tier`, `speed`, `inference_geo` and web searches are inside `usage`. Compaction is only in `iterations`, where `fallback_message` means that another model answered | A closed list of error types. `stop_reason` can be `refusal`. `workspace_id` and `user_profile_id` travel as headers | Counts are cumulative, and all but `output_tokens` are optional in `message_delta`. An error event has no status | `anthropic` 2.25.0: `beta_usage.py`, `beta_message_delta_usage.py`, `beta_fallback_message_iteration_usage.py`, `error_type.py`, `_streaming.py` |
| Azure | As OpenAI | A filtered prompt is 400 with `content_filter` or `ResponsibleAIPolicyViolation`. A filtered answer is 200 with that `finish_reason` and no content | Chunks without choices carry annotations | docs.litellm.ai/docs/errors/azure/content-filter, developersdigest.tech/errors/api/azure-openai. Both are second-hand |
| Gemini | Translations of its usage can leave thinking out of `completion_tokens` and in `total_tokens` | An error can be wrapped in an array | | router-for-me/CLIProxyAPI#5733, Portkey-AI/gateway#1460, google-gemini/gemini-cli#12214. The search did not return Google's own page |
| xAI | `cost_in_usd_ticks` is the billed amount, at 10^10 per USD. Reasoning is billed as output, and added to the total | | | docs.x.ai/developers/cost-tracking, docs.x.ai/developers/rate-limits |
| DeepSeek | `prompt_cache_hit_tokens` | 402 is an empty account, and 422 an invalid parameter | Under load, comments or blank lines for minutes | api-docs.deepseek.com/quick_start/error_codes, and a mirror of its page on rate limits |
| OpenRouter | `cost` is the whole price, but with `is_byok` only a fee beside `cost_details.upstream_inference_cost` | `error.code` is the status, also in a reply with status 200 or in an event. 403 can be moderation | | openrouter.ai/docs/api/reference/errors-and-debugging |

These are from memory, and no opened source confirms them: Gemini's `retryDelay` and its suffix on `content_filter`, DeepSeek's `insufficient_system_resource`,
and the phrases `Request too large`, `resource_unavailable` and `fewer max_tokens`. A phrase that never occurs changes nothing. The fields for DeepSeek's cache and for
OpenRouter's own key were seen only in a mock or as names in LiteLLM's source.

## Decisions

**Fields are read by shape, not by provider.** A setting `provider = "xai"` was considered. Proxies mix the shapes, and a wrong setting would be a silent wrong cost.
A total above its parts is added to the output, and is flagged unless it equals the stated reasoning tokens.

**An error has one of four kinds,** where it had two: the provider's, a missing capability, a content filter's, and the request's own. Only the first opens a circuit, and only the second teaches
that a model lacks something. Errors without a status, in events or under status 200, get the status that they name; before, all were 502. Phrases can only move an error
toward the request's side, because an error can quote the prompt. That is why an empty account that is reported as 400 still counts as a refusal.

**One request is one failure.** The official clients retry a 500 twice, so one request that crashed a provider opened its circuit for everybody. They number their retries
in `x-stainless-retry-count`, which is now believed. Comparing the contents of failed requests was rejected: a health check repeats its text, and should open the circuit.
A call that stalled and then timed out had also counted twice.

**Keep-alives before content.** The gateway held back everything until the first content, so a proxy's idle timeout ended slow streams.

| Option | Loses |
|---|---|
| Forward the provider's events at once | The fallback, for every stream |
| Commit to the model after 10 seconds | The fallback exactly where a provider hangs |
| Send the head with the current model's headers, and comments | After a fallback the headers would name the wrong decision, and a grade would go to the wrong model |
| Send the head without those headers, and comments (chosen) | The headers and the error status of streams that wait over 10 seconds. The first event still has the decision |

A comment is sent only when the provider sends something, so a caller's timeout still notices silence. Blank lines before a whole reply are not relayed, because a later failure could not be reported.

**A closed idle connection** is repeated once on a new one, if nothing had arrived and at most 2 seconds had passed. The race lasts one round trip. A later close may follow billed work.

**`stream_options`** is now dropped only if the error names it, as in the plug-in. [Earlier](bug-stream-usage-negotiation.md), an unexplained refusal was sent three times to tell three causes apart.
The firm knows whether its server takes the parameter, and can say so; the log names the setting. A probe with a fixed text was rejected, as a billed call that no request asked for.

**Conversations** were keyed on every string of every message, in the order of its JSON keys. The key now covers only the text of what the model did not write, without whitespace.
Two conversations with equal prompts and different answers share a key, which at worst holds one on the other's model while that is nearly as good. A changed system prompt still
ends a hold for the cache, because the cache is then lost. A tool exchange ignores what its model has refused for others.

**Truncated chains.** The size of a chain had one number for two questions. Now the turns that the provider may drop count toward the cost, and not toward the context.
After a truncating turn, the provider's own count of input tokens replaces the estimate.
