"""A query's *excerpt*: a short text without names that stands for the query in a node's feedback.

The client counts its words, and embeds it again under the firm's word list. See journal/feedback-excerpts.md.
"""

import re
from collections.abc import Sequence

import numpy as np

from fedrouter.embedders.question import MAX_UNSAMPLED_LENGTH, join_samples, sample_texts, search_samples
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.embedders.words import (
    FIRST_FORM_COLUMN,
    FORM_COLUMN_COUNT,
    FORM_HASH_BIT_COUNT,
    NOTE_COUNT,
    Content,
    FilteredTexts,
    copy_bytes,
    split_texts,
)
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel

# The excerpt of a text of which the allowlist keeps too little. It has no word, so it is embedded as an empty text.
_EMPTY_EXCERPT = ord("?")
# A last word, which no allowlist has, holds the short hashes of a text's names. They link a matter's unlabeled queries.
# If the text capitalizes allowed words, that word starts with "x" and their hashes.
_NAMES_PREFIX, _HASH_DIGIT_COUNT, _BITS_DIGIT_COUNT = np.frombuffer(b"names", np.uint8), 2, 15
_FORMS_PREFIX, _FORM_DIGIT_COUNT = ord("x"), FORM_HASH_BIT_COUNT // 4
_NAMES_PATTERN = re.compile(
    f" (?:x((?:[0-9a-f]{{{_FORM_DIGIT_COUNT}}})+))?"
    rf"names([0-9a-f]{{{_HASH_DIGIT_COUNT}}})([0-9a-f]{{{_BITS_DIGIT_COUNT}}})\Z"
)
_TAIL_SIZE = len(_NAMES_PREFIX) + _HASH_DIGIT_COUNT + _BITS_DIGIT_COUNT
NAMES_SIZE = 2 + FORM_COLUMN_COUNT * _FORM_DIGIT_COUNT + _TAIL_SIZE
# Mathematical operators pass the filter. One stands for the fingerprint of the text around a question.
_SYMBOL_COUNT = 256
_SYMBOLS = np.frombuffer("".join(f" {chr(0x2200 + index)}" for index in range(_SYMBOL_COUNT)).encode(), np.uint8)
_SYMBOL_SIZE = len(_SYMBOLS) // _SYMBOL_COUNT
_MAX_QUESTION_SIZE = 997
MAX_EXCERPT_SIZE = _MAX_QUESTION_SIZE + _SYMBOL_SIZE + NAMES_SIZE
_IS_WORD_BYTE = np.array([byte > 127 or chr(byte).isalnum() for byte in range(256)])
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
_SPACE = ord(" ")


def create_excerpts(texts: Sequence[str], word_filter: WordFilter) -> list[bytes]:
    """Return the UTF-8 of each text's allowed words, or of its question's if the text is long."""
    return find_questions_and_excerpts(texts, 0, word_filter)[1]


def find_questions_and_excerpts(
    texts: Sequence[str], dimension: int, word_filter: WordFilter
) -> tuple[tuple[bytes, Array, Array], list[bytes]]:
    """Return the results of `find_questions` and `create_excerpts`, from one pass of the filter and one search."""
    filtered = word_filter.filter_into_bytes(sample_texts(texts))
    questions, excerpts = _search_and_format(filtered, dimension, is_resampled=False)
    if not all(excerpts):
        rows, ends = [row for row, excerpt in enumerate(excerpts) if not excerpt], filtered.sizes.cumsum()
        samples = join_samples([filtered.content[ends[row] - filtered.sizes[row] : ends[row]].decode() for row in rows])
        _, replacements = _search_and_format(FilteredTexts(*samples, filtered.notes[rows]), 0, is_resampled=True)
        for row, excerpt in zip(rows, replacements, strict=True):
            excerpts[row] = excerpt
    return questions, excerpts


def split_name_hashes(excerpt: str) -> tuple[str, str]:
    """Return the words of `excerpt`, and the rest, which is empty for a text without names."""
    match = _NAMES_PATTERN.search(excerpt, max(len(excerpt) - NAMES_SIZE, 0))
    end = match.start() if match else len(excerpt)
    return excerpt[:end], excerpt[end:]


def restore_name_hashes(content: Content, sizes: Array, notes: Array) -> tuple[list[int], list[int]]:
    """Give each excerpt among the joined texts the name hashes of its original, in `notes` of their Occurrences.

    Return the row and the `hash_form` of each capitalized word that they record.
    """
    rows, form_rows, form_hashes = np.flatnonzero(sizes > _TAIL_SIZE), list[int](), list[int]()
    starts = sizes.cumsum()[rows] - _TAIL_SIZE
    for offset, byte in enumerate(_NAMES_PREFIX):
        indices = np.flatnonzero(np.frombuffer(content, np.uint8).take(starts + offset) == byte)
        rows, starts = rows[indices], starts[indices]
    for row, start in zip(rows.tolist(), starts.tolist(), strict=True):
        end = start + _TAIL_SIZE
        if match := _NAMES_PATTERN.search(str(content[end - min(NAMES_SIZE, sizes[row]) : end], "utf-8", "replace")):
            notes[row, 1:], digits = (int(match[2], 16), int(match[3], 16)), match[1] or ""
            for offset in range(0, len(digits), _FORM_DIGIT_COUNT):
                form_rows.append(row)
                form_hashes.append(int(digits[offset : offset + _FORM_DIGIT_COUNT], 16))
    return form_rows, form_hashes


