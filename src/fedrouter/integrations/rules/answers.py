"""Reads a model's answer, whole or event by event, in any of the three APIs."""

import enum
from typing import Any, Literal

import msgspec

from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, MESSAGES_API, RESPONSES_API, Api
from fedrouter.integrations.rules.reported_usage import ReportedUsage, get_objects

DONE_DATA = b"[DONE]"

# The provider runs these tools itself.
SERVER_TOOL_CALL_TYPES = ("server_tool_use", "mcp_tool_use")

_EMPTY_EVENT_TYPES = frozenset(
    ("ping", "keepalive", "message_start", "response.created", "response.queued", "response.in_progress")
)
_LAST_EVENT_TYPES = frozenset(("message_stop", "response.completed", "response.incomplete"))
_ERROR_EVENT_TYPES = frozenset(("error", "response.failed"))
_OTHER_OUTPUT_FIELDS = frozenset(("arguments", "partial_json", "thinking", "reasoning", "reasoning_content", "refusal"))
# An entry without these has no tool call and no other output than text.
_NON_TEXT_FIELDS = frozenset(("tool_calls", "call_id", "type", "input", *_OTHER_OUTPUT_FIELDS))
_FAILED_FINISH_REASONS = ("error", "insufficient_system_resource")


class EventKind(enum.Enum):
    EMPTY = enum.auto()  # A keep-alive, or an announcement of the answer.
    STRUCTURE = enum.auto()  # It has no output but is part of the answer, as the start of an empty text is.
    CONTENT = enum.auto()
    USAGE = enum.auto()  # The chunk that `stream_options.include_usage` adds to a chat stream.
    LAST = enum.auto()
    ERROR = enum.auto()


class _Function(msgspec.Struct, gc=False):
    arguments: str


class _ToolCallDelta(msgspec.Struct, gc=False):
    function: _Function
    id: None = None


class _ChatDelta(msgspec.Struct, gc=False):
    content: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: tuple[_ToolCallDelta] | None = None


class _ChatChoice(msgspec.Struct, gc=False):
    delta: _ChatDelta
    finish_reason: None = None
    error: None = None


class _ChatChunk(msgspec.Struct, gc=False):
    choices: tuple[_ChatChoice]
    usage: None = None
    error: None = None


class _BlockDelta(msgspec.Struct, gc=False, forbid_unknown_fields=True):
    type: Literal["text_delta", "input_json_delta", "thinking_delta"]
    text: str = ""
    partial_json: str = ""
    thinking: str = ""


class _MessagesChunk(msgspec.Struct, gc=False, forbid_unknown_fields=True):
    type: Literal["content_block_delta"]
    delta: _BlockDelta
    index: int = 0


class _ResponsesChunk(msgspec.Struct, gc=False):
    type: Literal[
        "response.output_text.delta", "response.function_call_arguments.delta", "response.reasoning_summary_text.delta"
    ]
    delta: str
    sequence_number: int
    usage: None = None
    error: None = None


_decode_chat_chunk, _decode_messages_chunk, _decode_responses_chunk = (
    msgspec.json.Decoder(_ChatChunk).decode,
    msgspec.json.Decoder(_MessagesChunk).decode,
    msgspec.json.Decoder(_ResponsesChunk).decode,
)


