"""Defines the words of a text, and removes those outside a hash table with a kernel.

A word is a run of characters that are no separators. The separators are fixed ranges, and not Unicode categories, so
that every Python version finds the same words. The definition is part of every filtered embedding space.
"""

import itertools
import re
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy import uint64

from fedrouter.embedders.word_hashes import (
    PADDING_SIZE,
    VECTOR_SIZE,
    copy_padded_text,
    copy_vectors,
    hash_short_word,
    hash_word,
    is_alphanumeric,
    is_ascii,
    list_word_starts,
)
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.byte_access import HIGH_BITS, read_integer
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.numerics.hashing import HASH_FACTOR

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
# The last entry stands for all code points above the Basic Multilingual Plane.
_IS_WORD_CHARACTER = np.ones(0x10001, np.uint8)
for _first, _last in _SEPARATOR_RANGES:
    _IS_WORD_CHARACTER[_first : _last + 1] = 0
_IS_SENTENCE_END = np.isin(np.arange(256), list(b".?!:\n"))
MAX_NAME_HASH, NAME_BIT_COUNT = 255, 60
# The columns of `FilteredTexts.notes` for capitalized words.
FIRST_FORM_COLUMN, FORM_COLUMN_COUNT, FORM_HASH_BIT_COUNT = 3, 8, 24
NOTE_COUNT = FIRST_FORM_COLUMN + FORM_COLUMN_COUNT
# A kernel accepts either for a parameter of the type `bytes`.
Content = bytes | memoryview


class Occurrences(NamedTuple):
    """The words of n texts. Those of a text begin at its entry of `starts`.

    `word_indices` is -1 outside the table. `offsets` has each word's first byte within its text. `notes` has the first
    three columns of that of FilteredTexts.
    """

    starts: Array
    word_indices: Array
    offsets: Array
    notes: Array


class FilteredTexts(NamedTuple):
    """The joined UTF-8 of n texts, and the size of each. `notes` [n, NOTE_COUNT] describes each text.

    The first value is the count of its words in the table, less that of its other words except numbers. The second is
    0, or a hash of its names up to MAX_NAME_HASH, which texts with mostly the same names often share. The third
    has one of NAME_BIT_COUNT bits set for each name. The others are `hash_form` of some distinct names that may be the
    capitalized form of a word in the table, such as "Target", and then zeros.
    """

    content: bytes
    sizes: Array
    notes: Array

    def decode(self) -> list[str]:
        offsets = [0, *self.sizes.cumsum().tolist()]
        return [self.content[start:end].decode() for start, end in itertools.pairwise(offsets)]


class WordTable:
    """The kernels' form of a set of words: a hash table with linear probing. Thread-safe."""

    def __init__(self, words: Sequence[str]) -> None:
        """Earlier `words` get their own slots, so the frequent ones should be first."""
        # An entry has a key above its word's index. The last slot stays empty.
        self._slots = np.zeros((1 << (2 * len(words) + 1).bit_length()) + 1, np.uint64)
        self.find_words(*join_texts([" ".join(words).encode()]), len(words), is_inserting=True)

    def filter_texts(self, content: Content, sizes: Array) -> FilteredTexts:
        """Remove the words outside the table."""
        output, sizes = np.empty(len(content) + PADDING_SIZE, np.uint8), sizes.copy()
        notes = np.zeros((len(sizes), NOTE_COUNT), np.int64)
        size = load_filter_kernel()(content, sizes, self._slots, *_allocate_scratch(sizes), output, notes)
        return FilteredTexts(output[:size].tobytes(), sizes, notes)

    def find_words(self, content: Content, sizes: Array, allowed_count: int, is_inserting: bool = False) -> Occurrences:
        """The `notes` are those of a table with only the first `allowed_count` words."""
        capacity = len(content) // 2 + len(sizes) + PADDING_SIZE
        starts, notes = np.zeros(len(sizes) + 1, np.int64), np.empty((len(sizes), 3), np.int64)
        indices, offsets = np.empty(capacity, np.uint32), np.empty(capacity, np.uint32)
        table = self._slots, allowed_count, is_inserting
        load_slot_kernel()(content, sizes, *table, *_allocate_scratch(sizes), starts, indices, offsets, notes)
        return Occurrences(starts, indices[: starts[-1]].view(np.int32), offsets[: starts[-1]], notes)


