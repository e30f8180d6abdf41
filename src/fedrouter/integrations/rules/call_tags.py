"""A tag in a tool call's ID names the model where no store can. See journal/conversations.md.

The caller returns the ID with the tool's result, and the provider gets it back without the tag.
"""

import re
from collections.abc import Iterable

import msgspec

from fedrouter.integrations.rules.apis import RESPONSES_API, Api
from fedrouter.integrations.rules.restrictions import FIELD_NAME
from fedrouter.integrations.rules.shared_map import compute_key

_TAG_START = f"_{FIELD_NAME}"
_TAG_PATTERN = re.compile(rf"{_TAG_START}([0-9a-f]{{8}})\Z")
_TAG_SIZE = len(_TAG_START) + 8
# Inside a JSON string, the quotes of such a member are escaped.
_TAGGED_MEMBER_PATTERN = re.compile(
    rb'("(?:id|call_id|tool_call_id|tool_use_id)"\s*:\s*"[^"]*?)%b[0-9a-f]{8}"' % _TAG_START.encode()
)


def compute_model_hash(model: str) -> int:
    return compute_key(model) & 0xFFFFFFFF


def split_tag(identifier: str) -> tuple[str, int | None]:
    """Return the provider's ID, and the `compute_model_hash` in its tag."""
    match = _TAG_PATTERN.match(identifier[-_TAG_SIZE:])
    return (identifier[:-_TAG_SIZE], int(match[1], 16)) if match else (identifier, None)


def add_tags(api: Api, content: bytes, call_ids: Iterable[str], model: str) -> bytes:
    """`content` is a reply or a part of a stream."""
    name, tag = b"call_id" if api is RESPONSES_API else b"id", f"{_TAG_START}{compute_model_hash(model):08x}".encode()
    if not (encoded_ids := {msgspec.json.encode(call_id) for call_id in call_ids}):
        return content
    return re.sub(
        rb'"%b"\s*:\s*("[^"]*")' % name,
        lambda match: b'%b%b"' % (match[0][:-1], tag) if match[1] in encoded_ids else match[0],
        content,
    )


def remove_tags(prompt: bytes) -> bytes:
    return _TAGGED_MEMBER_PATTERN.sub(rb'\1"', prompt)
