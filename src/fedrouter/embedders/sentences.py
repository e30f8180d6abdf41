"""Splits UTF-8 text into sentences, and records the signs that each one asks something or is boilerplate."""

import functools

import numpy as np

from fedrouter.embedders.lexicon import BOILERPLATE_WORDS, OPENING_WORDS
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline

# The kinds of boundary before a sentence. An open line ends without punctuation, as in code or wrapped prose.
_SENTENCE, _OPEN_LINE, LINE, _PARAGRAPH, _EDGE = range(5)
QUESTION_MARK_SCORE, _REQUEST_SCORE, OPTION_SCORE, _BOILERPLATE_COST = 350, 300, 250, 40
_MIN_SENTENCE_SIZE, _MAX_SENTENCE_SIZE = 32, 500
# With this factor, each word of the lexicon has its own slot.
_HASH_MASK, _HASH_FACTOR = 2**32 - 1, 1_540_483_561
_CLASS_SLOT_COUNT, OFFSET_SLOT_COUNT = 2**14, 2**13
_REQUEST, _BOILERPLATE = 1, 2
# The columns of a sentence's record. A cue is the score of a question mark, an opening word or an option's letter.
START, FIRST_WORD, BOUNDARY, CUE, SCORE, COST, LINE_COST, NOVEL_COUNT, MAX_GAIN, COLUMN_COUNT = range(10)
NEWLINE, RETURN, _SPACE, _QUESTION_MARK, _PERIOD, _OPENING_PARENTHESIS, _CLOSING_PARENTHESIS = b"\n\r ?.()"
# A byte's class is _SEPARATOR, _STOP if it may end a sentence, or its lower case if it is part of a word. 0xE2 starts
# typographic punctuation, 0xE3 and 0xEF that of East Asian scripts, and those between them an ideograph.
_SEPARATOR, _STOP = 0, 1
BYTE_CLASSES = bytes(
    _STOP if byte in b"\n?.!\xe3\xef" else lower if bytes([byte]).isalnum() or 0x80 <= byte < 0xE2 else _SEPARATOR
    for byte, lower in enumerate(bytes(range(256)).lower())
)


@functools.cache
def create_word_classes() -> Array:
    """Return a direct-mapped hash table, whose entries are the low 14 bits of a word's hash and its class."""
    classes = {word + suffix: _BOILERPLATE for suffix in ("s", "") for word in sorted(BOILERPLATE_WORDS)}
    table = np.zeros(_CLASS_SLOT_COUNT, np.uint16)
    for word, word_class in (classes | dict.fromkeys(sorted(OPENING_WORDS), _REQUEST)).items():
        word_hash = functools.reduce(extend_hash, word.encode(), 0)
        table[get_slot(word_hash, _CLASS_SLOT_COUNT)] = (word_hash << 2 | word_class) & 0xFFFF
    return table


@compile_inline
def extend_hash(previous_hash: int, value: int) -> int:
    return ((previous_hash ^ value) * _HASH_FACTOR) & _HASH_MASK


@compile_inline
def get_slot(value_hash: int, slot_count: int) -> int:
    return (value_hash * slot_count) >> 32


@compile_inline
def _get_word_class(word_classes: Array, word_hash: int) -> int:
    difference = np.int64(word_classes[np.uint64(get_slot(word_hash, _CLASS_SLOT_COUNT))]) ^ (word_hash << 2 & 0xFFFF)
    return int(difference * (difference < 4))


@compile_inline
def is_question_cue(cue: int) -> bool:
    return cue > 0 and cue != _REQUEST_SCORE


@compile_inline
def _starts_option(content: bytes, index: int, end: int) -> bool:
    """Return whether "B)", "B." or "(B)" with a letter from A to J stands at `index`."""
    index += content[index] == _OPENING_PARENTHESIS
    if index + 2 >= end or not 65 <= content[index] <= 74:
        return False
    return content[index + 1] == _CLOSING_PARENTHESIS or content[index + 1] == _PERIOD


@compile_inline
def split_sentences(
    content: bytes, start: int, end: int, byte_classes: bytes, word_classes: Array, words: Array, sentences: Array
) -> int:
    """Fill `words` with hashes and `sentences` with records, and return the index of a last one for the end."""
    index, word_count, record, boundary, is_option_line = start, 0, 0, _EDGE, False
    while True:
        sentences[record + START], sentences[record + FIRST_WORD] = index, word_count
        if index >= end:
            sentences[record + BOUNDARY] = _EDGE
            return record
        first_word, limit, cue = word_count, index + _MAX_SENTENCE_SIZE, 0
        while limit < end and content[limit] & 0xC0 == 0x80:
            limit += 1
        limit = min(limit, end)
        is_wrapped = boundary == _OPEN_LINE and content[index] >= 97
        if boundary != _SENTENCE:
            # Options belong to the lines around them, as does a heading such as "Choices:".
            boundary = _OPEN_LINE if is_option_line and boundary == LINE else boundary
            is_option_line = _starts_option(content, index, end)
            if is_option_line:
                cue, boundary, previous = OPTION_SCORE, _SENTENCE, record - COLUMN_COUNT
                if record and not sentences[previous + CUE] and word_count - sentences[previous + FIRST_WORD] <= 2:
                    sentences[previous + BOUNDARY] = _SENTENCE
        sentences[record + BOUNDARY], line_boundary, word_hash = boundary, _OPEN_LINE, 0
        while index < limit:
            # The ends of words are unpredictable, so only those of sentences cause a branch.
            byte = content[np.uint64(index)]
            byte_class = byte_classes[byte]
            words[np.uint64(word_count)] = word_hash
            word_count += (word_hash != 0) & (byte_class <= _STOP)
            word_hash = extend_hash(word_hash, byte_class) & ((_STOP - byte_class) >> 63)
            index += 1
            if byte_class != _STOP:
                continue
            if byte == NEWLINE:
                index -= 1
                break
            if byte > 0x7F:
                character = byte << 16 | content[index] << 8 | content[index + 1]
                is_question = character == 0xEFBC9F  # The full-width question mark and period.
                is_end = is_question or character == 0xE38082
                index += 2 * is_end
            else:
                is_question = byte == _QUESTION_MARK
                is_end = index == end or content[index] <= _SPACE
            if is_end:
                cue, line_boundary = QUESTION_MARK_SCORE if is_question else cue, LINE
                # A shorter one, such as a list's number, is part of the next sentence.
                if index - sentences[record + START] >= _MIN_SENTENCE_SIZE:
                    break
        words[word_count] = word_hash
        word_count += word_hash != 0
        if not cue and not is_wrapped and _get_word_class(word_classes, words[first_word]) == _REQUEST:
            cue = _REQUEST_SCORE
        boilerplate_count = 0
        for word in range(first_word, word_count):
            boilerplate_count += _get_word_class(word_classes, words[np.uint64(word)]) == _BOILERPLATE
        boundary = _SENTENCE
        while index < end and content[index] <= _SPACE:
            if content[index] == NEWLINE:
                boundary = line_boundary if boundary == _SENTENCE else _PARAGRAPH
            index += 1
        # Any sentence may hold a few boilerplate words, and a question any number.
        cost = _BOILERPLATE_COST * (20 * boilerplate_count - (word_count - first_word) - 5) // 20
        sentences[record + COST] = 0 if is_question_cue(cue) else max(cost, 0)
        sentences[record + CUE] = sentences[record + SCORE] = cue
        sentences[record + LINE_COST] = 0
        record += COLUMN_COUNT
