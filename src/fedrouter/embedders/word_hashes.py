"""Finds and hashes words eight bytes at a time, for the filter and the tokenizer. See journal/routing-profile.md.

Both first make a *masked* copy of a text, in which separators are zeros. That loop vectorizes, and a word can then be
hashed together with the separators that follow it.
"""

from typing import Any

import numpy as np
from numpy import uint64

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.byte_access import HIGH_BITS, read_integer, write_integer
from fedrouter.numerics.compilation import compile_inline
from fedrouter.numerics.hashing import HASH_FACTOR

_SECOND_FACTOR = 0xC2B2AE3D27D4EB4F
BLOCK_SIZE = 16
# A loop over this many bytes becomes a few vector instructions. One over a text's size ends in a slow scalar loop.
VECTOR_SIZE = 64
# The room that a scratch array needs beyond a text.
PADDING_SIZE = 2 * VECTOR_SIZE
_BLOCK_MASKS = np.array([divmod((1 << 8 * size) - 1, 1 << 64) for size in range(BLOCK_SIZE + 1)], np.uint64)
# Multiplying eight flags by this gathers them in the top byte. The tables have, by that byte, the count of the flags,
# and their indices as pairs of uint32.
_PACKING_FACTOR, _FLAGS = uint64(0x0102040810204080), np.arange(256)[:, None] >> np.arange(8) & 1
_FLAG_COUNTS = _FLAGS.sum(axis=1, dtype=np.uint8)
_FLAG_INDICES = np.argsort(-_FLAGS, stable=True).astype("<u4").view("<u8")

# Indexes are unsigned, which spares Numba's test for a negative index.


@compile_inline
def copy_padded_text(text: Array, content: bytes, start: int, end: int) -> None:
    pad_text(text, copy_vectors(text, 0, content, start, end))


@compile_inline
def copy_vectors(output: Array, position: int, content: bytes, start: int, end: int) -> int:
    """Write `content[start:end]` at `position`, and return the position after it. Up to VECTOR_SIZE bytes follow."""
    while start < min(end, len(content) - VECTOR_SIZE):
        for index in range(0, VECTOR_SIZE, 8):
            write_integer(output, position + index, read_integer(content, start + index))
        position, start = position + VECTOR_SIZE, start + VECTOR_SIZE
    while start < end:
        output[uint64(position)] = content[uint64(start)]
        position, start = position + 1, start + 1
    return position - (start - end)


@compile_inline
def pad_text(text: Array, size: int) -> None:
    """Write VECTOR_SIZE zeros from `size` on."""
    for index in range(VECTOR_SIZE):
        text[uint64(size + index)] = 0


@compile_inline
def is_ascii(padded_text: Array, size: int) -> bool:
    all_bits = uint64(0)
    for offset in range(0, size, VECTOR_SIZE):
        for index in range(0, VECTOR_SIZE, 8):
            all_bits |= read_integer(padded_text, offset + index)
    return not all_bits & HIGH_BITS


@compile_inline
def is_alphanumeric(byte: Any) -> Any:
    return (np.uint8(np.uint8(byte | 0x20) - np.uint8(0x61)) < 26) | (np.uint8(byte ^ 0x30) < 10)


@compile_inline
def _write_pair(starts: Array, index: Any, pair: Any) -> None:
    starts[index], starts[index + uint64(1)] = np.uint32(pair), np.uint32(pair >> uint64(32))


@compile_inline
def list_word_starts(size: int, is_start: Array, starts: Array) -> int:
    """Write the index of each flag and then `size` to the uint32 `starts`, and return the flag count.

    `starts` needs eight further entries. The starts of words are unpredictable, so four of them cause no branch.
    """
    count = offsets = uint64(0)
    for offset in range(0, size, 8):
        flags = read_integer(is_start, offset) * _PACKING_FACTOR >> uint64(56)
        for pair in range(2):
            _write_pair(starts, count + uint64(2 * pair), _FLAG_INDICES[flags, pair] + offsets)
        if _FLAG_COUNTS[flags] > 4:
            for pair in range(2, 4):
                _write_pair(starts, count + uint64(2 * pair), _FLAG_INDICES[flags, pair] + offsets)
        count, offsets = count + uint64(_FLAG_COUNTS[flags]), offsets + uint64(8 << 32 | 8)
    starts[count] = size
    return int(np.int64(count))


@compile_inline
def _mix_block(low: Any, high: Any) -> Any:
    value = low * uint64(HASH_FACTOR)
    value = (value ^ value >> uint64(32) ^ high) * uint64(_SECOND_FACTOR)
    return (value ^ value >> uint64(32)) * uint64(HASH_FACTOR)


@compile_inline
def _read_block(masked: Array, start: Any, end: Any) -> tuple[Any, Any]:
    size = min(uint64(end) - uint64(start), uint64(BLOCK_SIZE))
    low, high = read_integer(masked, start), read_integer(masked, uint64(start) + uint64(8))
    return low & _BLOCK_MASKS[size, 1], high & _BLOCK_MASKS[size, 0]


@compile_inline
def hash_word(masked: Array, start: Any, end: Any) -> Any:
    """Hash the word at `start`. Only zeros follow it up to `end`, and their count does not matter."""
    word_hash, offset = uint64(0), uint64(start)
    while True:
        low, high = _read_block(masked, offset, end)
        word_hash = _mix_block(word_hash ^ low, high)
        offset += uint64(BLOCK_SIZE)
        if offset >= uint64(end) or not masked[offset]:
            return word_hash


@compile_inline
def hash_short_word(masked: Array, start: Any, end: Any) -> Any:
    """Return `hash_word` without a branch, or the hash of no UTF-8 text if `end - start` is over BLOCK_SIZE."""
    low, high = _read_block(masked, start, end)
    return _mix_block(low, high | uint64(np.int64(start) + BLOCK_SIZE - np.int64(end) >> 63))


def hash_short_words(words: list[bytes]) -> Array:
    """Return the `hash_word` of each of `words`, which have at most BLOCK_SIZE bytes."""
    return np.asarray(_mix_block(*np.array(words, f"S{BLOCK_SIZE}").view("<u8").reshape(-1, 2).T))
