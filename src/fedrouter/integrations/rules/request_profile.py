"""What routing needs to know about a request beside its question: its size, its features and its conversation."""

import functools
import re
from collections.abc import Mapping
from typing import Any

import msgspec

from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.errors import InvalidInputError
from fedrouter.integrations.rules.answers import SERVER_TOOL_CALL_TYPES
from fedrouter.integrations.rules.apis import RESPONSES_API, Api
from fedrouter.integrations.rules.call_tags import split_tag
from fedrouter.integrations.rules.reported_usage import TIER_FIELDS, select_special_tiers
from fedrouter.integrations.rules.shared_map import compute_key

# An attachment is encoded inline, but its token count is unrelated to its size in bytes.
TOKENS_PER_ATTACHMENT = 1000
# A provider's markup around a message or a part has at most this many tokens.
_MAX_MARKUP_TOKENS = 8
# Providers scale an image down before they count it.
_MAX_IMAGE_TOKENS = 50_000
# `max_input_tokens` has this for each part that only the model's context bounds.
UNBOUNDED_TOKENS = 2**31
# That of OpenAI's API.
_MAX_ANSWER_COUNT = 128

_FEATURES_BY_ATTACHMENT_TYPE = {
    **dict.fromkeys(("image_url", "input_image", "image", "computer_screenshot", "image_generation_call"), "image"),
    **dict.fromkeys(("input_audio", "audio_url"), "audio"),
    **dict.fromkeys(("file", "input_file", "document"), "file"),
    "video_url": "video",
}
ATTACHMENT_FEATURES = frozenset(_FEATURES_BY_ATTACHMENT_TYPE.values())
SYSTEM_FIELDS = ("system", "instructions")
_SYSTEM_ROLES = ("system", "developer")
_OUTPUT_LIMIT_FIELDS = ("max_completion_tokens", "max_tokens", "max_output_tokens")
_FORMAT_FIELDS = ("response_format", "text", "output_config", "output_format")
_TOOL_FIELDS = ("tools", "functions")
# These refer to turns that only the provider holds.
_PROVIDER_STATE_FIELDS = ("previous_response_id", "conversation", "thread")
# The value of any other field may be passed undecoded.
INSPECTED_FIELDS = frozenset(
    ("n", "truncation", "service_tier", *SYSTEM_FIELDS, *_OUTPUT_LIMIT_FIELDS, *_FORMAT_FIELDS, *_PROVIDER_STATE_FIELDS)
)
_PROFILED_FIELDS = frozenset((*INSPECTED_FIELDS, *_TOOL_FIELDS, *TIER_FIELDS))

# These hold no prompt text. Ciphertext and signatures are far longer than the tokens that they stand for.
_CIPHERTEXT_KEYS = frozenset(("encrypted_content", "encrypted_index", "signature", "thought_signature"))
_IGNORED_KEYS = frozenset(("role", "type", "cache_control", *_CIPHERTEXT_KEYS))
_IGNORED_TYPES = ("redacted_thinking", "reasoning.encrypted")
# Only these identify a conversation. Clients add, drop and reorder the others between turns.
_TEXT_KEYS = ("content", "text", "output", "source", "data")
_OTHER_TEXT_KEYS = frozenset(_TEXT_KEYS[1:])
_WHITESPACE = b" \t\r\n"
# LiteLLM appends Gemini's signature to the ID of a tool call, and Anthropic accepts only some characters in one.
_ID_SUFFIX_START = "__thought__"
_replace_special_characters = functools.partial(re.compile(r"[^\w-]").sub, "_")
# Many conversations share a short ID or a counter, such as "call_0" or "functions.search:0".
_MIN_UNIQUE_ID_LENGTH = 9
_find_counter = re.compile(r"[\W_][0-9]{1,4}\Z").search