class Answer(msgspec.Struct, eq=False):
    """What has been read of one answer.

    `identifiers` are those of its tool calls, of a stored response and of its items, by which a later request refers
    to it. `other_output_size` counts the characters of streamed reasoning and tool arguments. `model` is the name
    that the reply states. `sequence_number` is that of the latest event of a Responses stream. Without
    `needs_text`, the text of further increments is only counted.
    """

    api: Api
    usage: ReportedUsage = msgspec.field(default_factory=ReportedUsage)
    text_parts: list[str] = []
    identifiers: list[object] = []
    call_ids: set[str] = set()  # Those of the tool calls that the caller runs.
    message_id: object = None  # In the Messages API.
    finished_choices: set[str] = set()
    model: object = None
    has_tool_call: bool = False
    other_output_size: int = 0
    sequence_number: int = -1
    needs_text: bool = True
    _omitted_text_size: int = 0
    _has_filter_stop: bool = False
    _other_reply_size: int = 0

    def is_filtered(self) -> bool:
        """Return whether a content filter has stopped the answer before any output."""
        return self._has_filter_stop and not self._has_output()

    def get_output_size(self) -> int:
        """Return the characters of text, reasoning and tool arguments. A stream's last event may repeat them."""
        text_size = sum(map(len, self.text_parts)) + self._omitted_text_size
        return text_size + max(self.other_output_size, self._other_reply_size)

    def read_reply(self, document: object) -> bool:
        """Read a whole reply, and return whether it is an answer."""
        # As in the `openai` client, an empty or null `error` is no error.
        if not isinstance(document, dict) or document.get("error"):
            return False
        if self._read_metadata(document) or document.get("status") == "failed":
            return False
        entries = document.get(self.api.answer_field)
        # The other two APIs have an empty array if the model stops, or reaches its limit, before any output.
        if not isinstance(entries, list) or not (entries or document.get("stop_reason") or document.get("status")):
            return False
        if self.api is CHAT_API:
            entries = [choice.get("message") for choice in entries if isinstance(choice, dict)]
            if not (any(entries) or self._has_filter_stop):
                return False
        elif self.api is RESPONSES_API:
            self.identifiers.append(document.get("id"))
            self.usage.read_tool_use(get_objects(entries))
        self.text_parts, self._other_reply_size, self.message_id = [], 0, document.get("id")
        self._omitted_text_size = 0
        for entry in entries:
            if isinstance(entry, dict):
                self._other_reply_size += self._read_entry(entry)
        return True

    def read_increment(self, data: bytes) -> bool:
        """Read an event that only continues a text, reasoning or a tool's arguments, and else return False.

        Nearly all events of a stream do, and a typed decoder skips the rest of them. They have the kind CONTENT.
        """
        try:
            if self.api is CHAT_API:
                delta = _decode_chat_chunk(data).choices[0].delta
                text, other_output = delta.content, delta.reasoning_content or delta.reasoning or ""
                if delta.tool_calls:
                    self.has_tool_call = True
                    other_output += delta.tool_calls[0].function.arguments
            elif self.api is MESSAGES_API:
                block = _decode_messages_chunk(data).delta
                text, other_output = block.text, block.partial_json or block.thinking
            elif self.api is RESPONSES_API:
                chunk = _decode_responses_chunk(data)
                self.sequence_number = chunk.sequence_number
                text, other_output = (chunk.delta, "") if "output_text" in chunk.type else ("", chunk.delta)
            else:
                return False
        except (ValueError, RecursionError):
            return False
        if other_output:
            self.other_output_size += len(other_output)
        elif not text:
            return False
        if text and self.needs_text:
            self.text_parts.append(text)
        elif text:
            self._omitted_text_size += len(text)
        return True

    def read_event(self, data: bytes) -> EventKind:
        return EventKind.CONTENT if self.read_increment(data) else self.read_other_event(data)

    def read_other_event(self, data: bytes) -> EventKind:
        """Read an event for which `read_increment` has returned False."""
        try:
            document = msgspec.json.decode(data)
        except (ValueError, RecursionError):
            return EventKind.LAST if data == DONE_DATA else EventKind.EMPTY
        if not isinstance(document, dict):
            return EventKind.EMPTY
        if (self._read_metadata(document) and not self._has_output()) or document.get("error"):
            return EventKind.ERROR
        if self.api not in (CHAT_API, COMPLETIONS_API):
            return self._read_typed_event(document)
        kind = EventKind.USAGE if document.get("usage") else EventKind.EMPTY
        for choice in get_objects(document.get("choices")):
            delta = choice.get("delta") if self.api is CHAT_API else {"text": choice.get("text")}
            if isinstance(delta, dict):
                self.other_output_size += self._read_entry(delta)
                if any(value for name, value in delta.items() if name != "role"):
                    kind = EventKind.CONTENT
            if choice.get("finish_reason"):
                self.finished_choices.add(str(choice.get("index")))
                kind = EventKind.STRUCTURE if self.is_filtered() else EventKind.CONTENT
        return kind

    def _add_call_id(self, call_id: object) -> None:
        if call_id and isinstance(call_id, str):
            self.identifiers.append(call_id)
            self.call_ids.add(call_id)

    def _has_output(self) -> bool:
        return bool(self.other_output_size or self.has_tool_call or self._omitted_text_size or any(self.text_parts))

    def _read_metadata(self, document: dict[str, Any]) -> bool:
        """Return whether all choices have failed without any text, as OpenRouter and DeepSeek can report."""
        self.model = document.get("model") or self.model
        self.usage.read_service_tier(document)
        self.usage.read_usage(document.get("usage"))
        if not isinstance(choices := document.get("choices"), list):
            self._has_filter_stop |= _has_typed_filter_stop(document)
            return False
        choice_count = failure_count = 0
        for choice in choices:
            if isinstance(choice, dict):
                choice_count, reason = choice_count + 1, str(choice.get("finish_reason"))
                if reason.startswith("content_filter"):  # Gemini appends the filter's name.
                    self._has_filter_stop = True
                if choice.get("error") or reason in _FAILED_FINISH_REASONS:
                    message = choice.get("message") or choice.get("delta")
                    failure_count += not (isinstance(message, dict) and message.get("content"))
        return 0 < failure_count == choice_count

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
            self.other_output_size += self._read_entry(entry)
        elif isinstance(entry, str) and event_type == "response.output_text.delta":
            self.text_parts.append(entry)
        elif isinstance(entry, str) and event_type != "response.audio.delta":
            self.other_output_size += len(entry)
        elif event_type == "response.output_item.added" and isinstance(item := document.get("item"), dict):
            self._read_entry(item)
        elif event_type == "response.output_item.done" and isinstance(item := document.get("item"), dict):
            if isinstance(call_id := item.get("call_id"), str) and call_id not in self.call_ids:
                self._read_entry(item)  # Some servers announce no item.
        elif event_type == "response.created" and isinstance(response := document.get("response"), dict):
            self.identifiers.append(response.get("id"))
        elif isinstance(message := document.get("message"), dict):
            self.message_id = message.get("id")
            if isinstance(message.get("usage"), dict):  # The output's count is a placeholder until `message_delta`.
                self.usage.read_usage(message["usage"] | {"output_tokens": None})
        if _is_text_start(document) or self.is_filtered():
            return EventKind.STRUCTURE
        return EventKind.EMPTY if event_type in _EMPTY_EVENT_TYPES else EventKind.CONTENT

    def _read_entry(self, entry: dict[str, Any]) -> int:
        """Read a message, an output item, a content block or a delta of one. Return the size of its other output."""
        if self.api is RESPONSES_API:
            self.identifiers.append(entry.get("id"))
        content = entry.get("content") or entry.get("text")
        if isinstance(content, str):
            self.text_parts.append(content)
        elif content and entry.get("type") != "reasoning":
            self.text_parts += [text for part in get_objects(content) if isinstance(text := part.get("text"), str)]
        if _NON_TEXT_FIELDS.isdisjoint(entry):
            return 0
        if entry.get("tool_calls"):
            self.has_tool_call = True
            for call in get_objects(entry["tool_calls"]):
                self._add_call_id(call.get("id"))
        elif "call_id" in entry or entry.get("type") == "tool_use":
            self.has_tool_call = True
            if entry.get("type") in ("program", "program_output"):  # The provider runs it, and calls refer to its ID.
                self.identifiers.append(entry.get("call_id"))
            else:
                self._add_call_id(entry.get("call_id") or entry.get("id"))
        elif entry.get("type") in SERVER_TOOL_CALL_TYPES:
            self.identifiers.append(entry.get("id"))
            if entry["type"] == "server_tool_use" and str(entry.get("name")).endswith("code_execution"):
                self.usage.count_code_execution()
        size = len(str(entry.get("input") or "")) + _measure_other_output(entry)
        for call in get_objects(entry["tool_calls"]) if "tool_calls" in entry else ():
            size += _measure_other_output(call["function"]) if isinstance(call.get("function"), dict) else 0
        return size


def _measure_other_output(fields: dict[str, Any]) -> int:
    """Return the characters of reasoning or tool arguments. A provider may repeat them under two names."""
    size = 0
    for name in _OTHER_OUTPUT_FIELDS.intersection(fields):
        if isinstance(value := fields[name], str):
            size = max(size, len(value))
    return size


def _has_typed_filter_stop(document: dict[str, Any]) -> bool:
    match document:
        case (
            {"stop_reason": "refusal"}
            | {"delta": {"stop_reason": "refusal"}}
            | {"incomplete_details": {"reason": "content_filter"}}
        ):
            return True
    return False


def _is_text_start(event: dict[str, Any]) -> bool:
    match event:
        case (
            {"type": "content_block_start", "content_block": {"type": "text", "text": ""}}
            | {"type": "response.output_item.added", "item": {"type": "message", "content": []}}
            | {"type": "response.content_part.added", "part": {"type": "output_text", "text": ""}}
        ):
            return True
    return False
