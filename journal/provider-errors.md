# Providers' errors

**Problem.** The gateway falls back to another model, and the embedder shortens a text, when a provider's error says
that this could help. The OpenAI API has no status for "too long" or "not with this model": both are 400. Each of the two
components had four phrases, written from memory, and neither had been read against OpenAI's specification.

## Sources

| Source | Used for |
|---|---|
| `openai/openai-openapi`: `openapi.json` at db3e531, and `openapi.yaml` at d033c36 | Chat and embedding requests, message parts, the end of a stream, `Embedding`, `Error` |
| The `openai` client 3.80.0 | `Model`, the newer message parts, retries |
| LiteLLM 1.116.0, `exception_mapping_utils.py` | Phrases of OpenAI, Azure, Anthropic, Gemini, Bedrock, Cohere, Cerebras and Text Generation Inference |
| `badlogic/pi-mono`, `overflow.ts`, and later copies of it | xAI, Groq, Mistral, Together, OpenRouter, Moonshot, MiniMax, DashScope, LM Studio, Ollama |
| The source of vLLM and of Text Embeddings Inference | Their phrases |
| Error replies that users quote in public issues and code | llama.cpp, and the errors that concern one upstream |

No hosted provider was called, so a phrase is only as current as its source.

## What did not match

| Assumption | Fact | Change |
|---|---|---|
| Four phrases cover a context error | The gateway recognized 6 of the 24 length errors that were collected (now in `tests/unit/embedders/test_length_errors.py`), and the embedder 7. Those of Gemini, xAI and Bedrock and two of vLLM were missed, so the caller got 400 although a larger model was allowed | One list for both |
| Any other 400 concerns the request | The specification says that some models refuse `max_tokens`. Anthropic reports an empty account with 400, and Gemini an invalid key. With `model="auto"` the caller cannot avoid these | They fall back |
| A phrase means the same under every status | Bedrock's rate limit says "Too many tokens", and an error can quote the text. A 429 could halve a text and cache that vector | Only 400, 413, 422 and 500 count |
| Every server takes 32 inputs | Text Embeddings Inference can be set lower, and answers 413 or 422 | The batch is split |
| An error's body is JSON | A proxy in front of the upstream sends HTML, which the gateway labelled as JSON | The content type is forwarded |
| `Retry-After` is a number | RFC 9110 also permits a date | Both are read |
| LiteLLM gives plug-ins OpenAI's messages | For `/v1/messages` it passes Anthropic's unchanged. An image of 1 MB counted as 333,000 tokens and went to the largest model | Anthropic's and vLLM's attachment types count as attachments |

## Options

- **Call LiteLLM's classifier.** That makes an extra a dependency of the gateway, and its list lacks xAI and Groq.
- **A list of phrases.** The embedder still uses it to decide whether to shorten a text. The gateway did too, until
  requests with `tools` or a JSON schema got the cheap model's 400 although a capable model was allowed. No list covers every
  way to refuse a feature.
- **Fall back on every 4xx.** The gateway now does this; see [failing-providers.md](failing-providers.md).

## Left as it is

Server-sent events may end a line with a lone carriage return, or start with a byte order mark. The gateway treats such
a stream as an invalid reply and falls back; none of the sources shows a provider that sends one.
