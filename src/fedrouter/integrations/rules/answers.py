"""Reads a model's answer, whole or event by event, in any of the three APIs."""

import enum
from collections.abc import Iterable
from typing import Annotated, Any

import msgspec

from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, MESSAGES_API, RESPONSES_API, Api

DONE_DATA = b"[DONE]"

# The provider runs these tools itself.
SERVER_TOOL_CALL_TYPES = ("server_tool_use", "mcp_tool_use")

_MAX_TOKEN_COUNT = 2**31 - 1
_MAX_COST = 1e6
_EMPTY_EVENT_TYPES = frozenset(
    ("ping", "keepalive", "message_start", "response.created", "response.queued", "response.in_progress")
)
_LAST_EVENT_TYPES = frozenset(("message_stop", "response.completed", "response.incomplete"))
_ERROR_EVENT_TYPES = frozenset(("error", "response.failed"))
_OTHER_OUTPUT_FIELDS = ("arguments", "partial_json", "thinking", "reasoning", "reasoning_content", "refusal")
# The Messages API reports the tokens of these only in `usage.iterations`.
_OMITTED_ITERATIONS = ("compaction", "advisor_message")


class EventKind(enum.Enum):
    EMPTY = enum.auto()  # A keep-alive, or an announcement of the answer.
    TEXT_START = enum.auto()  # Opens a message or a text part that is still empty. Later events refer to it.
    CONTENT = enum.auto()
    USAGE = enum.auto()  # The chunk that `stream_options.include_usage` adds to a chat stream.
    LAST = enum.auto()
    ERROR = enum.auto()


class _TextDelta(msgspec.Struct, gc=False):
    content: Annotated[str, msgspec.Meta(min_length=1)]
    tool_calls: None = None


class _TextChoice(msgspec.Struct, gc=False):
    delta: _TextDelta


class _TextChunk(msgspec.Struct, gc=False):
    """Nearly every event of a chat stream has this form, and needs none of the general reader's work."""

    choices: tuple[_TextChoice]
    usage: None = None
    error: None = None


_decode_text_chunk = msgspec.json.Decoder(_TextChunk).decode


