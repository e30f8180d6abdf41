"""Reads a model's answer, whole or event by event, in any of the three APIs."""

import enum
from collections.abc import Iterable
from typing import Annotated, Any

import msgspec

from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, RESPONSES_API, Api
from fedrouter.integrations.rules.reported_usage import ReportedUsage, get_objects

DONE_DATA = b"[DONE]"

# The provider runs these tools itself.
SERVER_TOOL_CALL_TYPES = ("server_tool_use", "mcp_tool_use")

_EMPTY_EVENT_TYPES = frozenset(
    ("ping", "keepalive", "message_start", "response.created", "response.queued", "response.in_progress")
)
_LAST_EVENT_TYPES = frozenset(("message_stop", "response.completed", "response.incomplete"))
_ERROR_EVENT_TYPES = frozenset(("error", "response.failed"))
_OTHER_OUTPUT_FIELDS = ("arguments", "partial_json", "thinking", "reasoning", "reasoning_content", "refusal")
_FAILED_FINISH_REASONS = ("error", "insufficient_system_resource")


class EventKind(enum.Enum):
    EMPTY = enum.auto()  # A keep-alive, or an announcement of the answer.
    STRUCTURE = enum.auto()  # It has no output but is part of the answer, as the start of an empty text is.
    CONTENT = enum.auto()
    USAGE = enum.auto()  # The chunk that `stream_options.include_usage` adds to a chat stream.
    LAST = enum.auto()
    ERROR = enum.auto()


class _TextDelta(msgspec.Struct, gc=False):
    content: Annotated[str, msgspec.Meta(min_length=1)]
    tool_calls: None = None


class _TextChoice(msgspec.Struct, gc=False):
    delta: _TextDelta
    finish_reason: None = None


class _TextChunk(msgspec.Struct, gc=False):
    """Nearly every event of a chat stream has this form, and needs none of the general reader's work."""

    choices: tuple[_TextChoice]
    usage: None = None
    error: None = None


_decode_text_chunk = msgspec.json.Decoder(_TextChunk).decode