class RequestProfile(msgspec.Struct, frozen=True, gc=False):
    """It holds no text of the messages.

    `features` names the API, the parameters, the roles and the kinds of content. `earlier_keys` identify the
    conversation's previous request, most specific first, and the next request will have `key` among them.
    `has_stored_turns` means that the request refers to earlier turns that only the provider holds, and
    `has_stored_items` that some of its messages are references to such items. `repeated_tokens` is the part of
    `input_tokens` that the Responses API does not store: instructions, tools and the format. With `may_truncate`,
    the provider drops the stored turns that do not fit the context, which are at most `droppable_tokens`.
    `is_deferred` means that the request asks for the provider's spare capacity, so it may wait long.

    A caller can replace `input_tokens`, so only routing uses it. `estimated_tokens` is the size by the request's own
    content, and `max_input_tokens` what a provider can count for it at most.

    `stored_keys` are those of the IDs that only an earlier answer can have given, and `claimed_keys` those of the other
    stored objects, such as a conversation. `tagged_model_hash` is from the ID of a tool call whose result it returns.
    """

    input_tokens: int
    max_output_tokens: int
    features: frozenset[str]
    key: int
    earlier_keys: tuple[int, ...]
    is_tool_result: bool
    has_stored_turns: bool
    has_stored_items: bool
    answer_count: int
    repeated_tokens: int
    may_truncate: bool
    is_deferred: bool
    service_tiers: tuple[str, ...] = ()
    stored_keys: tuple[int, ...] = ()
    claimed_keys: tuple[int, ...] = ()
    tagged_model_hash: int | None = None
    droppable_tokens: int = 0
    estimated_tokens: int = 0
    max_input_tokens: int = 0

    def get_required_tokens(self) -> int:
        return max(self.input_tokens - self.droppable_tokens, 0)

    def has_provider_state(self) -> bool:
        return self.has_stored_turns or self.has_stored_items

    def has_unknown_size(self) -> bool:
        """Return whether only the provider can count the input."""
        return self.max_input_tokens >= UNBOUNDED_TOKENS or self.has_provider_state() or "image" in self.features

    def is_exchange(self) -> bool:
        """Return whether another model than that of the previous turn may be unable to continue."""
        return self.is_tool_result or self.has_provider_state()


class _ContentReader:
    """Collects the size and the features of messages. `other_size` bounds the tokens that `size` leaves out."""

    __slots__ = ("features", "other_size", "size")

    def __init__(self, api: Api) -> None:
        self.features, self.size, self.other_size = {api.name}, 0, 0  # In bytes.

    def read_value(self, value: object, is_tool_input: bool = False) -> None:
        """In the arguments of a tool call, the keys `role` and `type` are the tool's own."""
        values, size = [value], 0
        for value in values:  # The list grows meanwhile.
            if isinstance(value, str):
                size += len(value) if value.isascii() else len(value.encode(errors="replace"))
            elif isinstance(value, dict):
                kind = None if is_tool_input else value.get("role") or value.get("type")
                if not isinstance(kind, str):
                    kind = ""
                    self.other_size += len(str([*value]).encode()) if is_tool_input else 0
                elif kind in _IGNORED_TYPES:
                    self.other_size += len(str(value))
                    continue
                elif kind not in _FEATURES_BY_ATTACHMENT_TYPE:
                    self.features.add(kind)
                else:
                    self.features.add(_FEATURES_BY_ATTACHMENT_TYPE[kind])
                    if not _is_text_document(value):
                        size += TOKENS_PER_ATTACHMENT * BYTES_PER_TOKEN
                        is_image = _FEATURES_BY_ATTACHMENT_TYPE[kind] == "image"
                        self.other_size += _MAX_IMAGE_TOKENS if is_image else UNBOUNDED_TOKENS
                        continue
                for key in value:
                    if key in _IGNORED_KEYS:
                        if key in _CIPHERTEXT_KEYS:
                            self.other_size += len(str(value[key]))
                        continue
                    if isinstance(entry := value[key], str) and entry.isascii():
                        size += len(entry)
                    elif key == "input" and kind.endswith("tool_use"):
                        self.read_value(entry, is_tool_input=True)
                    elif entry:
                        values.append(entry)
            elif isinstance(value, list):
                values += value
        self.size, self.other_size = self.size + size, self.other_size + _MAX_MARKUP_TOKENS * len(values)


