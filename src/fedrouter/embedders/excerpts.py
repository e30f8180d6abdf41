"""A query's *excerpt*: a short text without names that stands for the query in a node's feedback.

The client counts its words, and embeds it again under the firm's word list. See journal/feedback-excerpts.md.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from fedrouter.embedders.question import filter_samples, find_questions
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.embedders.words import MAX_NAME_HASH, FilteredTexts

MAX_EXCERPT_SIZE = 1024
# For a text of which the allowlist keeps too little. It has no word, so it is embedded as an empty text.
_EMPTY_EXCERPT = b"?"
# No allowlist has these words. Texts with the same names get the same one, which links a matter's unlabeled queries.
_PSEUDONYMS = [b"", *(b" party%02x" % value for value in range(1, MAX_NAME_HASH + 1))]
# Arrows and mathematical operators pass the filter. One stands for the fingerprint of the text around a question.
_REMAINDER_SYMBOLS = [f" {chr(0x2200 + index)}".encode() for index in range(256)]
_WORD_BYTES = frozenset(byte for byte in range(256) if byte > 127 or chr(byte).isalnum())
_MAX_QUESTION_SIZE = MAX_EXCERPT_SIZE - len(_PSEUDONYMS[1] + _REMAINDER_SYMBOLS[0])


def create_excerpts(
    texts: Sequence[str], word_filter: WordFilter, filtered: FilteredTexts | None = None
) -> list[bytes]:
    """Return the UTF-8 of each text's allowed words, or of its question's if the text is long."""
    content, sizes, notes = filtered or filter_samples(texts, word_filter)
    ends = [*itertools.accumulate(sizes.tolist())]
    parts = [content[start:end] for start, end in zip([0, *ends], ends, strict=False)]
    return [
        (_select_question(words) if len(words) > _MAX_QUESTION_SIZE else words) + _PSEUDONYMS[name_hash]
        if words and word_surplus >= 0
        else _EMPTY_EXCERPT
        for words, (word_surplus, name_hash) in zip(parts, notes.tolist(), strict=True)
    ]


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
