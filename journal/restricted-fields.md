# Which fields a restricted request may have

**Problem.** Under a restriction, the gateway and the plug-in refused four field names. Testers sent a restricted client's text to a forbidden model
with four others in one hour: `router_settings_override`, `deployment_id`, `extra_body.model` and an advisor tool's `model`.

| Option | Verdict |
|---|---|
| Add those names | LiteLLM 1.116 has 439 keywords of its own, and each release adds some |
| Drop unknown fields silently | The answer changes, and nobody learns why |
| Refuse unknown fields in every request | It breaks vLLM's and OpenRouter's sampling fields where nothing is forbidden |
| **Refuse them under a restriction, unless the model lists them** (chosen) | The firm states which fields its upstream treats as harmless |

The lists are the parameters and tool types of `openai` 3.80 and `anthropic` 2.25, and a test compares them with the installed clients.

- **A block restricts every request.** Otherwise a field could name the blocked model. The price is that a block makes unlisted fields fail.
- **A named model alone does not.** Its caller has forbidden nothing, so only the known fallback fields are refused, as before.
- **An advisor must be at the provider of the call.** Allowing any permitted model would have needed a second usage record, for a call that the gateway never sees.
- **Regions and MCP servers matter only under `allowed_providers`.** They keep the model.
- **The check is part of each attempt's selection of models,** so a reload or a block applies to a request that is waiting.

## Cost

CPU µs to decode a chat request, profile it and select its models, as the best of 15 runs of 300 on a busy AMD EPYC. Equal code varied by up to 3 µs at 1 KB.

| Request | Before | After |
|---|---|---|
| 1 KB | 15 | 12 |
| 1 KB, restricted | 16 | 15 |
| 34 KB | 47 | 50 |
| 34 KB and 20 tools, restricted | 134 | 178 |

A restricted request has its `tools` decoded. Searching the prompt once for a misplaced label and again for a tool call's tag took 75 µs at 34 KB, so both now contain one word.