def create_profile(api: Api, fields: Mapping[str, Any], key_id: str = "") -> RequestProfile:
    """The keys that depend on a prompt differ by the caller's `key_id`, so no caller can test for another's prompt."""
    reader, max_output_tokens, answer_count, stored_ids = _ContentReader(api), 0, 1, {}
    key = initial_key = compute_key(key_id)
    tiers: tuple[str, ...] = ()
    for name, value in fields.items():
        if value is None or value is False:
            continue
        reader.features.add(name)
        if name not in _PROFILED_FIELDS:
            continue
        if name in SYSTEM_FIELDS:
            reader.read_value(value)
            key = _hash_prompts([_drop_preamble(fields.get(entry)) for entry in SYSTEM_FIELDS], initial_key)
        elif name in _OUTPUT_LIMIT_FIELDS and isinstance(value, int | float) and value > 0:
            max_output_tokens = max(max_output_tokens, int(min(value, 2**31)))
        elif name == "n" and isinstance(value, int | float) and value > 1:
            if value > _MAX_ANSWER_COUNT:
                raise InvalidInputError(f"n={value}, expected at most {_MAX_ANSWER_COUNT}")
            answer_count = int(value)
        elif name in _PROVIDER_STATE_FIELDS:
            if isinstance(value, dict):
                value = value.get("previous_message_id" if name == "thread" else "id")
            if value is not None:
                stored_ids[name] = str(value)
        elif name in _TOOL_FIELDS or name in _FORMAT_FIELDS:
            reader.size += len(msgspec.json.encode(value, enc_hook=str))
            reader.features.add("tools" if name in _TOOL_FIELDS else _get_format_type(value))
        elif name in TIER_FIELDS:
            tiers = select_special_tiers(map(fields.get, TIER_FIELDS))

    repeated_size = reader.size if api is RESPONSES_API else 0
    messages = fields.get(api.messages_field)
    messages = messages if isinstance(messages, list) else [messages]
    reader.read_value(messages)
    prefill: list[Any] = []
    answer_end, item_ids, result_ids, earlier_key = 0, [], [], key
    if "assistant" in reader.features or not all(map(_has_role, messages)):
        messages, prefill = _split_prefill(messages)
        answer_start, answer_end = _find_last_answer(messages)
        earlier_key = _hash_prompts(messages[:answer_start], key)
        item_ids = [
            entry["id"] for entry in messages[:answer_end] if not _has_role(entry) and _is_item_reference(entry)
        ]
        result_ids = [identifier for message in prefill for identifier in _get_server_call_ids(message)][::-1]
    key = _hash_prompts(new_messages := messages[answer_end:], earlier_key)
    if "conversation" in stored_ids:
        (key,) = compute_identifier_keys([stored_ids["conversation"]])
    for message in new_messages:
        result_ids += _get_result_ids(message)

    # A prefill can be the unfinished answer to the same messages.
    earlier_keys = [key] if prefill and not stored_ids else []
    if answer_end:
        earlier_keys.append(earlier_key)
    model_hash, stored_keys, claimed_keys = None, [], []
    if stored_ids or result_ids or item_ids:
        identifiers = [*stored_ids.values(), *result_ids, *item_ids[::-1]]
        earlier_keys[:0] = compute_identifier_keys(identifiers, earlier_key)
        earlier_keys += compute_identifier_keys(identifiers)
        tags = (split_tag(identifier)[1] for identifier in result_ids if isinstance(identifier, str))
        model_hash = next((tag for tag in tags if tag is not None), None)
        stored_keys = compute_identifier_keys([*map(stored_ids.get, ("previous_response_id", "thread")), *item_ids])
        claimed_keys = compute_identifier_keys([stored_ids.get("conversation")])
    if api is RESPONSES_API and "reasoning" in reader.features:
        claimed_keys += compute_identifier_keys([entry.get("id") for entry in messages if _is_stored_reasoning(entry)])
    input_tokens = reader.size // BYTES_PER_TOKEN or 1
    has_stored_template = api is RESPONSES_API and "prompt" in reader.features
    reader.other_size += UNBOUNDED_TOKENS * (bool(stored_ids) + bool(item_ids) + has_stored_template)
    return RequestProfile(
        input_tokens, max_output_tokens, frozenset(reader.features), key,
        tuple(dict.fromkeys(earlier_keys)) if earlier_keys else (), bool(result_ids), bool(stored_ids), bool(item_ids),
        answer_count, repeated_size // BYTES_PER_TOKEN,
        fields.get("truncation") == "auto" or "context_management" in reader.features,
        fields.get("service_tier") == "flex", tiers, tuple(stored_keys), tuple(claimed_keys), model_hash,
        0, input_tokens, reader.size + reader.other_size,
    )  # fmt: skip


def compute_identifier_keys(identifiers: list[Any], request_key: int = 0) -> list[int]:
    """Return the keys of the IDs of tool calls, responses and items. That of a counter depends on `request_key`."""
    texts = [_normalize_identifier(text) for text in identifiers if isinstance(text, str)]
    return [compute_key(text, request_key if request_key and _is_counter(text) else 0) for text in texts]


