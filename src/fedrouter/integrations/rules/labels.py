"""Whether a request's label names a client or matter at all."""

import functools

from fedrouter.client.logs.scalars import NULL_SPELLINGS
from fedrouter.formats.identifiers import IdentifierKind, normalize_label, split_label

# JavaScript writes "undefined" for a missing value in a header.
_PLACEHOLDERS = frozenset((*NULL_SPELLINGS, "undefined"))


@functools.lru_cache(16384)
def has_label(kind: IdentifierKind, label: str | None) -> bool:
    """Return False for blank text, an empty list, and what a program writes for a missing value, such as `None`."""
    if label is None or label.strip() in _PLACEHOLDERS:
        return False
    return any(map(normalize_label, split_label(label, kind)))
