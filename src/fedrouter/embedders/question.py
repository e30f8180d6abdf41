"""Finds the question in a text that also holds standing instructions or a pasted document.

The text is split into sentences, and the question is the run of sentences with the highest score. The remainder
leaves a fingerprint, so that one request about two documents is two queries. journal/question-rule.md has the
measurements. The constants are part of QUESTION_RULE.

The kernel overflows no integer, so it gives the same result when it is interpreted.
"""

import threading
from collections.abc import Sequence

import numpy as np

from fedrouter.embedders.sentences import (
    BOUNDARY,
    BYTE_CLASSES,
    COLUMN_COUNT,
    COST,
    CUE,
    FIRST_WORD,
    LINE,
    LINE_COST,
    MAX_GAIN,
    NEWLINE,
    NOVEL_COUNT,
    OFFSET_SLOT_COUNT,
    OPTION_SCORE,
    QUESTION_MARK_SCORE,
    RETURN,
    SCORE,
    START,
    create_word_classes,
    extend_hash,
    get_slot,
    is_question_cue,
    split_sentences,
)
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.embedders.words import join_texts
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel

# Characters that are read at each end of a long text, and before the last question mark between the ends.
_END_LENGTH, _MIDDLE_LENGTH = 4000, 1200
MAX_UNSAMPLED_LENGTH = 2 * (_END_LENGTH + _MIDDLE_LENGTH)
# Sizes in bytes. A shorter text stays whole unless it has several paragraphs and much boilerplate.
_MIN_LONG_SIZE, _MIN_PARAGRAPH_SIZE, _MIN_NOTICE_COST = 1200, 100, 300
MAX_QUESTION_SIZE, _MAX_CONTEXT_SIZE, _MAX_RUN_LENGTH = 3000, 500, 48

# The costs of ending a run at each kind of boundary, and of continuing across it.
_CUT_COSTS, _JOIN_COSTS = (150, 130, 95, 100, 0), (0, 12, 25, 70, 0)
_NOVELTY_SCORE, _END_SCORE = 200, 40
# A preamble precedes its question, whereas a document, which is longer, can stand on either side.
_MAX_PREAMBLE_SIZE, _AFTER_PREAMBLE_SCORE = 6000, 80
# In a text with more questions and requests, such as a transcript or a manual, each further one adds less to a run.
_MAX_CUE_COUNT = 12
# A run gains up to the first size in bytes, and loses beyond the second.
_TYPICAL_SIZE, _LARGE_SIZE = 300, 1200
# Bounds the part of a run's score that is not a sum over its sentences.
_MAX_RUN_BONUS = QUESTION_MARK_SCORE + _TYPICAL_SIZE // 10 + _NOVELTY_SCORE
# A question seldom stands inside a long line, so a run loses a point for every 10 bytes of each line that it touches.
_MAX_LINE_COST = 150
# A word that recurs at this distance belongs to the surrounding document.
_MIN_RECURRENCE_DISTANCE = 1000

# The fingerprint's norm, relative to the question's. Unrelated remainders then give cosine 0.96, and the ledger's
# limit for near copies is 0.985. A remainder with fewer words, such as a ticket number, weighs less.
FINGERPRINT_WEIGHT, FULL_FINGERPRINT_WORD_COUNT = 0.2, 200
# The fingerprint counts sequences of this many words. Shorter ones recur in documents from one template, the more so
# without their names and numbers.
_WINDOW_LENGTH, _FILTERED_WINDOW_LENGTH = 8, 16


class _Scratch(threading.local):
    def __init__(self) -> None:
        # A character takes at most four bytes, and a sentence before the last at least two.
        capacity = 4 * MAX_UNSAMPLED_LENGTH + 4
        sizes = capacity, capacity // 2 * COLUMN_COUNT, 2 * OFFSET_SLOT_COUNT
        self.arrays = tuple(np.empty(size, np.int64) for size in sizes)


