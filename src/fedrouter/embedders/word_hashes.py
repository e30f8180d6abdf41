"""Finds and hashes words eight bytes at a time, for the filter and the tokenizer. See journal/routing-profile.md.

Both first make a *masked* copy of a text, in which separators are zeros. That loop vectorizes, and a word can then be
hashed together with the separators that follow it.
"""

from typing import Any

import numpy as np
from numpy import uint64

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.byte_access import read_integer
from fedrouter.numerics.compilation import compile_inline
from fedrouter.numerics.hashing import HASH_FACTOR

_SECOND_FACTOR = 0xC2B2AE3D27D4EB4F
BLOCK_SIZE = 16
# A masked copy is followed by this many zeros.
PADDING_SIZE = BLOCK_SIZE + 1
# A loop over this many bytes becomes a few vector instructions. One over a text's size ends in a slow scalar loop.
VECTOR_SIZE = 64
_BLOCK_MASKS = np.array([divmod((1 << 8 * size) - 1, 1 << 64) for size in range(BLOCK_SIZE + 1)], np.uint64)

# Indexes are unsigned, which spares Numba's test for a negative index.


@compile_inline
def copy_padded_text(text: Array, content: bytes, start: int, end: int) -> bool:
    """Write the text and then VECTOR_SIZE zeros to `text`. Return False only if it is ASCII."""
    all_bits, vector_end = np.uint8(0), 0
    while start + vector_end < min(end, len(content) - VECTOR_SIZE):
        for index in range(VECTOR_SIZE):
            text[uint64(vector_end + index)] = byte = np.uint8(content[uint64(start + vector_end + index)])
            all_bits = np.uint8(all_bits | byte)
        vector_end += VECTOR_SIZE
    for index in range(vector_end, end - start):
        text[uint64(index)] = byte = np.uint8(content[uint64(start + index)])
        all_bits = np.uint8(all_bits | byte)
    pad_text(text, end - start)
    return bool(all_bits >= 0x80)


@compile_inline
def pad_text(text: Array, size: int) -> None:
    for index in range(VECTOR_SIZE):
        text[uint64(size + index)] = 0


@compile_inline
def is_alphanumeric(byte: Any) -> Any:
    return (np.uint8(np.uint8(byte | 0x20) - np.uint8(0x61)) < 26) | (np.uint8(byte ^ 0x30) < 10)


@compile_inline
def list_word_starts(masked: Array, size: int, is_start: Array, starts: Array) -> int:
    """Pad `masked[:size]`, write the index of each flag and then `size` to `starts`, and return the flag count."""
    for index in range(PADDING_SIZE):
        masked[uint64(size + index)] = 0
    count = uint64(0)
    for index in range(size):  # The starts of words are unpredictable, so they cause no branch.
        starts[count] = index
        count += uint64(is_start[index])
    starts[count] = size
    return int(np.int64(count))


@compile_inline
def _mix_block(low: Any, high: Any) -> Any:
    value = low * uint64(HASH_FACTOR)
    value = (value ^ value >> uint64(32) ^ high) * uint64(_SECOND_FACTOR)
    return (value ^ value >> uint64(32)) * uint64(HASH_FACTOR)


@compile_inline
def hash_word(masked: Array, start: Any, end: Any) -> Any:
    """Hash the word at `start`. Only zeros follow it up to `end`, and their count does not matter."""
    word_hash, offset = uint64(0), uint64(start)
    while True:
        size = min(uint64(end) - offset, uint64(BLOCK_SIZE))
        low = read_integer(masked, offset) & _BLOCK_MASKS[size, 1]
        high = read_integer(masked, offset + uint64(8)) & _BLOCK_MASKS[size, 0]
        word_hash = _mix_block(word_hash ^ low, high)
        offset += uint64(BLOCK_SIZE)
        if offset >= uint64(end) or not masked[offset]:
            return word_hash


def hash_short_words(words: list[bytes]) -> Array:
    """Return the `hash_word` of each of `words`, which have at most BLOCK_SIZE bytes."""
    return np.asarray(_mix_block(*np.array(words, f"S{BLOCK_SIZE}").view("<u8").reshape(-1, 2).T))
