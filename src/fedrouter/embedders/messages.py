"""The rules that turn a request into the text to embed. A rule's name is part of an embedding space's identity."""

from collections.abc import Iterator
from typing import Any

LAST_USER_RULE, QUESTION_RULE = "last-user-v1", "question-v1"
_TEXT_PART_TYPES = ("text", "input_text", "output_text")
# The fields that hold the messages in an API's request, or in a traced call of a function.
_REQUEST_FIELDS = ("messages", "input", "prompt", "contents", "kwargs", "args")
_MAX_NESTING_DEPTH = 6

Message = dict[str, Any]


def extract_query_text(request: object) -> str:
    """Apply LAST_USER_RULE: the text of the last user message that has any, or else of the last message, or "".

    Text parts are joined by newlines, and images, audio and tool results are ignored. A string is its own text.
    """
    messages = _find_messages(request)[::-1]
    for message in (*filter(_is_from_user, messages), *messages):
        if text := "\n".join(_iterate_texts(message)).strip():
            return text
    return ""


def extract_question_text(request: object) -> str:
    """Apply QUESTION_RULE."""
    return extract_query_text(request)


def _find_messages(value: object, depth: int = 0) -> list[Message]:
    """Return the messages of a request, a traced call, a list of messages, one message or one message's content."""
    if isinstance(value, list):
        return [entry for entry in value if _is_message(entry)] or [{"role": "user", "content": value}]
    if isinstance(value, str):
        return [{"role": "user", "content": value}]
    if not isinstance(value, dict) or depth > _MAX_NESTING_DEPTH:
        return []
    if _is_message(value):
        return [value]
    for field in filter(value.get, _REQUEST_FIELDS):
        arguments = value[field] if field == "args" and isinstance(value[field], list) else [value[field]]
        # Beside the prompt, a call's positional arguments can hold a model's name or an identifier.
        candidates = [_find_messages(argument, depth + 1) for argument in arguments]
        if messages := candidates[0] if len(candidates) == 1 else max(candidates, key=_count_characters):
            return messages
    return []


def _is_message(value: object) -> bool:
    return isinstance(value, dict) and ("role" in value or "parts" in value or "content" in value)


def _is_from_user(message: Message) -> bool:
    # Gemini's default role is the user's.
    return message.get("role", "user" if "parts" in message else None) == "user"


def _count_characters(messages: list[Message]) -> int:
    return sum(len(text) for message in messages for text in _iterate_texts(message))


def _iterate_texts(message: Message) -> Iterator[str]:
    content = message.get("content") or message.get("parts")
    for part in content if isinstance(content, list) else [content]:
        if isinstance(part, dict) and part.get("type", "text") in _TEXT_PART_TYPES:
            part = part.get("text", part.get("content"))  # OpenTelemetry names the field `content`.
        if isinstance(part, str):
            yield part