def _allocate_scratch(sizes: Array) -> tuple[Array, Array, Array]:
    """Return the kernels' `text_rows`, `word_rows` and `hashes`."""
    size = int(sizes[sizes.argmax()]) if len(sizes) else 0
    count = size // 2 + PADDING_SIZE
    return np.empty((2, size + PADDING_SIZE), np.uint8), np.empty((3, count), np.uint32), np.empty(count, np.uint64)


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
def read_code_point(content: bytes | Array, index: int, end: int) -> tuple[int, int]:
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
def _is_word_character(code_point: int) -> bool:
    return bool(_IS_WORD_CHARACTER[uint64(min(code_point, 0x10000))])


@compile_inline
def _split_words(content: bytes, start: int, end: int, masked: Array, is_start: Array, starts: Array) -> int:
    """Fill `masked` and `starts` for the text from `start` to `end`, and return its word count."""
    size = end - start
    copy_padded_text(masked, content, start, end)
    for offset in range(0, 0 if is_ascii(masked, size) else size, 8):
        for index in range(offset, offset + 8 if read_integer(masked, offset) & HIGH_BITS else 0):
            if masked[uint64(index)] >= 0xC0:
                code_point, after = read_code_point(content, start + index, end)
                while not _is_word_character(code_point) and after > start + index:
                    after -= 1
                    masked[uint64(after - start)] = 0
    for offset in range(0, size, VECTOR_SIZE):
        for index in range(VECTOR_SIZE):
            byte = masked[uint64(offset + index)]
            masked[uint64(offset + index)] = byte if is_alphanumeric(byte) | (byte >= 0x80) else np.uint8(0)
    is_start[0] = masked[0] != 0
    for offset in range(0, size, VECTOR_SIZE):
        for index in range(VECTOR_SIZE):
            following = uint64(offset + index + 1)
            is_start[following] = (masked[uint64(offset + index)] == 0) & (masked[following] != 0)
    return list_word_starts(size, is_start, starts)


@compile_inline
def copy_bytes(output: Array, position: int, content: bytes | Array, start: int, end: int) -> int:
    for offset in range(end - start):
        output[uint64(position + offset)] = content[uint64(start + offset)]
    return position + end - start


@compile_inline
def _split_hash(slots: Array, word_hash: Any) -> tuple[Any, Any]:
    """Return the word's first slot, and its key: 31 other bits of its hash, in the high half."""
    return word_hash >> uint64(40) & uint64(len(slots) - 2), (word_hash >> uint64(8) | uint64(1)) << uint64(32)


@compile_inline
def _find_slot(slots: Array, masked: Array, starts: Array, word: int) -> tuple[Any, Any]:
    """Return the word's slot, which is empty if the table lacks it, and its key."""
    slot, key = _split_hash(slots, hash_word(masked, starts[word], starts[word + 1]))
    while ((slots[slot] ^ key) >> uint64(32) != 0) & (slots[slot] != 0):
        slot = (slot + uint64(1)) & uint64(len(slots) - 2)
    return slot, key


@compile_inline
def _look_up_words(
    masked: Array, starts: Array, word_count: int, slots: Array, allowed_count: int, hashes: Array, indices: Array,
    candidates: Array,
) -> int:  # fmt: skip
    """Fill `indices` for the short allowed words that are in their first two slots. List and count the others."""
    for word in range(word_count):
        hashes[word] = hash_short_word(masked, starts[word], starts[uint64(word + 1)])
    candidate_count = uint64(0)
    for word in range(word_count):  # In this short loop without a branch, the cache misses overlap.
        slot, key = _split_hash(slots, hashes[word])
        index = min(slots[slot] ^ key, slots[slot + uint64(1)] ^ key)
        indices[word], candidates[candidate_count] = np.uint32(index), word
        candidate_count += uint64(index >= uint64(allowed_count))
    return int(np.int64(candidate_count))


