"""Excludes models whose context window is too small for a request."""

from collections.abc import Callable, Mapping

from fedrouter.errors import InvalidInputError

# English averages about 4 bytes of UTF-8 per token and Chinese about 3, so 3 errs toward the larger model.
BYTES_PER_TOKEN = 3
# An attachment is encoded inline, but its token count is unrelated to its size in bytes.
TOKENS_PER_ATTACHMENT = 1000
_MAX_OVERESTIMATE_FACTOR = 2
# The part types of OpenAI, of vLLM, and of Anthropic, whose messages LiteLLM passes on unconverted.
_ATTACHMENT_TYPES = ("image_url", "input_audio", "file", "audio_url", "video_url", "image", "document")
# These definitions become part of the prompt.
_DEFINITION_FIELDS = ("tools", "functions", "response_format")


def estimate_token_count(messages: object) -> int:
    """Estimate the prompt tokens of chat messages from all text in them, tool calls included."""
    byte_count, pending_values = 0, [messages]
    while pending_values:
        value = pending_values.pop()
        if isinstance(value, str):
            byte_count += len(value) if value.isascii() else len(value.encode(errors="replace"))
        elif isinstance(value, list):
            pending_values += value
        elif isinstance(value, dict):
            if value.get("type") in _ATTACHMENT_TYPES:
                byte_count += TOKENS_PER_ATTACHMENT * BYTES_PER_TOKEN
            else:
                pending_values += value.values()
    return byte_count // BYTES_PER_TOKEN


def estimate_extra_token_count(output_token_limit: float, get_field_size: Callable[[str], int]) -> int:
    """Estimate what a request needs beside its messages. `get_field_size` returns the bytes of a field's JSON."""
    return max(int(output_token_limit), 0) + sum(map(get_field_size, _DEFINITION_FIELDS)) // BYTES_PER_TOKEN


def select_fitting_models(limits_by_model: Mapping[str, int | None], token_count: int) -> list[str]:
    """Return the models whose context holds `token_count`, or else the largest ones if the estimate may be too high."""
    models = [name for name, limit in limits_by_model.items() if limit is None or token_count <= limit]
    if models:
        return models
    max_limit = max(filter(None, limits_by_model.values()))
    if token_count > _MAX_OVERESTIMATE_FACTOR * max_limit:
        raise InvalidInputError(
            f"the request needs about token_count={token_count}, "
            f"and the largest allowed model has context_tokens={max_limit}",
            "context_length_exceeded",
        )
    return [name for name, limit in limits_by_model.items() if limit == max_limit]