_scratch = _Scratch()


def find_questions(
    texts: Sequence[str], dimension: int, word_filter: WordFilter | None = None
) -> tuple[bytes, Array, Array]:
    """Return `content`, `ranges` and `fingerprints` for n texts. None of them depends on a word that is filtered out.

    `ranges` [2 * n, 2] holds the offsets in the UTF-8 `content` of each text's question, and then of the context next
    to it. `fingerprints` [n, dimension] holds signed counts of the remainder's word sequences.
    """
    if word_filter:
        content, sizes, _ = word_filter.filter_into_bytes(sample_texts(texts))
        ranges, _, fingerprints = search_samples(content, sizes, 0, dimension)
    else:
        content, sizes = join_samples(texts)
        ranges, fingerprints, _ = search_samples(content, sizes, dimension, 0)
    return content, ranges, fingerprints


def search_samples(content: bytes, sizes: Array, dimension: int, filtered_dimension: int) -> tuple[Array, Array, Array]:
    """Return `ranges`, and the fingerprints by the rules for unfiltered and filtered texts. A dimension may be 0."""
    count = len(sizes)
    ranges = np.empty((2 * count, 2), np.int64)
    results = ranges, np.zeros((count, dimension), np.int16), np.zeros((count, filtered_dimension), np.int16)
    load_question_kernel()(content, sizes, BYTE_CLASSES, create_word_classes(), *_scratch.arrays, *results)
    return results


def join_samples(texts: Sequence[str]) -> tuple[bytes, Array]:
    return join_texts([sample.encode("utf-8", "replace") for sample in sample_texts(texts)])


def sample_texts(texts: Sequence[str]) -> list[str]:
    return [(text if len(text) <= MAX_UNSAMPLED_LENGTH else sample_text(text)).strip() for text in texts]


def sample_text(text: str) -> str:
    """Return the parts of `text` that can affect its vector."""
    text = text.strip()
    if len(text) <= MAX_UNSAMPLED_LENGTH:
        return text
    end = len(text) - _END_LENGTH
    mark = text.rfind("?", _END_LENGTH, end)
    middle = text[max(mark - _MIDDLE_LENGTH, _END_LENGTH) : min(mark + _MIDDLE_LENGTH, end)] if mark >= 0 else ""
    return text[:_END_LENGTH] + middle + text[end:]


@compile_inline
def _count_blank_lines(content: bytes, start: int, end: int) -> int:
    count = 0
    for index in range(start, end):
        byte = content[np.uint64(index)]
        count += (content[np.uint64(index - 1)] == NEWLINE) & ((byte == NEWLINE) | (byte == RETURN))
    return count


@compile_inline
def _count_novel_words(words: Array, sentences: Array, last: int, offsets: Array) -> None:
    """Count the words of each sentence that occur in no distant sentence."""
    for slot in range(2 * OFFSET_SLOT_COUNT):
        offsets[slot] = -1
    for is_counting in range(2):
        for record in range(0, last, COLUMN_COUNT):
            offset, novel_count = sentences[record + START], 0
            for word in range(sentences[record + FIRST_WORD], sentences[record + COLUMN_COUNT + FIRST_WORD]):
                first = 2 * get_slot(words[word], OFFSET_SLOT_COUNT)
                if is_counting:
                    novel_count += max(offset - offsets[first], offsets[first + 1] - offset) < _MIN_RECURRENCE_DISTANCE
                else:
                    offsets[first], offsets[first + 1] = offset if offsets[first] < 0 else offsets[first], offset
            sentences[record + NOVEL_COUNT] = novel_count