@compile_inline
def _hash_name(content: bytes, index: int, end: int) -> int:
    """Return an odd value of 32 bits. Ledgers and feedback hold parts of it, so it must not change."""
    value = uint64(0)
    while index < end:
        code_point, index = read_code_point(content, index, end)
        value = (value + uint64(code_point)) * uint64(HASH_FACTOR)
    return int(np.int64((value ^ value >> uint64(32)) * uint64(HASH_FACTOR) >> uint64(8) & uint64(0xFFFFFFFF))) | 1


@compile_inline
def opens_sentence(content: bytes, word_start: int, text_start: int) -> bool:
    previous = word_start - 1 - (content[uint64(max(word_start - 1, text_start))] == _SPACE)
    return bool((previous < text_start) | _IS_SENTENCE_END[uint64(content[uint64(max(previous, text_start))])])


@compile_inline
def _note_unknown_word(content: bytes, start: int, end: int, text_start: int, notes: Array, row: int) -> None:
    notes[row, 0] -= 1
    if not (_CAPITAL_A <= content[start] <= _CAPITAL_Z and opens_sentence(content, start, text_start)):
        word_hash = _hash_name(content, start, end)
        notes[row, 1] = max(notes[row, 1], word_hash)
        notes[row, 2] |= 1 << (word_hash >> 1) % NAME_BIT_COUNT


@compile_inline
def hash_form(content: bytes, start: int, end: int) -> int:
    return max(_hash_name(content, start, end) >> 32 - FORM_HASH_BIT_COUNT, 1)


@compile_inline
def note_form(text_notes: Array, form_hash: int) -> None:
    """Once the columns are full, the text's names so far choose one, so that no name is dropped from every text."""
    for column in range(FIRST_FORM_COLUMN, NOTE_COUNT):
        if text_notes[column] == 0 or text_notes[column] == form_hash:
            text_notes[column] = form_hash
            return
    text_notes[FIRST_FORM_COLUMN + (form_hash + text_notes[2] % 251) % FORM_COLUMN_COUNT] = form_hash


@compile_inline
def _finish_notes(known_count: int, notes: Array, row: int) -> None:
    notes[row, 0] += known_count
    notes[row, 1] = notes[row, 1] % MAX_NAME_HASH + 1 if notes[row, 1] else 0


@compile_inline
def _find_word_end(content: bytes, index: int, end: int) -> int:
    while index < end:
        code_point, after = read_code_point(content, index, end)
        if not _is_word_character(code_point):
            break
        index = after
    return index


@compile_inline
def remove_words(
    content: bytes, text_start: int, end: int, offsets: Array, count: int, output: Array, position: int
) -> int:
    """Write the text at `position` without the words at its first `count` `offsets`, and return the position after it.

    `output` needs PADDING_SIZE further bytes.
    """
    pending, first_position, number_end = text_start, position, -2
    for word in range(count):
        start = text_start + int(offsets[word])
        is_number = _ZERO <= content[start] <= _NINE
        if is_number and start == number_end + 1 and content[number_end] in (_COMMA, _PERIOD):
            position -= 1
        else:
            position = copy_vectors(output, position, content, pending, start)
        pending = _find_word_end(content, start, end)
        if is_number:
            output[position] = _ZERO
            position, number_end = position + 1, pending
        elif pending < end and content[pending] == _SPACE:
            pending += position == first_position or output[position - 1] <= _SPACE
    return copy_vectors(output, position, content, pending, end)


