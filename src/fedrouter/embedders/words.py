"""Defines the words of a text, and removes those outside a hash table with a kernel.

A word is a run of characters that are no separators. The separators are fixed ranges, and not Unicode categories, so
that every Python version finds the same words. The definition is part of every filtered embedding space.
"""

import itertools
import re
import threading
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy import uint64

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.caching import cached_property
from fedrouter.numerics.compilation import compile_inline, define_kernel

# Spaces, punctuation, currency signs and mathematical operators. An invisible character is part of its word.
# A lone surrogate is encoded as a question mark.
_SEPARATOR_RANGES = (
    *((0x00, 0x2F), (0x3A, 0x40), (0x5B, 0x60), (0x7B, 0xA9), (0xAB, 0xAC), (0xAE, 0xB1), (0xB4, 0xB4), (0xB6, 0xB8)),
    *((0xBB, 0xBB), (0xBF, 0xBF), (0xD7, 0xD7), (0xF7, 0xF7), (0x60C, 0x60C), (0x61F, 0x61F), (0x964, 0x965)),
    *((0x2000, 0x200A), (0x2010, 0x2029), (0x202F, 0x205F), (0x20A0, 0x20CF), (0x2190, 0x22FF), (0x3000, 0x3003)),
    *((0x3008, 0x3011), (0xD800, 0xDFFF), (0xFF01, 0xFF0F), (0xFF1A, 0xFF20)),
)
WORD_PATTERN = re.compile("[^{}]+".format("".join(rf"\u{first:04x}-\u{last:04x}" for first, last in _SEPARATOR_RANGES)))
# Replaces a word that starts with a digit. That a text has numbers predicts its task, and their values do not.
NUMBER_PLACEHOLDER = "0"
# One of these between two numbers joins them, or else the placeholders would show an amount's magnitude.
DIGIT_SEPARATORS = ",."

_ZERO, _NINE, _CAPITAL_A, _CAPITAL_Z, _SPACE, _COMMA, _PERIOD = f"09AZ {DIGIT_SEPARATORS}".encode()
_HASH_FACTOR = 0x9E3779B97F4A7C15
# The last entry stands for all code points above the Basic Multilingual Plane.
_IS_WORD_CHARACTER = np.ones(0x10001, np.uint8)
for _first, _last in _SEPARATOR_RANGES:
    _IS_WORD_CHARACTER[_first : _last + 1] = 0
_IS_SENTENCE_END = np.isin(np.arange(256), list(b".?!:\n"))
# The rows of the kernel's scratch array.
_HASHES, _STARTS, _ENDS = range(3)
_BLOCK_WORD_COUNT = 256
MAX_NAME_HASH, NAME_BIT_COUNT = 255, 60
_NO_FLAGS = np.zeros(0, np.bool_)


class _Scratch(threading.local):
    def __init__(self) -> None:
        self.array = np.empty((3, _BLOCK_WORD_COUNT + 1), np.uint64)


_scratch = _Scratch()


class Occurrences(NamedTuple):
    """One entry per occurrence of a word. `word_indices` is -1 outside the table."""

    text_indices: Array
    word_indices: Array
    opens_sentence: Array


class FilteredTexts(NamedTuple):
    """The joined UTF-8 of n texts, and the size of each. `notes` [n, 3] has three values for each text.

    The first is the count of its words in the table, less that of its other words except numbers. The second is 0, or
    a hash of its names up to MAX_NAME_HASH, which texts with mostly the same names often share. The third has
    one of NAME_BIT_COUNT bits set for each name.
    """

    content: bytes
    sizes: Array
    notes: Array


