"""A tag in each tool call's ID names its model, so no store needs to know it. See journal/conversations.md.

The caller returns the ID with the tool's result, and the provider gets it back without the tag.
"""

import re
from collections.abc import Container, Iterator
from typing import Any

import msgspec

from fedrouter.integrations.rules.apis import CHAT_API, MESSAGES_API, RESPONSES_API, Api
from fedrouter.integrations.rules.shared_map import compute_key

# With the tag, one of OpenAI's IDs has the 40 characters that its API accepts, so a history stays valid there.
_TAG_START = "_fr"
_TAG_PATTERN = re.compile(rf"{_TAG_START}([0-9a-f]{{8}})\Z")
_TAG_SIZE = len(_TAG_START) + 8
# Inside a JSON string, a quote is escaped.
_TAG_END_PATTERN = re.compile(rb'%b[0-9a-f]{8}"' % _TAG_START.encode())
_STRING = rb'"(?:[^"\\]++|\\.)*+"'
_ID_PATTERNS_BY_API_NAME = {
    CHAT_API.name: re.compile(rb'"id"\s*:\s*(%b)' % _STRING),
    RESPONSES_API.name: re.compile(rb'"call_id"\s*:\s*(%b)' % _STRING),
    # Only this API has a tool's arguments as an object, `input`, whose end the other tokens show.
    MESSAGES_API.name: re.compile(rb'"id"\s*:\s*(%b)|"input"\s*:\s*\{|%b|[{}]' % (_STRING, _STRING)),
}


def compute_model_hash(model: str) -> int:
    return compute_key(model) & 0xFFFFFFFF


def split_tag(identifier: str) -> tuple[str, int | None]:
    """Return the provider's ID, and the `compute_model_hash` in its tag."""
    match = _TAG_PATTERN.match(identifier[-_TAG_SIZE:])
    return (identifier[:-_TAG_SIZE], int(match[1], 16)) if match else (identifier, None)


def add_tags(api: Api, content: bytes, call_ids: Container[object], model: str) -> bytes:
    """`content` is a reply or an event of a stream."""
    tag, input_depth = f'{_TAG_START}{compute_model_hash(model):08x}"'.encode(), 0

    def add_tag(match: re.Match[bytes]) -> bytes:
        nonlocal input_depth
        if (token := match[0]).endswith(b"{") and (input_depth or token != b"{"):
            input_depth += 1
        elif token == b"}" and input_depth:
            input_depth -= 1
        elif match[1] and not input_depth and _decode_text(match[1]) in call_ids:
            return token[:-1] + tag
        return token

    return _ID_PATTERNS_BY_API_NAME[api.name].sub(add_tag, content)


def remove_tags(prompt: bytes, messages: object) -> bytes:
    """`messages` is the decoded `prompt`. A text that merely ends like a tag stays."""
    if not (isinstance(messages, list) and _TAG_END_PATTERN.search(prompt)):
        return prompt
    call_ids = {identifier for identifier in _iterate_call_ids(messages) if isinstance(identifier, str)}

    def remove_tag(match: re.Match[bytes]) -> bytes:
        content = prompt[prompt.rfind(b'"', 0, match.start()) : match.end()]
        return b'"' if _decode_text(content) in call_ids else match[0]

    return _TAG_END_PATTERN.sub(remove_tag, prompt)


def _iterate_call_ids(messages: list[dict[str, Any]]) -> Iterator[object]:
    for message in messages:
        yield message.get("tool_call_id") or message.get("call_id")
        for entries in (message.get("tool_calls"), message.get("content")):
            for entry in entries if isinstance(entries, list) else ():
                if isinstance(entry, dict):
                    yield entry.get("tool_use_id") or entry.get("id")


def _decode_text(content: bytes) -> object:
    """An event that is no valid JSON is forwarded as it is."""
    try:
        return msgspec.json.decode(content)
    except ValueError:
        return None
