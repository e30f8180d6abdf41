"""Finds the question in a text that also holds standing instructions or a pasted document.

The text is split into sentences, and the question is the run of sentences with the highest score. The remainder
leaves a fingerprint, so that one request about two documents is two queries. journal/question-rule.md has the
measurements. The constants are part of QUESTION_RULE.

The kernel overflows no integer, so it gives the same result when it is interpreted.
"""

import functools
from collections.abc import Sequence

import numpy as np

from fedrouter.embedders.lexicon import BOILERPLATE_WORDS, OPENING_WORDS
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel

# Characters that are read at each end of a long text, and before the last question mark between the ends.
_END_LENGTH, _MIDDLE_LENGTH = 4000, 1200
_MAX_UNSAMPLED_LENGTH = 2 * (_END_LENGTH + _MIDDLE_LENGTH)
# Sizes in bytes. A text is whole below the first size, and below the second it loses only boilerplate.
_MIN_SEARCHED_SIZE, _MIN_LONG_SIZE = 400, 1200
_MAX_SENTENCE_SIZE, MAX_QUESTION_SIZE, _MAX_CONTEXT_SIZE = 500, 3000, 500
_MIN_SENTENCE_SIZE, _MAX_RUN_LENGTH = 32, 48

# The kinds of boundary before a sentence, with the costs of ending a question there and of continuing across it.
# An open line ends without punctuation, as in code or wrapped prose.
_SENTENCE, _OPEN_LINE, _LINE, _PARAGRAPH, _EDGE = range(5)
_CUT_COSTS, _JOIN_COSTS = (150, 130, 95, 100, 0), (0, 12, 25, 70, 0)
_QUESTION_MARK_SCORE, _REQUEST_SCORE, _OPTION_SCORE, _BOILERPLATE_COST = 350, 300, 250, 40
_NOVELTY_SCORE, _END_SCORE = 200, 40
# A preamble precedes its question, whereas a document, which is longer, can stand on either side.
_MAX_PREAMBLE_SIZE, _AFTER_PREAMBLE_SCORE = 6000, 80
# In a text with more questions and requests, such as a transcript or a manual, each further one adds less to a run.
_MAX_CUE_COUNT = 12
# A run gains up to the first size in bytes, and loses beyond the second.
_TYPICAL_SIZE, _LARGE_SIZE = 300, 1200
# A question seldom stands inside a long line, so a run loses a point for every 10 bytes of each line that it touches.
_MAX_LINE_COST = 150
# A word that recurs at this distance belongs to the surrounding document.
_MIN_RECURRENCE_DISTANCE = 1000

# The fingerprint's norm, relative to the question's. Unrelated remainders then give cosine 0.96, and the ledger's
# limit for near copies is 0.985. A remainder with fewer words, such as a ticket number, weighs less.
FINGERPRINT_WEIGHT, FULL_FINGERPRINT_WORD_COUNT = 0.2, 200

# With this factor, each word of the lexicon has its own slot.
_HASH_MASK, _HASH_FACTOR = 2**32 - 1, 1_540_483_561
_CLASS_SLOT_COUNT, _OFFSET_SLOT_COUNT = 2**14, 2**13
_REQUEST, _BOILERPLATE = 1, 2
# The columns of a sentence's record. A cue is the score of a question mark, an opening word or an option's letter.
_START, _FIRST_WORD, _BOUNDARY, _CUE, _SCORE, _COST, _LINE_COST, _NOVEL_COUNT, _COLUMN_COUNT = range(9)
_NEWLINE, _SPACE, _QUESTION_MARK, _PERIOD, _OPENING_PARENTHESIS, _CLOSING_PARENTHESIS = b"\n ?.()"
# A byte's class is _SEPARATOR, _STOP if it may end a sentence, or its lower case if it is part of a word. 0xE2 starts
# typographic punctuation, 0xE3 and 0xEF that of East Asian scripts, and those between them an ideograph.
_SEPARATOR, _STOP = 0, 1
_BYTE_CLASSES = bytes(
    _STOP if byte in b"\n?.!\xe3\xef" else lower if bytes([byte]).isalnum() or 0x80 <= byte < 0xE2 else _SEPARATOR
    for byte, lower in enumerate(bytes(range(256)).lower())
)