class Answer:
    """What has been read of one answer.

    `identifiers` are those of its tool calls, of a stored response and of its items, by which a later request refers
    to it. `other_output_size` counts the characters of streamed reasoning and tool arguments. `model` is the name
    that the reply states. `sequence_number` is that of the latest event of a Responses stream.
    """

    model: object = None
    has_tool_call = _has_filter_stop = False
    other_output_size, sequence_number, _other_reply_size = 0, -1, 0

    def __init__(self, api: Api) -> None:
        self.api, self.usage = api, ReportedUsage()
        self.text_parts: list[str] = []
        self.identifiers: list[object] = []
        self.finished_choices: set[str] = set()

    def is_filtered(self) -> bool:
        """Return whether a content filter has stopped the answer before any output."""
        return self._has_filter_stop and not self._has_output()

    def get_output_size(self) -> int:
        """Return the characters of text, reasoning and tool arguments. A stream's last event may repeat them."""
        return sum(map(len, self.text_parts)) + max(self.other_output_size, self._other_reply_size)

    def read_reply(self, document: object) -> bool:
        """Read a whole reply, and return whether it is an answer."""
        # As in the `openai` client, an empty or null `error` is no error.
        if not isinstance(document, dict) or document.get("error"):
            return False
        self._read_metadata(document)
        if document.get("status") == "failed" or _has_only_failed_choices(document):
            return False
        entries = document.get(self.api.answer_field)
        # The other two APIs have an empty array if the model stops, or reaches its limit, before any output.
        if not isinstance(entries, list) or not (entries or document.get("stop_reason") or document.get("status")):
            return False
        if self.api is CHAT_API:
            entries = [choice.get("message") for choice in get_objects(entries)]
            if not (any(entries) or self._has_filter_stop):
                return False
        elif self.api is RESPONSES_API:
            self.identifiers.append(document.get("id"))
            self.usage.read_tool_use(get_objects(entries))
        self.text_parts.clear()
        for entry in get_objects(entries):
            self._read_entry(entry)
        self._other_reply_size = sum(map(_measure_other_output, get_objects(entries)))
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
        self._read_metadata(document)
        if document.get("error") or (not self._has_output() and _has_only_failed_choices(document)):
            return EventKind.ERROR
        if self.api not in (CHAT_API, COMPLETIONS_API):
            return self._read_typed_event(document)
        kind = EventKind.USAGE if document.get("usage") else EventKind.EMPTY
        for choice in get_objects(document.get("choices")):
            delta = choice.get("delta") if self.api is CHAT_API else {"text": choice.get("text")}
            if isinstance(delta, dict) and (
                self._read_delta(delta) or any(value for name, value in delta.items() if name != "role")
            ):
                kind = EventKind.CONTENT
            if choice.get("finish_reason"):
                self.finished_choices.add(str(choice.get("index")))
                kind = EventKind.STRUCTURE if self.is_filtered() else EventKind.CONTENT
        return kind

    def _has_output(self) -> bool:
        return bool(self.other_output_size or self.has_tool_call or any(self.text_parts))

    def _read_metadata(self, document: dict[str, Any]) -> None:
        self.model = document.get("model") or self.model
        self.usage.read_service_tier(document)
        self.usage.read_usage(document.get("usage"))
        self._has_filter_stop |= _has_filter_stop(document)

    def _read_typed_event(self, document: dict[str, Any]) -> EventKind:
        event_type = document.get("type")
        if not isinstance(event_type, str):
            return EventKind.EMPTY
        if isinstance(sequence_number := document.get("sequence_number"), int):
            self.sequence_number = sequence_number
        if event_type in _ERROR_EVENT_TYPES:
            if isinstance(response := document.get("response"), dict):
                self._read_metadata(response)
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
        elif isinstance(message := document.get("message"), dict) and isinstance(message.get("usage"), dict):
            # The output's count is a placeholder until `message_delta`.
            self.usage.read_usage(message["usage"] | {"output_tokens": None})
        if _is_text_start(document) or self.is_filtered():
            return EventKind.STRUCTURE
        return EventKind.EMPTY if event_type in _EMPTY_EVENT_TYPES else EventKind.CONTENT

    def _read_delta(self, delta: dict[str, Any]) -> bool:
        self.other_output_size += _measure_other_output(delta)
        return self._read_entry(delta)

    def _read_entry(self, entry: dict[str, Any]) -> bool:
        """Read a message, an output item, a content block or a delta of one. Return whether it has text."""
        if self.api is RESPONSES_API:
            self.identifiers.append(entry.get("id"))
        if entry.get("tool_calls"):
            self.has_tool_call = True
            self.identifiers += [call["id"] for call in get_objects(entry["tool_calls"]) if call.get("id")]
        elif "call_id" in entry or entry.get("type") == "tool_use":
            self.has_tool_call = True
            self.identifiers.append(entry.get("call_id") or entry.get("id"))
        elif entry.get("type") in SERVER_TOOL_CALL_TYPES:
            self.identifiers.append(entry.get("id"))
            if entry["type"] == "server_tool_use" and str(entry.get("name")).endswith("code_execution"):
                self.usage.count_code_execution()
        content = entry.get("content") or entry.get("text")
        if isinstance(content, str):
            self.text_parts.append(content)
        elif content and entry.get("type") != "reasoning":
            self.text_parts += [text for part in get_objects(content) if isinstance(text := part.get("text"), str)]
        return bool(content)


def _measure_other_output(entry: dict[str, Any]) -> int:
    """Return the characters of reasoning and tool arguments in a message, an item, a block or a delta."""
    size = len(str(entry.get("input") or ""))
    for fields in get_objects([entry, *(call.get("function") for call in get_objects(entry.get("tool_calls")))]):
        size += max(len(value) if isinstance(value, str) else 0 for value in map(fields.get, _OTHER_OUTPUT_FIELDS))
    return size


def _has_filter_stop(document: dict[str, Any]) -> bool:
    match document:
        case (
            {"stop_reason": "refusal"}
            | {"delta": {"stop_reason": "refusal"}}
            | {"incomplete_details": {"reason": "content_filter"}}
        ):
            return True
    # Gemini appends the filter's name.
    reasons = (str(choice.get("finish_reason")) for choice in get_objects(document.get("choices")))
    return any(reason.startswith("content_filter") for reason in reasons)


def _has_only_failed_choices(document: dict[str, Any]) -> bool:
    """OpenRouter and DeepSeek can report a failure in a choice. One that has text is an answer, with its usage."""
    choices = get_objects(document.get("choices"))
    messages = get_objects([choice.get("message") or choice.get("delta") for choice in choices])
    has_failed = all(entry.get("error") or entry.get("finish_reason") in _FAILED_FINISH_REASONS for entry in choices)
    return bool(choices) and has_failed and not any(message.get("content") for message in messages)


def _is_text_start(event: dict[str, Any]) -> bool:
    match event:
        case (
            {"type": "content_block_start", "content_block": {"type": "text", "text": ""}}
            | {"type": "response.output_item.added", "item": {"type": "message", "content": []}}
            | {"type": "response.content_part.added", "part": {"type": "output_text", "text": ""}}
        ):
            return True
    return False
