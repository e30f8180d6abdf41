"""The rule that turns a chat request into the text to embed. Its name is part of every embedding space's identity."""

from typing import Any

TEXT_RULE_NAME = "last-user-v1"
_TEXT_PART_TYPES = ("text", "input_text", "output_text")


def extract_query_text(messages: object) -> str:
    """Return the text of the last user message that has any, or else of the last message that has any, or "".

    Text parts are joined by newlines, and images, audio and tool results are ignored. A string is its own text.
    """
    if not isinstance(messages, list):
        return _extract_content_text(messages)
    entries = [message for message in reversed(messages) if isinstance(message, dict)]
    for message in sorted(entries, key=lambda message: message.get("role") != "user"):
        if text := _extract_content_text(message.get("content")):
            return text
    return ""


def _extract_content_text(content: Any) -> str:
    if isinstance(content, list):
        parts = (part.get("text") if _is_text_part(part) else part for part in content)
        content = "\n".join(part for part in parts if isinstance(part, str))
    return content.strip() if isinstance(content, str) else ""


def _is_text_part(part: Any) -> bool:
    return isinstance(part, dict) and part.get("type", "text") in _TEXT_PART_TYPES
