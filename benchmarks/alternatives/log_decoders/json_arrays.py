"""Takes the lists of numbers out of JSON Lines before decoding, and puts them back into the decoded columns.

Embeddings are most of a log's bytes. Without them, decoding holds the GIL for a small part of the time.
"""

from typing import NamedTuple

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

# A placeholder is a list of one number: _PLACEHOLDER_BASE plus an index. Every list of numbers that is as long is
# replaced, so no value of the log looks like one.
_PLACEHOLDER_SIZE, _PLACEHOLDER_BASE = 16, 10**13
_SCAN_SIZE = 128


class NumberLists(NamedTuple):
    """`content[spans[i, 0] : spans[i, 1]]` is the list with index i."""

    content: NDArray[np.uint8]
    spans: NDArray[np.int64]

    def restore_values(self, offsets: NDArray[np.int32], data: bytes) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
        """Return the offsets and bytes of a string array, with each placeholder replaced by its list."""
        output = allocate_bytes(len(self.content) + len(data))
        new_offsets = _restore_lists(offsets, np.frombuffer(data, np.uint8), self.content, self.spans, output)
        return new_offsets, output[: new_offsets[-1]]


def allocate_bytes(size: int) -> NDArray[np.uint8]:
    """Arrow's pool reuses large blocks, which NumPy returns to the kernel and then faults in again."""
    return np.frombuffer(pa.allocate_buffer(size), np.uint8)


def extract_number_lists(content: NDArray[np.uint8]) -> tuple[bytes, NumberLists]:
    """Return `content` with a placeholder for each member of a line's object that is a list of numbers."""
    output = allocate_bytes(len(content))
    size, spans = _extract_lists(content, output)
    return output[:size].tobytes(), NumberLists(content, spans)


@numba.njit(cache=True, nogil=True)
def count_line_breaks(content: NDArray[np.uint8]) -> int:
    """Count LF, CR LF and CR."""
    count = np.int32(len(content) > 0 and (content[0] == 10 or content[0] == 13))
    for index in range(len(content) - 1):
        is_break = (content[index + 1] == 13) | ((content[index + 1] == 10) & (content[index] != 13))
        count = np.int32(count + is_break)
    return int(count)


@numba.njit(cache=True, inline="always")
def _is_list_character(character: np.uint8) -> bool:
    """Return whether it is a digit, a space or one of `+,-.eE`."""
    is_punctuation = np.uint8(character - np.uint8(43)) < 4
    is_letter = np.uint8(character | np.uint8(32)) == ord("e")
    return bool((np.uint8(character - np.uint8(48)) < 10) | is_punctuation | is_letter | (character == 32))


@numba.njit(cache=True, nogil=True)
def _skip_list_characters(content: NDArray[np.uint8], position: int) -> int:
    while position + _SCAN_SIZE <= len(content):
        other_count = np.uint8(0)
        for offset in range(min(_SCAN_SIZE, len(content) - position)):
            other_count = np.uint8(other_count + (not _is_list_character(content[np.uint64(position + offset)])))
        if other_count:
            break
        position += _SCAN_SIZE
    while position < len(content) and _is_list_character(content[np.uint64(position)]):
        position += 1
    return position


@numba.njit(cache=True, nogil=True)
def _extract_lists(content: NDArray[np.uint8], output: NDArray[np.uint8]) -> tuple[int, NDArray[np.int64]]:
    bounds: list[int] = []
    position = size = depth = 0
    is_in_string = is_escaped = False
    while position < len(content):
        character = output[np.uint64(size)] = content[np.uint64(position)]
        if character == 10 or character == 13:
            depth, is_in_string, is_escaped = 0, False, False
        elif is_in_string:
            is_in_string, is_escaped = is_escaped or character != 34, character == 92 and not is_escaped
        elif character == 34:
            is_in_string = True
        elif character == ord("{") or character == ord("["):
            end = _skip_list_characters(content, position + 1) + 1 if depth == 1 and character == ord("[") else 0
            if position + _PLACEHOLDER_SIZE <= end <= len(content) and content[end - 1] == ord("]"):
                number = _PLACEHOLDER_BASE + len(bounds) // 2
                bounds.extend((position, end))
                for offset in range(_PLACEHOLDER_SIZE - 2, 0, -1):
                    output[size + offset], number = 48 + number % 10, number // 10
                output[size + _PLACEHOLDER_SIZE - 1] = ord("]")
                position, size = end, size + _PLACEHOLDER_SIZE
                continue
            depth += 1
        elif character == ord("}") or character == ord("]"):
            depth -= 1
        position, size = position + 1, size + 1
    return size, np.array(bounds, np.int64).reshape(len(bounds) // 2, 2)


@numba.njit(cache=True, nogil=True)
def _restore_lists(
    offsets: NDArray[np.int32],
    data: NDArray[np.uint8],
    content: NDArray[np.uint8],
    spans: NDArray[np.int64],
    output: NDArray[np.uint8],
) -> NDArray[np.int32]:
    indices, new_offsets = np.full(len(offsets) - 1, -1), np.zeros(len(offsets), np.int32)
    for row in range(len(indices)):
        start, size, number = offsets[row], offsets[row + 1] - offsets[row], 0
        if size == _PLACEHOLDER_SIZE and data[start] == ord("["):
            for character in data[start + 1 : start + size - 1]:
                number = 10 * number + int(character) - 48 if 48 <= character <= 57 and number >= 0 else -1
        if 0 <= number - _PLACEHOLDER_BASE < len(spans):
            indices[row] = index = number - _PLACEHOLDER_BASE
            size = spans[index, 1] - spans[index, 0]
        new_offsets[row + 1] = new_offsets[row] + size
    for row in range(len(indices)):
        source = data[offsets[row] :] if indices[row] < 0 else content[spans[indices[row], 0] :]
        target = output[new_offsets[row] : new_offsets[row + 1]]
        for offset in range(len(target)):
            target[offset] = source[offset]
    return new_offsets
