"""Recognizes an OpenAI-compatible service's refusal of an input that is too long. The API has no status for it.

journal/provider-errors.md has the source of each phrase.
"""

_LENGTH_PHRASES = (
    b"context_length",  # OpenAI, Azure
    b"context length",  # OpenAI, vLLM, SGLang, Mistral, OpenRouter, Ollama, LM Studio
    b"context window",  # OpenAI, MiniMax
    b"context limit",  # Anthropic
    b"context_size",  # llama.cpp
    b"context size",
    b"too large to process",
    b"input tokens exceed",  # OpenAI
    b"maximum input length",
    b"maximum model length",  # vLLM
    b"maximum prompt length",  # xAI
    b"maximum number of tokens allowed",  # Gemini
    b"prompt is too long",  # Anthropic
    b"input is too long",  # Bedrock
    b"too many input tokens",
    b"too many tokens",  # Bedrock, Cohere
    b"reduce the length of the messages",  # Groq
    b"while limit is",  # Cerebras
    b"model token limit",  # Moonshot
    b"range of input length",  # DashScope
    b"`inputs` tokens + `max_new_tokens` must be",  # Text Generation Inference
    b"must have less than",  # Text Embeddings Inference
    b"maximum allowed batch size",
)
# llama.cpp answers 500. A rate limit, 429, can use the same words.
_LENGTH_ERROR_STATUSES = (400, 422, 500)


def is_length_error(status: int, body: bytes) -> bool:
    if status not in _LENGTH_ERROR_STATUSES:
        return status == 413
    return any(map(body.lower().__contains__, _LENGTH_PHRASES))
