# The LiteLLM plug-in

**Problem.** Many firms already run LiteLLM, and need the table's choice there with a version and a decision ID.

**Options**, from reading its source. A custom strategy has no proxy setting. A pre-call hook that rewrites `model` runs
in the proxy only, and once per request. A classifier falls back to LiteLLM's heuristic, which gives decisions without
a table version. A routing plug-in runs in both the SDK and the proxy, before every attempt, so it was chosen, with a
callback on the same object for headers. Only this option was built.

**What running version 1.116.0 showed.**

- A plug-in can only remove candidates, so narrowing to one model leaves a retry nothing else. On a retry the metadata
  holds `request_retry_count` and the earlier signals, so the plug-in decides again without the failed models. The
  query is embedded again, because an embedding in the metadata could reach LiteLLM's logs.
- Wrong guess: that `metadata["model_group"]` names the group being routed. It stays the requested name in a fallback
  and behind an alias. The first version therefore left an alias of the routed group unrouted. A group with exactly the
  mapped models now counts as routed too.
- Fallbacks to other groups failed: LiteLLM keeps the narrowed list in the metadata and filters the next group by it
  ("No deployments left after routing-plugin filtering"). We first took this for a limit, because the plug-in gets a copy
  of the metadata and cannot remove the key. The copy is shallow, so the plug-in now overwrites the list in place. That
  stale list had also been what kept a restricted request out of other groups, so the plug-in now refuses those itself.
  `attempted_fallbacks` is still 0 in a fallback, so a fallback is recognized as a retry without any mapped candidate.
- Without an entry under `callbacks`, the proxy never ran the hook that moves `fedrouter` to the metadata, so
  `allowed_models` had no effect. The constructor now registers the callback.
- A fallback runs on a shallow copy of the metadata, so the caller's dictionary kept the earlier signals. The plug-in
  now updates the earlier signals dictionary in place.
- For the Responses API, plug-ins see `litellm_metadata` and not the caller's `metadata`, where `allowed_models` would be
  ignored. The pre-call hook moves the parameters.

## Deciding in the deployment filter

**Problem.** The design above leaked in the SDK. A routing plug-in sees one metadata dictionary and no other field, so a
restriction in `fedrouter=`, in `extra_body`, or in the other of `metadata` and `litellm_metadata` was ignored. It also could
not see `tools`, a schema or a system prompt.

| Hook | Sees the whole request | Runs for | Can |
|---|---|---|---|
| `run` | No | Each attempt of the Routers that list the plug-in | Narrow |
| `async_pre_call_hook` | Yes | The proxy only, once | Rewrite |
| `async_filter_deployments` | Yes | Each attempt of every Router, except calls by deployment ID | Narrow |
| `async_pre_call_deployment_hook` | Yes | Every asynchronous call | Rewrite or refuse |

No hook is enough alone. Now `run` only marks the call, the filter decides, and the last hook refuses a restricted call that has no
decision for its deployment. So a call form that we have not foreseen fails closed. The filter gets only deployments that are not in
a cooldown, and the in-place edit of LiteLLM's private candidate list is gone.

- LiteLLM registers only one of two callbacks whose public attributes are equal, so a second plug-in in a process had no
  hooks. Each now has a public ID.
- LiteLLM does not retry status 400. A `model_group_retry_policy` works if the caller passes it, but not if a hook adds it.
  Setting `num_retries` on the exception has no effect by itself, and the deployment's failure hook gets only a copy of the exception. The
  failure log hook gets the real one before the retry decision. Setting its status to 409 there, together with `num_retries`, works in
  all three APIs without configuration. That relies on undocumented order, which the tests pin.

## Unfinished streams

A stream that broke off after its first content had no usage record, so the report and the budget missed its cost. The failure hook now writes an
estimate. For a stream that its caller closes or drops, the SDK calls no hook at all, and no hook receives the stream before it is read.
It does release the call's logging object, so a finalizer on that object records the prompt's cost. The finalizer holds only the decision ID, because
a reference to LiteLLM's own data could keep the object alive. It therefore also counts a stream that was cancelled before its first content.

## Wrapped methods and failures in 0.4.0

The plug-in wraps these four methods of each `litellm.Router` that is created with it in `plugins`. It refuses to route a call in an API that it cannot read, such as `generateContent`. A streamed call returns at its first
content.

The table does not decide the proxy's token counts. If a count names a routed group or has a restriction, the plug-in refuses to select a
deployment, and the proxy logs that and counts locally. Any other count goes to its group's provider.

- A refusal, such as status 400, leads to the next best model whatever `num_retries` is, as in a gateway with `max_attempts = 3`. To make LiteLLM retry it, the plug-in
  changes the status of that attempt's exception to 409, and the type of a 404 or context error to `BadRequestError`, which other callbacks may see. The caller gets the real status.
- For other failures, each of LiteLLM's retries is a new decision without the models that failed, so `num_retries` sets the
  number of fallbacks. That includes a stream that breaks off before its first content.
- Unless you set `allowed_fails`, `allowed_fails_policy` or another `cooldown_time`, LiteLLM starts no cooldown for a model's only deployment in the group and its `fallbacks`, because the plug-in
  skips failing models itself. A request whose allowed models are all in a cooldown gets 503.
- A model that hangs loses its new traffic. Calls that are already waiting for it end at LiteLLM's `timeout`, because LiteLLM
  owns the connections.
- `fallbacks` and `context_window_fallbacks` to a group with mapped models are routed among those, also among the ones that answered 404 in another group. A fallback to any
  other group has no decision, so it is refused if the request has a restriction or the `Router` has `allowed_models`.
  A spent budget refuses it too, but its cost is not recorded.
- LiteLLM's response cache, if you turn it on, gets a namespace for each model, so a cached reply comes from the model
  that the decision names. It gets no usage record, and `plugin.record_feedback` refuses a grade for it.
