"""Splits valid JSON objects into columns, without a Python object for each value."""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedrouter.client.string_arrays import convert_strings, get_string_buffers, hash_texts
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.byte_access import find_either_byte
from fedrouter.numerics.compilation import define_kernel
from fedrouter.numerics.key_index import KeyIndex

_QUOTE, _BACKSLASH, _SPACE, _COMMA, _COLON, _OPENING_BRACE, _CLOSING_BRACE, _NULL = b'"\\ ,:{}n'
# Setting this bit makes a brace of a bracket.
_BRACE_BIT = ord("{") ^ ord("[")


class JsonMembers:
    """The members of `objects`, each of which must be one valid JSON object. Of equal keys, the last counts."""

    def __init__(self, objects: Sequence[bytes | msgspec.Raw]) -> None:
        content, self._row_count = b"".join(objects), len(objects)
        # A token is a key or a value. With the separator after it, it has at least two bytes.
        bounds, rows = np.empty((2, len(content) + 1), np.int32)
        has_escape = np.empty(len(content) // 2 + 1, np.bool_)
        count = _load_splitting_kernel()(content, bounds, rows, has_escape)
        # Every second string is a token. The others are what lies between tokens.
        self._pieces = pa.StringArray.from_buffers(max(2 * count - 1, 0), pa.py_buffer(bounds), pa.py_buffer(content))
        self._rows, self._has_escape = rows[:count:2], has_escape[1:count:2]
        keys = self._pieces.take(np.arange(0, 2 * count, 4))
        key_indices, first_members = KeyIndex().add_keys(hash_texts(keys))
        self.names: dict[str, int] = {}
        name_indices = [
            self.names.setdefault(name, len(self.names)) for name in _unquote(keys.take(first_members).to_pylist())
        ]
        self._name_indices = np.array(name_indices, np.int32).take(key_indices)

    def create_column(self, name: str) -> pa.Array:
        """Return each string's text, and the JSON text of any other value, as CSV cells would hold them."""
        members, row_members = np.flatnonzero(self._name_indices == self.names[name]), np.full(self._row_count, -1)
        np.maximum.at(row_members, self._rows[members], members)
        offsets, data = get_string_buffers(self._pieces)
        indices = 4 * np.maximum(row_members, 0) + 2
        first_bytes = np.where(row_members < 0, _NULL, data[offsets[indices]])
        column = self._pieces.take(pa.array(indices, mask=first_bytes == _NULL))
        if not (is_string := first_bytes == _QUOTE).any():
            return column
        texts = pc.binary_slice(column.view(pa.binary()), 1, -1).view(pa.string())
        column = texts if (is_string | (first_bytes == _NULL)).all() else pc.if_else(is_string, texts, column)
        is_escaped = pa.array(is_string & self._has_escape[row_members])
        return convert_strings(column, is_escaped, lambda texts: _unquote([f'"{text}"' for text in texts]))


def _unquote(tokens: list[str]) -> list[str]:
    return msgspec.json.decode(f"[{','.join(tokens)}]", type=list[str])


@define_kernel(bytes, (np.int32, 1), (np.int32, 1), (np.bool_, 1), nogil=True)
def _load_splitting_kernel(content: bytes, bounds: Array, rows: Array, has_escape: Array) -> int:
    """Write each token's start and end, its object's index, and whether it has an escape. Return their count."""
    index = start = depth = count = row = bounds[0] = 0
    while index < len(content):
        byte, is_token_end, is_escaped = content[np.uint64(index)], False, False
        start, index = index if depth == 1 else start, index + 1
        if byte == _QUOTE:
            index = find_either_byte(content, index, _QUOTE, _BACKSLASH)
            while index < len(content) and content[index] == _BACKSLASH:
                index, is_escaped = find_either_byte(content, index + 2, _QUOTE, _BACKSLASH), True
            index, is_token_end = index + 1, depth == 1
        elif byte | _BRACE_BIT == _OPENING_BRACE:
            depth += 1
        elif byte | _BRACE_BIT == _CLOSING_BRACE:
            depth, is_token_end, row = depth - 1, depth == 2, row + (depth == 1)
        elif depth == 1 and byte > _SPACE and byte != _COMMA and byte != _COLON:
            index, is_token_end = find_either_byte(content, index, _COMMA, _CLOSING_BRACE), True
            while content[np.uint64(index - 1)] <= _SPACE:
                index -= 1
        if is_token_end:
            bounds[2 * count], bounds[2 * count + 1], rows[count], has_escape[count] = start, index, row, is_escaped
            count += 1
    return count