@compile_inline
def _weigh_sentences(sentences: Array, last: int) -> None:
    """Set the line costs of a long text, and lower the cues that use the words of the surrounding document."""
    line_start, first_option = 0, last
    for record in range(0, last, COLUMN_COUNT):
        end, cue = record + COLUMN_COUNT, sentences[record + CUE]
        length = sentences[end + FIRST_WORD] - sentences[record + FIRST_WORD] + 1
        sentences[record + SCORE] = cue - cue * (length - sentences[record + NOVEL_COUNT]) // (4 * length)
        first_option = min(first_option, record) if cue == OPTION_SCORE else first_option
        if sentences[end + BOUNDARY] < LINE:
            continue
        start_offset, end_offset = sentences[line_start + START], sentences[min(first_option, end) + START]
        size = end_offset - start_offset
        line_cost = 0 if is_question_cue(cue) or first_option < end else min(size // 10, _MAX_LINE_COST)
        for member in range(line_start, end, COLUMN_COUNT):
            sentences[member + LINE_COST] = line_cost
            # A question that its own paragraph goes on to answer is rhetorical.
            if sentences[member + CUE] == QUESTION_MARK_SCORE:
                sentences[member + SCORE] -= min(6 * line_cost, QUESTION_MARK_SCORE // 2)
            # Where nothing but a space separates a question from a long text, it is near an end of the line.
            first, after = sentences[member + START], sentences[member + COLUMN_COUNT + START]
            if size > _LARGE_SIZE and min(after - start_offset, end_offset - first) > _TYPICAL_SIZE:
                sentences[member + COST] += (after - first) // 4
        line_start, first_option = end, last


@compile_inline
def _select_run(sentences: Array, last: int, text_size: int) -> tuple[int, int]:
    """Return the indexes of the first record of the best run, and of the record after it."""
    cue_count, total_cost, is_long = 0, 0, text_size >= _MIN_LONG_SIZE
    for record in range(0, last, COLUMN_COUNT):
        cue_count += sentences[record + CUE] > OPTION_SCORE
        total_cost += sentences[record + COST]
    if not is_long and total_cost <= max(text_size // 2, _MIN_NOTICE_COST):
        return 0, last
    cue_weight = 48 * _MAX_CUE_COUNT // max(cue_count, _MAX_CUE_COUNT)  # In 256ths.
    best_score, best_first, best_end = -(2**40), 0, last
    end_score = max_gain = _END_SCORE + (_AFTER_PREAMBLE_SCORE if text_size <= _MAX_PREAMBLE_SIZE else 0)
    # Most questions are near the end. MAX_GAIN bounds what a run can gain by continuing with a record and later ones.
    for first in range(last - COLUMN_COUNT, -1, -COLUMN_COUNT):
        max_gain = max(max_gain, 0) + (sentences[first + SCORE] * cue_weight * 2 >> 8) - sentences[first + COST]
        if is_long:
            boundary = sentences[first + BOUNDARY]
            max_gain -= _JOIN_COSTS[boundary] + (sentences[first + LINE_COST] if boundary >= LINE else 0)
        sentences[first + MAX_GAIN] = max_gain
        total = -_CUT_COSTS[sentences[first + BOUNDARY]] if first else 0
        max_cue, novel_count, line_has_cue = 0, 0, False
        for record in range(first, min(last, first + _MAX_RUN_LENGTH * COLUMN_COUNT), COLUMN_COUNT):
            end, boundary, cue = record + COLUMN_COUNT, sentences[record + BOUNDARY], sentences[record + SCORE]
            size = sentences[end + START] - sentences[first + START]
            size_cost = max(size - _LARGE_SIZE, 0) // 4  # Each longer run has at least this.
            max_score = total + sentences[record + MAX_GAIN] + _MAX_RUN_BONUS - size_cost
            is_dominated = record > first and max_score < best_score
            if size > MAX_QUESTION_SIZE or is_dominated:
                break
            line_has_cue &= boundary < LINE
            if sentences[record + COST]:
                total -= sentences[record + COST]
            elif cue:
                # A line's first cue keeps a question and a closing instruction together. A series of imperatives is
                # typical of a preamble, so only further questions and options add to it.
                factor = int(is_question_cue(sentences[record + CUE])) if line_has_cue else 2
                total += max(cue - 4 * sentences[record + LINE_COST], 0) * cue_weight * factor >> 8
                line_has_cue = True
            max_cue = max(max_cue, cue)
            score = max_cue + min(size, _TYPICAL_SIZE) // 10 - size_cost
            score -= _CUT_COSTS[sentences[end + BOUNDARY]]
            if end == last:
                score += end_score
            if is_long:
                total -= _JOIN_COSTS[boundary] if record > first else 0
                total -= sentences[record + LINE_COST] if record == first or boundary >= LINE else 0
                novel_count += sentences[record + NOVEL_COUNT]
                if score + total + _NOVELTY_SCORE < best_score:  # Spares the division.
                    continue
                word_count = sentences[end + FIRST_WORD] - sentences[first + FIRST_WORD]
                score += int(_NOVELTY_SCORE * novel_count / (word_count + 4))
            if score + total + (first < best_first) > best_score:  # A tie goes to the earliest run.
                best_score, best_first, best_end = score + total, first, end
    return best_first, best_end


@compile_inline
def _count_sequences(
    words: Array, question: tuple[int, int], word_count: int, window_length: int, fingerprints: Array, row: int
) -> None:
    """Add the word sequences outside the `question` range of `words` to `fingerprints[row]`."""
    window_hash = 0
    for start, end in ((0, question[0]), (question[1], word_count)):
        for word in range(start, end if fingerprints.shape[1] else start):
            window_hash = window_hash >> 32 // window_length ^ words[np.uint64(word)]
            slot = get_slot(extend_hash(window_hash, 0), 2 * fingerprints.shape[1])
            fingerprints[row, np.uint64(slot >> 1)] += 2 * (slot & 1) - 1


@define_kernel(
    bytes, (np.int64, 1), bytes, (np.uint16, 1), *[(np.int64, 1)] * 3, (np.int64, 2), *[(np.int16, 2)] * 2, nogil=True
)
def load_question_kernel(
    content: bytes, sizes: Array, byte_classes: bytes, word_classes: Array, words: Array, sentences: Array,
    offsets: Array, ranges: Array, fingerprints: Array, filtered_fingerprints: Array,
) -> None:  # fmt: skip
    text_end = 0
    for row in range(len(sizes)):
        size = sizes[row]
        text_start, text_end = text_end, text_end + size
        start, end = text_start, text_end
        if size >= _MIN_LONG_SIZE or _count_blank_lines(content, start + _MIN_PARAGRAPH_SIZE, end):
            last = split_sentences(content, start, end, byte_classes, word_classes, words, sentences)
            if size >= _MIN_LONG_SIZE:
                _count_novel_words(words, sentences, last, offsets)
                _weigh_sentences(sentences, last)
            first, after = _select_run(sentences, last, size)
            start, end = sentences[first + START], sentences[after + START]
            question = sentences[first + FIRST_WORD], sentences[after + FIRST_WORD]
            word_count = sentences[last + FIRST_WORD]
            _count_sequences(words, question, word_count, _WINDOW_LENGTH, fingerprints, row)
            _count_sequences(words, question, word_count, _FILTERED_WINDOW_LENGTH, filtered_fingerprints, row)
        ranges[2 * row, 0], ranges[2 * row, 1] = start, end
        # The context lies on the side with more text. It starts and ends at whole characters.
        is_before = start - text_start > text_end - end
        limit = max(start - _MAX_CONTEXT_SIZE, text_start) if is_before else min(end + _MAX_CONTEXT_SIZE, text_end)
        while limit < text_end and content[limit] & 0xC0 == 0x80:
            limit += 1
        ranges[2 * row + 1, 0], ranges[2 * row + 1, 1] = (limit, start) if is_before else (end, limit)
