"""A query's *excerpt*: a short text without names that stands for the query in a node's feedback.

The client counts its words, and embeds it again under the firm's word list. See journal/feedback-excerpts.md.
"""

import itertools
import re
from collections.abc import Sequence

import numpy as np

from fedrouter.embedders.question import filter_samples, find_questions
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.embedders.words import FilteredTexts
from fedrouter.numerics.arrays import Array

MAX_EXCERPT_SIZE = 1024
# For a text of which the allowlist keeps too little. It has no word, so it is embedded as an empty text.
_EMPTY_EXCERPT = b"?"
# A last word, which no allowlist has, holds the short hashes of a text's names. They link a matter's unlabeled queries.
_NAMES_FORMAT, _NAMES_PATTERN = b" names%02x%015x", re.compile(r" names([0-9a-f]{2})([0-9a-f]{15})")
_NAMES_SIZE = len(_NAMES_FORMAT % (0, 0))
# Mathematical operators pass the filter. One stands for the fingerprint of the text around a question.
_REMAINDER_SYMBOLS = [f" {chr(0x2200 + index)}".encode() for index in range(256)]
_WORD_BYTES = frozenset(byte for byte in range(256) if byte > 127 or chr(byte).isalnum())
_MAX_QUESTION_SIZE = MAX_EXCERPT_SIZE - _NAMES_SIZE - len(_REMAINDER_SYMBOLS[0])


def create_excerpts(
    texts: Sequence[str], word_filter: WordFilter, filtered: FilteredTexts | None = None
) -> list[bytes]:
    """Return the UTF-8 of each text's allowed words, or of its question's if the text is long."""
    content, sizes, notes = filtered or filter_samples(texts, word_filter)
    ends = [*itertools.accumulate(sizes.tolist())]
    parts = [content[start:end] for start, end in zip([0, *ends], ends, strict=False)]
    return [
        (_select_question(words) if len(words) > _MAX_QUESTION_SIZE else words)
        + (_NAMES_FORMAT % (name_hash, name_bits) if name_hash else b"")
        if words and word_surplus >= 0
        else _EMPTY_EXCERPT
        for words, (word_surplus, name_hash, name_bits) in zip(parts, notes.tolist(), strict=True)
    ]


def restore_name_hashes(texts: Sequence[str], notes: Array) -> None:
    """Give each excerpt among `texts` the name hashes of its original, in `notes` of their FilteredTexts."""
    for row, text in enumerate(texts):
        if match := _NAMES_PATTERN.fullmatch(text[-_NAMES_SIZE:]):
            notes[row, 1:] = int(match[1], 16), int(match[2], 16)


def _select_question(words: bytes) -> bytes:
    content, ranges, (fingerprint,) = find_questions([words.decode()], len(_REMAINDER_SYMBOLS))
    start, end = ranges[0].tolist()
    end = min(end, start + _MAX_QUESTION_SIZE)
    # A range can end inside a word, and a part of a word can be another word.
    parts = content[start:end].split(b" ")
    is_first_cut, is_last_cut = (not _is_boundary(content, offset) for offset in (start, end))
    question = b" ".join(parts[is_first_cut : len(parts) - is_last_cut]) or _EMPTY_EXCERPT
    # Near copies of a document mostly agree in their greatest count, so they remain near copies.
    return question + (_REMAINDER_SYMBOLS[np.abs(fingerprint).argmax()] if fingerprint.any() else b"")


def _is_boundary(content: bytes, offset: int) -> bool:
    return offset in (0, len(content)) or not all(map(_WORD_BYTES.__contains__, content[offset - 1 : offset + 1]))