class Answer:
    """What has been read of one answer. A count or a cost is None until the provider reports it.

    `input_tokens` includes `cached_tokens` and `cache_write_tokens`, which includes `long_cache_write_tokens`.
    `identifiers` are those of its tool calls, of a stored response and of its items, by which a later request refers
    to it. `other_output_size` counts the characters of streamed reasoning and tool arguments. `iterations` holds the
    usage of server-side calls that the counts omit. `is_estimate` means that the provider did not report the counts.
    """

    def __init__(self, api: Api) -> None:
        self.api = api
        self.text_parts: list[str] = []
        self.identifiers: list[object] = []
        self.has_tool_call = False
        self.input_tokens: int | None = None
        self.output_tokens: int | None = None
        self.cached_tokens = self.cache_write_tokens = self.long_cache_write_tokens = self.other_output_size = 0
        self.cost: float | None = None
        self.iterations: list[Answer] = []
        self.is_estimate = False

    def read_reply(self, document: object) -> bool:
        """Read a whole reply, and return whether it is an answer."""
        # As in the `openai` client, an empty or null `error` is no error.
        if not isinstance(document, dict) or document.get("error"):
            return False
        if document.get("status") == "failed" or _has_only_failed_choices(document):
            return False
        entries = document.get(self.api.answer_field)
        # The other two APIs have an empty array if the model stops, or reaches its limit, before any output.
        if not isinstance(entries, list) or not (entries or document.get("stop_reason") or document.get("status")):
            return False
        if self.api is CHAT_API:
            entries = [choice.get("message") for choice in _get_objects(entries)]
            if not any(entries):
                return False
        elif self.api is RESPONSES_API:
            self.identifiers.append(document.get("id"))
        self.text_parts.clear()
        for entry in _get_objects(entries):
            self._read_entry(entry)
        self._read_usage(document.get("usage"))
        return True

    def read_text_chunks(self, event_data: Iterable[bytes]) -> int:
        """Read the leading events that hold only chat text, and return their count."""
        start_count = len(self.text_parts)
        if self.api is CHAT_API:
            try:
                for data in event_data:
                    self.text_parts.append(_decode_text_chunk(data).choices[0].delta.content)
            except (ValueError, RecursionError):
                pass
        return len(self.text_parts) - start_count

    def read_event(self, data: bytes) -> EventKind:
        if self.read_text_chunks((data,)):
            return EventKind.CONTENT
        try:
            document = msgspec.json.decode(data)
        except (ValueError, RecursionError):
            return EventKind.LAST if data == DONE_DATA else EventKind.EMPTY
        if not isinstance(document, dict):
            return EventKind.EMPTY
        has_output = self.text_parts or self.other_output_size or self.has_tool_call
        if document.get("error") or (not has_output and _has_only_failed_choices(document)):
            return EventKind.ERROR
        if usage := document.get("usage"):
            self._read_usage(usage)
        if self.api not in (CHAT_API, COMPLETIONS_API):
            return self._read_typed_event(document)
        kind = EventKind.USAGE if usage else EventKind.EMPTY
        for choice in _get_objects(document.get("choices")):
            delta = choice.get("delta") if self.api is CHAT_API else {"text": choice.get("text")}
            if isinstance(delta, dict) and (
                self._read_delta(delta) or any(value for name, value in delta.items() if name != "role")
            ):
                kind = EventKind.CONTENT
            if choice.get("finish_reason"):
                kind = EventKind.CONTENT
        return kind

    def _read_typed_event(self, document: dict[str, Any]) -> EventKind:
        event_type = document.get("type")
        if not isinstance(event_type, str):
            return EventKind.EMPTY
        if event_type in _ERROR_EVENT_TYPES:
            return EventKind.ERROR
        if event_type in _LAST_EVENT_TYPES:
            self.read_reply(document.get("response"))
            return EventKind.LAST
        if isinstance(entry := document.get("delta") or document.get("content_block"), dict):
            self._read_delta(entry)
        elif isinstance(entry, str) and event_type == "response.output_text.delta":
            self.text_parts.append(entry)
        elif isinstance(entry, str) and event_type != "response.audio.delta":
            self.other_output_size += len(entry)
        elif event_type == "response.output_item.added" and isinstance(item := document.get("item"), dict):
            self._read_entry(item)
        elif event_type == "response.created" and isinstance(response := document.get("response"), dict):
            self.identifiers.append(response.get("id"))
        elif isinstance(message := document.get("message"), dict):
            self._read_usage(message.get("usage"))
            self.output_tokens = None  # This count is a placeholder until `message_delta`.
        if _is_text_start(document):
            return EventKind.TEXT_START
        return EventKind.EMPTY if event_type in _EMPTY_EVENT_TYPES else EventKind.CONTENT

    def _read_delta(self, delta: dict[str, Any]) -> bool:
        for fields in (delta, *(call.get("function") for call in _get_objects(delta.get("tool_calls")))):
            if isinstance(fields, dict):
                values = map(fields.get, _OTHER_OUTPUT_FIELDS)
                self.other_output_size += max(len(value) if isinstance(value, str) else 0 for value in values)
        return self._read_entry(delta)

    def _read_entry(self, entry: dict[str, Any]) -> bool:
        """Read a message, an output item, a content block or a delta of one. Return whether it has text."""
        if self.api is RESPONSES_API:
            self.identifiers.append(entry.get("id"))
        if entry.get("tool_calls"):
            self.has_tool_call = True
            self.identifiers += [call["id"] for call in _get_objects(entry["tool_calls"]) if call.get("id")]
        elif "call_id" in entry or entry.get("type") == "tool_use":
            self.has_tool_call = True
            self.identifiers.append(entry.get("call_id") or entry.get("id"))
        elif entry.get("type") in SERVER_TOOL_CALL_TYPES:
            self.identifiers.append(entry.get("id"))
        content = entry.get("content") or entry.get("text")
        if isinstance(content, str):
            self.text_parts.append(content)
        elif content and entry.get("type") != "reasoning":
            self.text_parts += [text for part in _get_objects(content) if isinstance(text := part.get("text"), str)]
        return bool(content)

    def _read_usage(self, usage: object) -> None:
        if not isinstance(usage, dict):
            return
        input_name, output_name = ("prompt", "completion") if "prompt_tokens" in usage else ("input", "output")
        if (input_tokens := _get_count(usage, f"{input_name}_tokens")) is not None:
            details = usage.get(f"{input_name}_tokens_details")
            self.cache_write_tokens = (
                _get_count(usage, "cache_creation_input_tokens")
                or _get_count(details, "cache_write_tokens")
                or self.cache_write_tokens
            )
            # LiteLLM moves the first object to the second place.
            durations = usage.get("cache_creation") or (
                details.get("cache_creation_token_details") if isinstance(details, dict) else None
            )
            self.long_cache_write_tokens = (
                _get_count(durations, "ephemeral_1h_input_tokens") or self.long_cache_write_tokens
            )
            if self.api is MESSAGES_API:
                cached_tokens = _get_count(usage, "cache_read_input_tokens") or 0
                input_tokens += cached_tokens + self.cache_write_tokens
            else:
                cached_tokens = _get_count(details, "cached_tokens") or 0
            # The counts of a stream are cumulative, but a later event may omit some of them.
            self.input_tokens = max(input_tokens, self.input_tokens or 0)
            self.cached_tokens = min(max(cached_tokens, self.cached_tokens), self.input_tokens)
        if (output_tokens := _get_count(usage, f"{output_name}_tokens")) is not None:
            self.output_tokens = output_tokens
        if isinstance(cost := usage.get("cost"), int | float) and 0 < cost <= _MAX_COST:
            self.cost = float(cost)
        if self.api is MESSAGES_API and (entries := _get_objects(usage.get("iterations"))):
            self.iterations = [_read_iteration(entry) for entry in entries if entry.get("type") in _OMITTED_ITERATIONS]


def _has_only_failed_choices(document: dict[str, Any]) -> bool:
    """OpenRouter can report a failure in a choice. One that has text is an answer, with its usage."""
    choices = _get_objects(document.get("choices"))
    messages = _get_objects([choice.get("message") or choice.get("delta") for choice in choices])
    has_failed = bool(choices) and all(entry.get("error") or entry.get("finish_reason") == "error" for entry in choices)
    return has_failed and not any(message.get("content") for message in messages)


def _is_text_start(event: dict[str, Any]) -> bool:
    match event:
        case (
            {"type": "content_block_start", "content_block": {"type": "text", "text": ""}}
            | {"type": "response.output_item.added", "item": {"type": "message", "content": []}}
            | {"type": "response.content_part.added", "part": {"type": "output_text", "text": ""}}
        ):
            return True
    return False


def _read_iteration(usage: dict[str, Any]) -> Answer:
    iteration = Answer(MESSAGES_API)
    iteration._read_usage(usage | {"iterations": None})
    iteration.is_estimate = "model" in usage  # An advisor is another model, whose prices are unknown.
    return iteration


def _get_objects(value: object) -> list[dict[str, Any]]:
    return [entry for entry in value if isinstance(entry, dict)] if isinstance(value, list) else []


def _get_count(fields: object, name: str) -> int | None:
    count = fields.get(name) if isinstance(fields, dict) else None
    return count if isinstance(count, int) and 0 <= count <= _MAX_TOKEN_COUNT else None
