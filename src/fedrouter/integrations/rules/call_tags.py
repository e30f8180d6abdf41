"""A tag in each tool call's ID names its model, so no store needs to know it. See journal/conversations.md.

The caller returns the ID with the tool's result, and the provider gets it back without the tag.
"""

import re
from collections.abc import Container

import msgspec

from fedrouter.integrations.rules.apis import RESPONSES_API, Api
from fedrouter.integrations.rules.shared_map import compute_key

# With the tag, one of OpenAI's IDs has the 40 characters that its API accepts, so a history stays valid there.
_TAG_START = "_fr"
_TAG_PATTERN = re.compile(rf"{_TAG_START}([0-9a-f]{{8}})\Z")
_TAG_SIZE = len(_TAG_START) + 8
# Inside a JSON string, a quote is escaped. A pattern that starts at the member's name takes twice as long.
_TAG_END_PATTERN = re.compile(rb'%b[0-9a-f]{8}"' % _TAG_START.encode())
_MEMBER_START_PATTERN = re.compile(rb'"(?:id|call_id|tool_call_id|tool_use_id)"\s*:\s*"\Z')
_MAX_MEMBER_START_SIZE = 64


def compute_model_hash(model: str) -> int:
    return compute_key(model) & 0xFFFFFFFF


def split_tag(identifier: str) -> tuple[str, int | None]:
    """Return the provider's ID, and the `compute_model_hash` in its tag."""
    match = _TAG_PATTERN.match(identifier[-_TAG_SIZE:])
    return (identifier[:-_TAG_SIZE], int(match[1], 16)) if match else (identifier, None)


def add_tags(api: Api, content: bytes, call_ids: Container[object], model: str) -> bytes:
    """`content` is a reply or a part of a stream."""
    name, tag = b"call_id" if api is RESPONSES_API else b"id", f"{_TAG_START}{compute_model_hash(model):08x}".encode()
    return re.sub(
        rb'"%b"\s*:\s*("(?:[^"\\]|\\.)*+")' % name,
        lambda match: b'%b%b"' % (match[0][:-1], tag) if _decode_text(match[1]) in call_ids else match[0],
        content,
    )


def remove_tags(prompt: bytes) -> bytes:
    """Return `prompt` itself if it has nothing that looks like a tag."""

    def remove_tag(match: re.Match[bytes]) -> bytes:
        end = prompt.rfind(b'"', 0, match.start()) + 1
        return b'"' if _MEMBER_START_PATTERN.search(prompt, max(end - _MAX_MEMBER_START_SIZE, 0), end) else match[0]

    return _TAG_END_PATTERN.sub(remove_tag, prompt)


def _decode_text(content: bytes) -> object:
    """An event that is no valid JSON is forwarded as it is."""
    try:
        return msgspec.json.decode(content)
    except ValueError:
        return None