def _search_and_format(
    filtered: FilteredTexts, dimension: int, is_resampled: bool
) -> tuple[tuple[bytes, Array, Array], list[bytes]]:
    content, sizes, notes = filtered
    ranges, remainders, fingerprints = search_samples(content, sizes, _SYMBOL_COUNT, dimension)
    output, ends = np.empty(len(sizes) * MAX_EXCERPT_SIZE, np.uint8), np.empty(len(sizes), np.int64)
    load_excerpt_kernel()(content, sizes, notes, ranges, remainders, is_resampled, output, ends)
    return (content, ranges, fingerprints), split_texts(output, ends)


@compile_inline
def write_hex_digits(output: Array, position: int, value: int, digit_count: int) -> int:
    for index in range(digit_count):
        output[np.uint64(position + index)] = _HEX_DIGITS[value >> 4 * (digit_count - 1 - index) & 15]
    return position + digit_count


@compile_inline
def _is_inside_word(content: bytes, offset: int, text_start: int, text_end: int) -> bool:
    return text_start < offset < text_end and _IS_WORD_BYTE[content[offset - 1]] and _IS_WORD_BYTE[content[offset]]


@compile_inline
def _trim_question(content: bytes, start: int, end: int, text_start: int, text_end: int) -> tuple[int, int]:
    """A range can end inside a word, and a part of a word can be another word. The result may have start > end."""
    end = min(end, start + _MAX_QUESTION_SIZE)
    if _is_inside_word(content, start, text_start, text_end):
        start += 1
        while start <= end and content[start - 1] != _SPACE:
            start += 1
    if _is_inside_word(content, end, text_start, text_end):
        end -= 1
        while end > start and content[end] != _SPACE:
            end -= 1
    return start, end


@compile_inline
def _write_symbol(output: Array, position: int, remainders: Array, row: int) -> int:
    """Near copies of a document mostly agree in their greatest count, so they remain near copies."""
    max_count = start = 0
    for column in range(_SYMBOL_COUNT):
        if abs(remainders[row, column]) > max_count:
            max_count, start = abs(remainders[row, column]), column * _SYMBOL_SIZE
    return copy_bytes(output, position, _SYMBOLS, start, start + _SYMBOL_SIZE) if max_count else position


@define_kernel(bytes, (np.int64, 1), *[(np.int64, 2)] * 2, (np.int16, 2), int, (np.uint8, 1), (np.int64, 1), nogil=True)
def load_excerpt_kernel(
    content: bytes, sizes: Array, notes: Array, ranges: Array, remainders: Array, is_resampled: int, output: Array,
    ends: Array,
) -> None:  # fmt: skip
    """Write each filtered text's excerpt to `output`, and its end there to `ends`.

    A long text's question is that of its `sample_texts`. If sampling could change the text, as when the filter has left
    white space at an end, nothing is written. The caller then passes the sample, with `is_resampled`.
    """
    text_end = position = 0
    for row in range(len(sizes)):
        start, end = text_start, text_end = text_end, text_end + sizes[row]
        has_words = sizes[row] > 0 and notes[row, 0] >= 0
        is_long = has_words and (is_resampled != 0 or sizes[row] > _MAX_QUESTION_SIZE)
        if is_long:
            has_ascii_ends = _SPACE < content[start] < 0x80 and _SPACE < content[end - 1] < 0x80
            if not (is_resampled or (has_ascii_ends and sizes[row] <= MAX_UNSAMPLED_LENGTH)):
                ends[row] = position
                continue
            start, end = _trim_question(content, ranges[2 * row, 0], ranges[2 * row, 1], text_start, text_end)
        if has_words and start < end:
            position = copy_bytes(output, position, content, start, end)
        else:
            output[position] = _EMPTY_EXCERPT
            position += 1
        if is_long:
            position = _write_symbol(output, position, remainders, row)
        if has_words and notes[row, 1]:
            output[position], output[position + 1] = _SPACE, _FORMS_PREFIX
            position += 2 if notes[row, FIRST_FORM_COLUMN] else 1
            for column in range(FIRST_FORM_COLUMN, NOTE_COUNT):
                if notes[row, column]:
                    position = write_hex_digits(output, position, notes[row, column], _FORM_DIGIT_COUNT)
            position = copy_bytes(output, position, _NAMES_PREFIX, 0, len(_NAMES_PREFIX))
            position = write_hex_digits(output, position, notes[row, 1], _HASH_DIGIT_COUNT)
            position = write_hex_digits(output, position, notes[row, 2], _BITS_DIGIT_COUNT)
        ends[row] = position
