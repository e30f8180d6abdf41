"""Removes what the filter leaves of names and case numbers, such as the hyphen of "Smith-Jones".

An embedder gives each such remainder its own vector, so one question about many parties would fill a floor.
"""

import numpy as np
from numpy import uint64

from fedrouter.embedders.words import IS_WORD_CHARACTER, read_code_point
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel

_WORD, _MARK, _SPACE, _WHITESPACE, _ENDS_INITIAL, _OPENS_NUMBER, _CLOSES_NUMBER, _ENDS_SENTENCE, _CAPITAL = (
    1 << bit for bit in range(9)
)
# By code point. The last entry stands for all above the Basic Multilingual Plane.
_FLAGS = IS_WORD_CHARACTER.astype(np.uint16)
for _flag, _characters in (
    (_MARK, "-.,:'\"&/@()[]" + "".join(map(chr, (*range(0x2010, 0x2016), *range(0x2018, 0x201F))))),
    (_SPACE, " "),
    (_WHITESPACE, " \t\n\r"),
    (_ENDS_INITIAL, ".'\u2019"),
    (_OPENS_NUMBER, "[("),
    (_CLOSES_NUMBER, "-/)]"),
    (_ENDS_SENTENCE, ".?!"),
    (_CAPITAL, "ABCDEFGHIJKLMNOPQRSTUVWXYZ"),
):
    _FLAGS[list(map(ord, _characters))] |= _flag
_ZERO, _PERIOD, _NEWLINE, _SPACE_BYTE, _LOWER_A, _LOWER_Z = b"0.\n az"


def remove_name_punctuation(content: Array, sizes: Array) -> int:
    """Change the joined UTF-8 of filtered texts and their `sizes` in place, and return the total size."""
    return int(_load_punctuation_kernel()(content, sizes))


@compile_inline
def _read_flags(content: Array, index: int, end: int) -> tuple[int, int]:
    """Return the flags of the character at `index`, or 0 at the `end`, and the index after it."""
    if index >= end:
        return 0, index
    code_point, after = read_code_point(content, index, end)
    return int(_FLAGS[uint64(min(code_point, 0x10000))]), after


@compile_inline
def _skip_characters(content: Array, index: int, end: int, mask: int) -> int:
    flags, after = _read_flags(content, index, end)
    while flags & mask:
        index = after
        flags, after = _read_flags(content, index, end)
    return index


@compile_inline
def _is_word_at(content: Array, index: int, end: int) -> bool:
    return _read_flags(content, index, end)[0] & _WORD != 0


@compile_inline
def _move_bytes(content: Array, position: int, start: int, end: int) -> int:
    for offset in range(end - start):
        content[uint64(position + offset)] = content[uint64(start + offset)]
    return position + end - start


@compile_inline
def _move_plain_words(content: Array, position: int, start: int, end: int) -> int:
    """Move lowercase words and the single spaces between them, which no rule changes. Return their size."""
    size, was_letter = 0, False
    while start + size < end:
        byte = content[uint64(start + size)]
        is_letter = (byte >= _LOWER_A) & (byte <= _LOWER_Z)
        if not (is_letter | (was_letter & (byte == _SPACE_BYTE))):
            break
        content[uint64(position + size)] = byte
        size, was_letter = size + 1, is_letter
    return size if was_letter else max(size - 1, 0)


@compile_inline
def _skip_number_parts(content: Array, index: int, end: int) -> int:
    """Return the index after the further parts of the number before `index`, and after its dashes or brackets."""
    part = _skip_characters(content, index, end, _MARK | _SPACE)
    while part < end and content[uint64(part)] == _ZERO and not _is_word_at(content, part + 1, end):
        index = part + 1
        part = _skip_characters(content, index, end, _MARK | _SPACE)
    after = _skip_characters(content, index, end, _CLOSES_NUMBER)
    return max(index, after - _is_word_at(content, after, end))


@compile_inline
def _remove_initials_and_number_parts(content: Array, index: int, end: int, position: int) -> int:
    previous_flags = 0
    while index < end:
        size = _move_plain_words(content, position, index, end)
        if size > 0:
            index, position, previous_flags = index + size, position + size, _WORD
            continue
        flags, after = _read_flags(content, index, end)
        next_index = after
        if flags & ~previous_flags & _WORD and not _is_word_at(content, after, end):
            next_flags, after_next = _read_flags(content, after, end)
            if flags & _CAPITAL and next_flags & _ENDS_INITIAL and not _is_word_at(content, after_next, end):
                index = after_next
                continue
            if content[uint64(index)] == _ZERO:
                position -= previous_flags & _OPENS_NUMBER != 0
                next_index = _skip_number_parts(content, after, end)
        position = _move_bytes(content, position, index, after)
        index, previous_flags = next_index, flags
    return position


@compile_inline
def _ends_sentence(content: Array, index: int, end: int) -> bool:
    """Return whether the marks before `index` end with a period, before a new line, a capital or the end."""
    after = _skip_characters(content, index, end, _WHITESPACE)
    is_end = after == end or (after > index and _read_flags(content, after, end)[0] & _CAPITAL != 0)
    for space in range(index, after):
        is_end |= content[uint64(space)] == _NEWLINE
    return bool(is_end and content[uint64(index - 1)] == _PERIOD)


@compile_inline
def _remove_isolated_marks(content: Array, start: int, end: int) -> int:
    """Remove the marks that touch no word, except a sentence's period, and the spaces that they leave."""
    index, position, previous_flags = start, start, _SPACE
    while index < end:
        size = _move_plain_words(content, position, index, end)
        if size > 0:
            index, position, previous_flags = index + size, position + size, _WORD
            continue
        flags, after = _read_flags(content, index, end)
        if flags & _MARK:
            after = _skip_characters(content, after, end, _MARK)
            if not (previous_flags & _WORD or _is_word_at(content, after, end)):
                index = after - _ends_sentence(content, after, end)
                flags = _MARK | _ENDS_SENTENCE
        if index < after and not flags & previous_flags & _SPACE:
            position -= flags & _ENDS_SENTENCE != 0 and previous_flags & _SPACE != 0 and position > start
            position, previous_flags = _move_bytes(content, position, index, after), flags
        index = after
    return position - (previous_flags & _SPACE != 0 and position > start)


@define_kernel((np.uint8, 1), (np.int64, 1), nogil=True)
def _load_punctuation_kernel(content: Array, sizes: Array) -> int:
    end = position = 0
    for text in range(len(sizes)):
        start, end, first_position = end, end + sizes[text], position
        position = _remove_initials_and_number_parts(content, start, end, position)
        position = _remove_isolated_marks(content, first_position, position)
        sizes[text] = position - first_position
    return position
