"""The rules that turn a request into the text to embed. A rule's name is part of an embedding space's identity."""

import itertools
import re
from collections.abc import Iterable, Iterator
from typing import Any

from fedrouter.embedders.lexicon import CONVERSATION_WORDS, REFERENCE_WORDS, REQUEST_WORDS

LAST_USER_RULE, QUESTION_RULE = "last-user-v1", "question-v1"
_TEXT_PART_TYPES = ("text", "input_text", "output_text")
# The fields that hold the messages in an API's request, or in a traced call of a function.
_REQUEST_FIELDS = ("messages", "input", "prompt", "contents", "query", "question", "kwargs", "args")
_MAX_NESTING_DEPTH = 6
_MAX_FOLLOW_UP_LENGTH, _MAX_TEMPLATE_LENGTH, _MAX_TURN_COUNT = 300, 8000, 64
# A turn stands alone with this many topic words, and a request with fewer if they precede any word such as "it".
_MIN_TOPIC_WORD_COUNT, _MIN_REQUEST_TOPIC_WORD_COUNT = 6, 2
_DEFINITION_WORDS = ("what", "who", "define")
# Scripts without spaces count two characters as a word.
_WORD_PATTERN = re.compile(r"[\u0e00-\u0e7f\u3040-\u9fff]{1,2}|\w+")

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
    """Apply QUESTION_RULE: the last user message that is no follow-up, after the user messages directly before it.

    A follow-up such as "yes, go on" is left out, so all turns about one question are one query.
    """
    messages = _find_messages(request)
    turns = [
        (index, text)
        for index, message in enumerate(messages)
        if _is_from_user(message) and (text := "\n\n".join(_iterate_texts(message)).strip())
    ][-_MAX_TURN_COUNT:]
    if len(turns) <= 1:
        return turns[0][1] if turns else extract_query_text(messages)
    while len(turns) > 1 and _is_follow_up(turns[-1][1], turns[-2][1]):
        turns.pop()
    first = len(turns) - 1
    while first and turns[first - 1][0] == turns[first][0] - 1:
        first -= 1
    return "\n\n".join(text for _, text in turns[first:])


def list_user_texts(request: object) -> list[str]:
    """Return the text of each user message, and of each run of them. Either rule gives one of these if there is any."""
    texts: list[str] = []
    for is_from_user, messages in itertools.groupby(_find_messages(request), _is_from_user):
        run = ("\n".join(_iterate_texts(message)).strip() for message in messages if is_from_user)
        parts = list(filter(None, run))
        texts += [*parts, *["\n".join(parts)] * (len(parts) > 1)]
    return texts


def _is_follow_up(text: str, previous_text: str) -> bool:
    if len(text) > _MAX_FOLLOW_UP_LENGTH:
        if len(text) > _MAX_TEMPLATE_LENGTH:
            return False
        # An application can put the same template around each turn.
        template_lines = set(
            f"{previous_text[:_MAX_TEMPLATE_LENGTH]}\n{previous_text[-_MAX_TEMPLATE_LENGTH:]}".split("\n")
        )
        text = "\n".join(line for line in text.split("\n") if line not in template_lines)
        if len(text) > _MAX_FOLLOW_UP_LENGTH:
            return False
    words = _WORD_PATTERN.findall(text.lower())
    if _count_topic_words(words) >= _MIN_TOPIC_WORD_COUNT:
        return False
    if REQUEST_WORDS.isdisjoint(words):
        return True
    leading_count = _count_topic_words(itertools.takewhile(lambda word: word not in REFERENCE_WORDS, words))
    return leading_count < (1 if words[0] in _DEFINITION_WORDS else _MIN_REQUEST_TOPIC_WORD_COUNT)


def _count_topic_words(words: Iterable[str]) -> int:
    return sum(word not in CONVERSATION_WORDS and word not in REQUEST_WORDS for word in words)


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
