"""Refuses JSON that repeats a key in one object. A decoder keeps the last value, which could lift a restriction."""

import json
import re
from collections.abc import Collection

from fedrouter.errors import InvalidInputError

_find_escaped_letter = re.compile(rb"\\u00[4-7]").search


def may_have_escaped_letter(content: bytes) -> bool:
    """Return whether a search of JSON for the plain bytes of a key could miss it."""
    return b"\\" in content and _find_escaped_letter(content) is not None


class RepeatedKeyCheck:
    def __init__(self, keys: Collection[str]) -> None:
        self._keys = frozenset(keys)
        self._find_keys = re.compile(f'"({"|".join(keys)})"'.encode()).findall

    def check_body(self, body: bytes) -> None:
        """`body` is valid JSON. It is parsed only if one of the keys may occur twice, at any depth."""
        if len(keys := self._find_keys(body)) > len(set(keys)) or may_have_escaped_letter(body):
            try:
                json.loads(body.decode("latin-1"), object_pairs_hook=self._check_object, parse_int=float)
            except RecursionError:
                raise InvalidInputError("invalid request body: nested too deeply") from None

    def _check_object(self, pairs: list[tuple[str, object]]) -> None:
        seen_keys = set()
        for key, _ in pairs:
            if key in seen_keys:
                raise InvalidInputError(f'invalid request body: an object has the key "{key}" twice')
            if key in self._keys:
                seen_keys.add(key)
