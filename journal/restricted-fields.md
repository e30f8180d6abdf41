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

An unrestricted request pays one lookup of its client's providers. A restricted one also has its `tools` decoded.