_SCRATCH_TYPES = (np.uint8, 2), (np.uint32, 2), (np.uint64, 1)


@define_kernel(
    bytes, (np.int64, 1), (np.uint64, 1), int, int, *_SCRATCH_TYPES, (np.int64, 1), (np.uint32, 1), (np.uint32, 1),
    (np.int64, 2), nogil=True,
)  # fmt: skip
def load_slot_kernel(
    content: bytes, sizes: Array, slots: Array, allowed_count: int, is_inserting: int, text_rows: Array,
    word_rows: Array, hashes: Array, text_starts: Array, word_indices: Array, offsets: Array, notes: Array,
) -> None:  # fmt: skip
    """Fill the arrays of Occurrences."""
    masked, candidates, end = text_rows[0], word_rows[0], 0
    for row in range(len(sizes)):
        text_start, end = end, end + sizes[row]
        starts, indices = offsets[text_starts[row] :], word_indices[text_starts[row] :]
        notes[row, 0] = notes[row, 1] = notes[row, 2] = 0
        known_count = _split_words(content, text_start, end, masked, text_rows[1], starts)
        text_starts[row + 1] = text_starts[row] + known_count
        candidate_count = _look_up_words(masked, starts, known_count, slots, allowed_count, hashes, indices, candidates)
        for candidate in range(candidate_count):
            word = candidates[candidate]
            (slot, key), start = _find_slot(slots, masked, starts, word), text_start + int(starts[word])
            if is_inserting:
                slots[slot] = key | uint64(word)
            index = np.int64(slots[slot] ^ key) if slots[slot] else np.int64(-1)
            indices[word] = np.uint32(index)
            known_count -= not 0 <= index < allowed_count
            if index >= allowed_count or (index < 0 and not _ZERO <= content[start] <= _NINE):
                _note_unknown_word(content, start, _find_word_end(content, start, end), text_start, notes, row)
        _finish_notes(known_count, notes, row)


@define_kernel(bytes, (np.int64, 1), (np.uint64, 1), *_SCRATCH_TYPES, (np.uint8, 1), (np.int64, 2), nogil=True)
def load_filter_kernel(
    content: bytes, sizes: Array, slots: Array, text_rows: Array, word_rows: Array, hashes: Array, output: Array,
    notes: Array,
) -> int:  # fmt: skip
    """Write the filtered texts to `output` and their sizes to `sizes`, and return the total size."""
    masked, starts, candidates, removed_offsets = text_rows[0], word_rows[0], word_rows[1], word_rows[2]
    end = position = 0
    for row in range(len(sizes)):
        text_start, end, first_position, removed_count = end, end + sizes[row], position, 0
        word_count = _split_words(content, text_start, end, masked, text_rows[1], starts)
        candidate_count = _look_up_words(
            masked, starts, word_count, slots, len(slots), hashes, removed_offsets, candidates
        )
        for candidate in range(candidate_count):
            word = candidates[candidate]
            if slots[_find_slot(slots, masked, starts, word)[0]]:
                continue
            removed_offsets[removed_count], start = starts[word], text_start + int(starts[word])
            removed_count += 1
            if _ZERO <= content[start] <= _NINE:
                continue
            word_end = _find_word_end(content, start, end)
            _note_unknown_word(content, start, word_end, text_start, notes, row)
            is_form = content[start] >= 0x80  # Only an ASCII letter is lowered here.
            if _CAPITAL_A <= content[start] <= _CAPITAL_Z:
                masked[starts[word]] |= 0x20
                is_form = slots[_find_slot(slots, masked, starts, word)[0]] != 0
            if is_form and not opens_sentence(content, start, text_start):
                note_form(notes[row], hash_form(content, start, word_end))
        if removed_count < word_count:
            position = remove_words(content, text_start, end, removed_offsets, removed_count, output, position)
        sizes[row] = position - first_position
        _finish_notes(word_count - removed_count, notes, row)
    return position