class WordTable:
    """The kernels' form of a set of words: a hash table with linear probing. Thread-safe."""

    def __init__(self, words: Sequence[str]) -> None:
        """Earlier `words` get their own slots, so the frequent ones should be first."""
        self._slots = np.zeros(1 << (2 * len(words) + 1).bit_length(), np.uint32)
        self._word_slots = self._find_slots([" ".join(words).encode()], is_inserting=True)[0] >> 1

    def filter_texts(self, texts: Sequence[bytes], is_removed: Array = _NO_FLAGS) -> FilteredTexts:
        """Remove the words outside the table. `is_removed` may have a flag for each occurrence of the other words."""
        content, sizes = join_texts(texts)
        output, notes = np.empty(len(content), np.uint8), np.empty((len(texts), 3), np.int64)
        size = load_filter_kernel()(
            content, sizes, _IS_WORD_CHARACTER, self._slots, is_removed, _scratch.array, output, notes
        )
        return FilteredTexts(output[:size].tobytes(), sizes, notes)

    def find_words(self, texts: Sequence[bytes]) -> Occurrences:
        """Return the words of `texts` that are no numbers."""
        entries, counts = self._find_slots(texts, is_inserting=False)
        return Occurrences(np.repeat(np.arange(len(texts)), counts), self._word_indices[entries >> 1], entries & 1 == 1)

    @cached_property
    def _word_indices(self) -> Array:
        indices = np.full(len(self._slots), -1, np.int32)
        indices[self._word_slots] = np.arange(len(self._word_slots))
        return indices

    def _find_slots(self, texts: Sequence[bytes], is_inserting: bool) -> tuple[Array, Array]:
        content, sizes = join_texts(texts)
        output = np.empty(len(content) // 2 + len(texts), np.uint32)
        count = load_slot_kernel()(
            content, sizes, _IS_WORD_CHARACTER, self._slots, is_inserting, _scratch.array, output
        )
        return output[:count].copy(), sizes


def join_texts(texts: Sequence[bytes]) -> tuple[bytes, Array]:
    """Return `texts` joined, and the size of each."""
    return b"".join(texts), np.fromiter(map(len, texts), np.int64, len(texts))


def split_texts(output: Array, ends: Array) -> list[bytes]:
    """Return the consecutive texts in a kernel's `output`, which end at `ends`."""
    offsets = [0, *ends.tolist()]
    content = output[: offsets[-1]].tobytes()
    return [content[start:end] for start, end in itertools.pairwise(offsets)]


# Indexes are unsigned, which spares Numba's test for a negative index.


@compile_inline
def read_code_point(content: bytes, index: int, end: int) -> tuple[int, int]:
    """Return the UTF-8 character at `index`, and the index after it."""
    code_point = np.int64(content[uint64(index)])
    index += 1
    if code_point >= 0x80:
        code_point &= 0x1F >> ((code_point >= 0xE0) + (code_point >= 0xF0))
        while index < end and content[uint64(index)] & 0xC0 == 0x80:
            code_point = code_point << 6 | content[uint64(index)] & 0x3F
            index += 1
    return int(code_point), index


@compile_inline
def _split_words(content: bytes, index: int, end: int, is_word_character: Array, scratch: Array) -> tuple[int, int]:
    """Fill `scratch` with at most _BLOCK_WORD_COUNT words. Return their count, and the index at which to continue."""
    word_count = word_hash = is_in_word = uint64(0)
    start = uint64(index)
    while index < end and word_count < _BLOCK_WORD_COUNT:
        offset = uint64(index)
        code_point, index = read_code_point(content, index, end)
        # The ends of words are unpredictable, so they cause no branch. Later writes replace those of a partial word.
        scratch[_HASHES, word_count], scratch[_STARTS, word_count], scratch[_ENDS, word_count] = (
            word_hash, start, offset
        )  # fmt: skip
        was_in_word, is_in_word = is_in_word, uint64(is_word_character[uint64(min(code_point, 0x10000))])
        word_count += was_in_word & ~is_in_word
        mask = uint64(0) - is_in_word
        word_hash = (word_hash + uint64(code_point)) * uint64(_HASH_FACTOR) & mask
        start = (start & mask) | (uint64(index) & ~mask)
    scratch[_HASHES, word_count], scratch[_STARTS, word_count], scratch[_ENDS, word_count] = word_hash, start, index
    return int(np.int64(word_count + is_in_word)), index


@compile_inline
def copy_bytes(output: Array, position: int, content: bytes | Array, start: int, end: int) -> int:
    for offset in range(end - start):
        output[uint64(position + offset)] = content[uint64(start + offset)]
    return position + end - start


@compile_inline
def _find_slot(slots: Array, word_hash: int) -> tuple[int, int]:
    """Return the word's slot, which is empty if the table lacks it, and its entry: 31 other bits of its hash."""
    bits, slot_mask = (word_hash ^ word_hash >> uint64(32)) * uint64(_HASH_FACTOR), uint64(len(slots) - 1)
    slot, entry = bits >> uint64(40) & slot_mask, np.uint32(bits >> uint64(8) | uint64(1))
    while (slots[slot] != entry) & (slots[slot] != 0):
        slot = (slot + uint64(1)) & slot_mask
    return slot, entry  # type: ignore[return-value]


@compile_inline
def _opens_sentence(content: bytes, word_start: int, text_start: int) -> bool:
    previous = word_start - 1
    previous -= previous >= text_start and content[previous] == _SPACE
    return previous < text_start or _IS_SENTENCE_END[content[previous]]


@define_kernel(bytes, (np.int64, 1), (np.uint8, 1), (np.uint32, 1), int, (np.uint64, 2), (np.uint32, 1), nogil=True)
def load_slot_kernel(
    content: bytes, sizes: Array, is_word_character: Array, slots: Array, is_inserting: int, scratch: Array,
    output: Array,
) -> int:  # fmt: skip
    """Write an entry for each word but the unknown numbers, and each text's count to `sizes`. Return the sum.

    An entry is twice the word's slot, which may be empty, plus 1 if the word opens a sentence.
    """
    index, count = 0, 0
    for row in range(len(sizes)):
        start, end, first_count = index, index + sizes[row], count
        while index < end:
            word_count, index = _split_words(content, index, end, is_word_character, scratch)
            for word in range(word_count):
                slot, entry = _find_slot(slots, scratch[_HASHES, word])
                if is_inserting:
                    slots[slot] = entry
                word_start = int(np.int64(scratch[_STARTS, word]))
                output[count] = 2 * np.int64(slot) + _opens_sentence(content, word_start, start)
                count += slots[slot] != 0 or not _ZERO <= content[word_start] <= _NINE
        sizes[row] = count - first_count
    return count


@define_kernel(
    *(bytes, (np.int64, 1), (np.uint8, 1), (np.uint32, 1), (np.bool_, 1), (np.uint64, 2), (np.uint8, 1), (np.int64, 2)),
    nogil=True,
)
def load_filter_kernel(
    content: bytes, sizes: Array, is_word_character: Array, slots: Array, is_removed: Array, scratch: Array,
    output: Array, notes: Array,
) -> int:  # fmt: skip
    """Write the filtered texts to `output` and their sizes to `sizes`, and return the total size."""
    index, position, known_count = 0, 0, 0
    for row in range(len(sizes)):
        text_start, end, pending, first_position, number_end = index, index + sizes[row], index, position, -2
        has_word, first_known_count, unknown_count, name_hash, name_bits = False, known_count, 0, 0, 0
        while index < end:
            word_count, index = _split_words(content, index, end, is_word_character, scratch)
            for word in range(word_count):
                slot, entry = _find_slot(slots, scratch[_HASHES, word])
                if slots[slot]:
                    known_count += 1
                    if known_count > len(is_removed) or not is_removed[known_count - 1]:
                        has_word = True
                        continue
                start = int(np.int64(scratch[_STARTS, word]))
                is_number = _ZERO <= content[start] <= _NINE
                if not (slots[slot] or is_number):
                    unknown_count += 1
                    if not (_CAPITAL_A <= content[start] <= _CAPITAL_Z and _opens_sentence(content, start, text_start)):
                        name_hash = max(name_hash, int(np.int64(entry)))
                        name_bits |= 1 << (int(np.int64(entry)) >> 1) % NAME_BIT_COUNT
                if is_number and start == number_end + 1 and content[number_end] in (_COMMA, _PERIOD):
                    position -= 1
                else:
                    position = copy_bytes(output, position, content, pending, start)
                pending = int(np.int64(scratch[_ENDS, word]))
                if is_number:
                    output[position] = _ZERO
                    position, number_end = position + 1, pending
                elif pending < end and content[pending] == _SPACE:
                    pending += position == first_position or output[position - 1] <= _SPACE
        position = copy_bytes(output, position, content, pending, end) if has_word else first_position
        sizes[row], notes[row, 0] = position - first_position, known_count - first_known_count - unknown_count
        notes[row, 1], notes[row, 2] = name_hash % MAX_NAME_HASH + 1 if name_hash else 0, name_bits
    return position