def find_questions(texts: Sequence[str], dimension: int, is_compiled: bool = True) -> tuple[bytes, Array, Array]:
    """Return `content`, `ranges` and `fingerprints` for n texts.

    `ranges` [2 * n, 2] holds the offsets in the UTF-8 `content` of each text's question, and then of the context next
    to it. `fingerprints` [n, dimension] holds signed counts of the remainder's word triples.
    """
    samples = [
        (text if len(text) <= _MAX_UNSAMPLED_LENGTH else _sample_text(text)).strip().encode("utf-8", "replace")
        for text in texts
    ]
    content, sizes = b"".join(samples), list(map(len, samples))
    ranges, fingerprints = np.empty((2 * len(sizes), 2), np.int64), np.zeros((len(sizes), dimension), np.int16)
    capacity = max(sizes, default=0) + 2
    # A sentence before the last takes at least two bytes.
    words, sentences = np.empty(capacity, np.int64), np.empty((capacity // 2 + 1) * _COLUMN_COUNT, np.int64)
    offsets = np.empty(2 * _OFFSET_SLOT_COUNT, np.int64)
    kernel = load_question_kernel() if is_compiled else load_question_kernel.interpret
    kernel(
        content,
        np.array(sizes, np.int64),
        _BYTE_CLASSES,
        _create_word_classes(),
        words,
        sentences,
        offsets,
        ranges,
        fingerprints,
    )
    return content, ranges, fingerprints


def _sample_text(text: str) -> str:
    text = text.strip()
    if len(text) <= _MAX_UNSAMPLED_LENGTH:
        return text
    end = len(text) - _END_LENGTH
    mark = text.rfind("?", _END_LENGTH, end)
    middle = text[max(mark - _MIDDLE_LENGTH, _END_LENGTH) : min(mark + _MIDDLE_LENGTH, end)] if mark >= 0 else ""
    return text[:_END_LENGTH] + middle + text[end:]


@functools.cache
def _create_word_classes() -> Array:
    """Return a direct-mapped hash table, whose entries are the low 14 bits of a word's hash and its class."""
    classes = {word + suffix: _BOILERPLATE for suffix in ("s", "") for word in sorted(BOILERPLATE_WORDS)}
    table = np.zeros(_CLASS_SLOT_COUNT, np.uint16)
    for word, word_class in (classes | dict.fromkeys(sorted(OPENING_WORDS), _REQUEST)).items():
        word_hash = functools.reduce(_extend_hash, word.encode(), 0)
        table[_get_slot(word_hash, _CLASS_SLOT_COUNT)] = (word_hash << 2 | word_class) & 0xFFFF
    return table


@compile_inline
def _extend_hash(previous_hash: int, value: int) -> int:
    return ((previous_hash ^ value) * _HASH_FACTOR) & _HASH_MASK


@compile_inline
def _get_slot(value_hash: int, slot_count: int) -> int:
    return (value_hash * slot_count) >> 32


@compile_inline
def _get_word_class(word_classes: Array, word_hash: int) -> int:
    difference = np.int64(word_classes[np.uint64(_get_slot(word_hash, _CLASS_SLOT_COUNT))]) ^ (word_hash << 2 & 0xFFFF)
    return int(difference * (difference < 4))


@compile_inline
def _is_question(cue: int) -> bool:
    return cue > 0 and cue != _REQUEST_SCORE


@compile_inline
def _starts_option(content: bytes, index: int, end: int) -> bool:
    """Return whether "B)", "B." or "(B)" with a letter from A to J stands at `index`."""
    index += content[index] == _OPENING_PARENTHESIS
    if index + 2 >= end or not 65 <= content[index] <= 74:
        return False
    return content[index + 1] == _CLOSING_PARENTHESIS or content[index + 1] == _PERIOD


@compile_inline
def _split_sentences(
    content: bytes, start: int, end: int, byte_classes: bytes, word_classes: Array, words: Array, sentences: Array
) -> int:
    """Fill `words` with hashes and `sentences` with records, and return the index of a last one for the end."""
    index, word_count, record, boundary, is_option_line = start, 0, 0, _EDGE, False
    while True:
        sentences[record + _START], sentences[record + _FIRST_WORD] = index, word_count
        if index >= end:
            sentences[record + _BOUNDARY] = _EDGE
            return record
        first_word, limit, cue = word_count, index + _MAX_SENTENCE_SIZE, 0
        while limit < end and content[limit] & 0xC0 == 0x80:
            limit += 1
        limit = min(limit, end)
        is_wrapped = boundary == _OPEN_LINE and content[index] >= 97
        if boundary != _SENTENCE:
            # Options belong to the lines around them, as does a heading such as "Choices:".
            boundary = _OPEN_LINE if is_option_line and boundary == _LINE else boundary
            is_option_line = _starts_option(content, index, end)
            if is_option_line:
                cue, boundary, previous = _OPTION_SCORE, _SENTENCE, record - _COLUMN_COUNT
                if record and not sentences[previous + _CUE] and word_count - sentences[previous + _FIRST_WORD] <= 2:
                    sentences[previous + _BOUNDARY] = _SENTENCE
        sentences[record + _BOUNDARY], line_boundary, word_hash = boundary, _OPEN_LINE, 0
        while index < limit:
            # The ends of words are unpredictable, so only those of sentences cause a branch.
            byte = content[np.uint64(index)]
            byte_class = byte_classes[byte]
            words[np.uint64(word_count)] = word_hash
            word_count += (word_hash != 0) & (byte_class <= _STOP)
            word_hash = _extend_hash(word_hash, byte_class) & ((_STOP - byte_class) >> 63)
            index += 1
            if byte_class != _STOP:
                continue
            if byte == _NEWLINE:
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
                cue, line_boundary = _QUESTION_MARK_SCORE if is_question else cue, _LINE
                # A shorter one, such as a list's number, is part of the next sentence.
                if index - sentences[record + _START] >= _MIN_SENTENCE_SIZE:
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
            if content[index] == _NEWLINE:
                boundary = line_boundary if boundary == _SENTENCE else _PARAGRAPH
            index += 1
        # Any sentence may hold a few boilerplate words, and a question any number.
        cost = _BOILERPLATE_COST * (20 * boilerplate_count - (word_count - first_word) - 5) // 20
        sentences[record + _COST] = 0 if _is_question(cue) else max(cost, 0)
        sentences[record + _CUE] = sentences[record + _SCORE] = cue
        sentences[record + _LINE_COST] = 0
        record += _COLUMN_COUNT


@compile_inline
def _count_novel_words(words: Array, sentences: Array, last: int, offsets: Array) -> None:
    """Count the words of each sentence that occur in no distant sentence."""
    for slot in range(2 * _OFFSET_SLOT_COUNT):
        offsets[slot] = -1
    for is_counting in range(2):
        for record in range(0, last, _COLUMN_COUNT):
            offset, novel_count = sentences[record + _START], 0
            for word in range(sentences[record + _FIRST_WORD], sentences[record + _COLUMN_COUNT + _FIRST_WORD]):
                first = 2 * _get_slot(words[word], _OFFSET_SLOT_COUNT)
                if is_counting:
                    novel_count += max(offset - offsets[first], offsets[first + 1] - offset) < _MIN_RECURRENCE_DISTANCE
                else:
                    offsets[first], offsets[first + 1] = offset if offsets[first] < 0 else offsets[first], offset
            sentences[record + _NOVEL_COUNT] = novel_count


@compile_inline
def _weigh_sentences(sentences: Array, last: int) -> None:
    """Set the line costs of a long text, and lower the cues that use the words of the surrounding document."""
    line_start, first_option = 0, last
    for record in range(0, last, _COLUMN_COUNT):
        end, cue = record + _COLUMN_COUNT, sentences[record + _CUE]
        length = sentences[end + _FIRST_WORD] - sentences[record + _FIRST_WORD] + 1
        sentences[record + _SCORE] = cue - cue * (length - sentences[record + _NOVEL_COUNT]) // (4 * length)
        first_option = min(first_option, record) if cue == _OPTION_SCORE else first_option
        if sentences[end + _BOUNDARY] < _LINE:
            continue
        start_offset, end_offset = sentences[line_start + _START], sentences[min(first_option, end) + _START]
        size = end_offset - start_offset
        line_cost = 0 if _is_question(cue) or first_option < end else min(size // 10, _MAX_LINE_COST)
        for member in range(line_start, end, _COLUMN_COUNT):
            sentences[member + _LINE_COST] = line_cost
            # A question that its own paragraph goes on to answer is rhetorical.
            if sentences[member + _CUE] == _QUESTION_MARK_SCORE:
                sentences[member + _SCORE] -= min(6 * line_cost, _QUESTION_MARK_SCORE // 2)
            # Where nothing but a space separates a question from a long text, it is near an end of the line.
            first, after = sentences[member + _START], sentences[member + _COLUMN_COUNT + _START]
            if size > _LARGE_SIZE and min(after - start_offset, end_offset - first) > _TYPICAL_SIZE:
                sentences[member + _COST] += (after - first) // 4
        line_start, first_option = end, last


@compile_inline
def _select_run(sentences: Array, last: int, text_size: int) -> tuple[int, int]:
    """Return the indexes of the first record of the best run, and of the record after it."""
    cue_count, total_cost, is_long = 0, 0, text_size >= _MIN_LONG_SIZE
    for record in range(0, last, _COLUMN_COUNT):
        cue_count += sentences[record + _CUE] > _OPTION_SCORE
        total_cost += sentences[record + _COST]
    if not is_long and total_cost <= _CUT_COSTS[_SENTENCE]:
        return 0, last
    cue_weight = 48 * _MAX_CUE_COUNT // max(cue_count, _MAX_CUE_COUNT)  # In 256ths.
    best_score, best_first, best_end = -(2**40), 0, last
    for first in range(0, last, _COLUMN_COUNT):
        total = -_CUT_COSTS[sentences[first + _BOUNDARY]] if first else 0
        max_cue, novel_count, line_has_cue = 0, 0, False
        for record in range(first, min(last, first + _MAX_RUN_LENGTH * _COLUMN_COUNT), _COLUMN_COUNT):
            end, boundary, cue = record + _COLUMN_COUNT, sentences[record + _BOUNDARY], sentences[record + _SCORE]
            size = sentences[end + _START] - sentences[first + _START]
            if size > MAX_QUESTION_SIZE:
                break
            line_has_cue &= boundary < _LINE
            if sentences[record + _COST]:
                total -= sentences[record + _COST]
            elif cue:
                # A line's first cue keeps a question and a closing instruction together. A series of imperatives is
                # typical of a preamble, so only further questions and options add to it.
                factor = int(_is_question(sentences[record + _CUE])) if line_has_cue else 2
                total += max(cue - 4 * sentences[record + _LINE_COST], 0) * cue_weight * factor >> 8
                line_has_cue = True
            max_cue = max(max_cue, cue)
            score = max_cue + min(size, _TYPICAL_SIZE) // 10 - max(size - _LARGE_SIZE, 0) // 4
            score -= _CUT_COSTS[sentences[end + _BOUNDARY]]
            if end == last:
                score += _END_SCORE + (_AFTER_PREAMBLE_SCORE if text_size <= _MAX_PREAMBLE_SIZE else 0)
            if is_long:
                total -= _JOIN_COSTS[boundary] if record > first else 0
                total -= sentences[record + _LINE_COST] if record == first or boundary >= _LINE else 0
                novel_count += sentences[record + _NOVEL_COUNT]
                word_count = sentences[end + _FIRST_WORD] - sentences[first + _FIRST_WORD]
                score += int(_NOVELTY_SCORE * novel_count / (word_count + 4))
            if score + total > best_score:
                best_score, best_first, best_end = score + total, first, end
    return best_first, best_end


@define_kernel(
    bytes, (np.int64, 1), bytes, (np.uint16, 1), *[(np.int64, 1)] * 3, (np.int64, 2), (np.int16, 2), nogil=True
)
def load_question_kernel(
    content: bytes, sizes: Array, byte_classes: bytes, word_classes: Array, words: Array, sentences: Array,
    offsets: Array, ranges: Array, fingerprints: Array,
) -> None:  # fmt: skip
    text_end = 0
    for row in range(len(sizes)):
        size = sizes[row]
        text_start, text_end = text_end, text_end + size
        start, end = text_start, text_end
        if size >= _MIN_SEARCHED_SIZE:
            last = _split_sentences(content, start, end, byte_classes, word_classes, words, sentences)
            if size >= _MIN_LONG_SIZE:
                _count_novel_words(words, sentences, last, offsets)
                _weigh_sentences(sentences, last)
            first, after = _select_run(sentences, last, size)
            start, end = sentences[first + _START], sentences[after + _START]
            for word in range(2, sentences[last + _FIRST_WORD]):
                if word < sentences[first + _FIRST_WORD] or word - 2 >= sentences[after + _FIRST_WORD]:
                    triple_hash = _extend_hash(_extend_hash(words[word - 2] >> 1, words[word - 1]), words[word])
                    slot = _get_slot(triple_hash, 2 * fingerprints.shape[1])
                    fingerprints[row, slot >> 1] += 2 * (slot & 1) - 1
        ranges[2 * row, 0], ranges[2 * row, 1] = start, end
        # The context lies on the side with more text. It starts and ends at whole characters.
        is_before = start - text_start > text_end - end
        limit = max(start - _MAX_CONTEXT_SIZE, text_start) if is_before else min(end + _MAX_CONTEXT_SIZE, text_end)
        while limit < text_end and content[limit] & 0xC0 == 0x80:
            limit += 1
        ranges[2 * row + 1, 0], ranges[2 * row + 1, 1] = (limit, start) if is_before else (end, limit)