def _normalize_identifier(identifier: str) -> str:
    return _replace_special_characters(split_tag(identifier)[0].partition(_ID_SUFFIX_START)[0])


def _is_counter(identifier: str) -> bool:
    return len(identifier) < _MIN_UNIQUE_ID_LENGTH or _find_counter(identifier[-5:]) is not None


def _drop_preamble(system_prompt: object) -> object:
    """Some clients begin each request's system prompt with another block, which the provider keeps out of its cache."""
    match system_prompt:
        case [dict(first_block), _, *_] if "cache_control" not in first_block:
            return system_prompt[1:]
    return system_prompt


def _is_stored_reasoning(item: object) -> bool:
    return isinstance(item, dict) and item.get("type") == "reasoning" and not item.get("encrypted_content")


def _hash_prompts(messages: list[Any], key: int) -> int:
    """Extend `key` by each message that no model wrote. Clients rewrite answers, as by dropping their reasoning."""
    for message in messages:
        if isinstance(message, dict):
            if message["role"] == "assistant" if "role" in message else _is_model_output(message):
                continue
            if _OTHER_TEXT_KEYS.isdisjoint(message):
                content = message.get("content")
                message = _drop_preamble(content) if message.get("role") in _SYSTEM_ROLES else content
        if (text := message if isinstance(message, str) else _join_texts(message)) is not None:
            key = compute_key(text.encode(errors="replace").translate(None, _WHITESPACE), key)
    return key


def _join_texts(value: object) -> str | None:
    texts, pending_values = [], [value]
    while pending_values:
        if isinstance(value := pending_values.pop(), str):
            texts.append(value)
        elif isinstance(value, list):
            pending_values += reversed(value)
        elif isinstance(value, dict):
            pending_values += [value[key] for key in _TEXT_KEYS if key in value]
    return "".join(texts) if texts else None


def _split_prefill(messages: list[Any]) -> tuple[list[Any], list[Any]]:
    """Split off the final assistant messages, which the model is to continue. The next request lacks them."""
    end = len(messages)
    while end and isinstance(message := messages[end - 1], dict) and message.get("role") == "assistant":
        end -= 1
    return messages[:end], messages[end:]


def _get_server_call_ids(message: dict[str, Any]) -> list[object]:
    """After the Messages API's `pause_turn`, a client sends such a message back to get the rest of the exchange."""
    parts = content if isinstance(content := message.get("content"), list) else ()
    return [part.get("id") for part in parts if isinstance(part, dict) and part.get("type") in SERVER_TOOL_CALL_TYPES]


def _find_last_answer(messages: list[Any]) -> tuple[int, int]:
    """Return the index range of the last run of messages that a model wrote, or (0, 0)."""
    end = len(messages)
    while end and not _is_model_output(messages[end - 1]):
        end -= 1
    start = end
    while start and _is_model_output(messages[start - 1]):
        start -= 1
    return start, end


def _has_role(message: object) -> bool:
    return isinstance(message, dict) and "role" in message


def _is_model_output(message: object) -> bool:
    if not isinstance(message, dict):
        return False
    if "role" in message:
        return bool(message["role"] == "assistant")
    return _is_item_reference(message) or str(message.get("type")).endswith(("_call", "reasoning", "_approval_request"))


def _is_item_reference(message: object) -> bool:
    """The Responses API makes `type` optional."""
    if not isinstance(message, dict) or "role" in message:
        return False
    return "id" in message and message.get("type") in ("item_reference", None)


def _get_result_ids(message: object) -> list[object]:
    """Return the ID of each tool call whose result is in `message`."""
    if not isinstance(message, dict):
        return []
    if message.get("role") in ("tool", "function"):
        return [message.get("tool_call_id")]
    if "call_id" in message or "approval_request_id" in message:
        return [message.get("call_id", message.get("approval_request_id"))]
    if isinstance(parts := message.get("content"), list):
        return [part["tool_use_id"] for part in parts if isinstance(part, dict) and "tool_use_id" in part]
    return []


def _get_format_type(value: object) -> str:
    match value:
        case {"type": str(name)} | {"format": {"type": str(name)}}:
            return name
    # LiteLLM's SDK takes a Pydantic class as a schema.
    return "json_schema" if isinstance(value, type) else "text"


def _is_text_document(part: dict[str, Any]) -> bool:
    source = part.get("source")
    return isinstance(source, dict) and source.get("type") in ("text", "content")
