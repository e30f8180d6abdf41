"""Token IDs for a static model: from the `tokenizers` library, and the same ones from a kernel for BERT's WordPiece.

The kernel cuts a text into *spans* at ASCII spaces and punctuation, and most spans are one token. For the others it has
no Unicode rules of its own. It reads a table that is filled from the library as characters occur.
"""

import re
import unicodedata
from pathlib import Path

import numpy as np
from numpy import uint64
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers

from fedrouter.embedders.word_hashes import (
    BLOCK_SIZE,
    PADDING_SIZE,
    VECTOR_SIZE,
    copy_padded_text,
    hash_short_word,
    hash_short_words,
    is_alphanumeric,
    list_word_starts,
    pad_text,
)
from fedrouter.embedders.words import read_code_point
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.numerics.hashing import HASH_FACTOR

# A word outside the vocabulary gets one of this many further IDs. With one ID, all Thai texts would be one query.
UNKNOWN_ID_COUNT = 2048

# A character's entry: its kind in 3 bits, and above them the up to three code points of its normal form.
# An isolated character is a word of its own, like punctuation or an ideograph. A space is one with an empty form.
_UNSEEN, _UNSUPPORTED, _IGNORED, _ISOLATED, _LETTER = range(5)
_KIND_BITS, _CODE_POINT_BITS = 3, 20
# A token's entry: the low bits of its hash, and below them its ID. The high bits of the hash select the slot.
_ID_BITS, _SLOT_BITS = 18, 17
_WORD_SEED, _SUFFIX_SEED = 0, 1 << 32
_MAX_WORD_LENGTH, _LENGTH_SLOT_COUNT = 100, 1 << 16
# The rows of the kernel's scratch array.
_CODE_POINTS, _WORD_HASHES, _WORD_ENDS, _SPAN_IDS = range(4)
_SPAN_SLOT_BITS = 16
_SPAN_PATTERN = re.compile(f"[0-9A-Za-z]{{1,{BLOCK_SIZE}}}|[!-~]")


class StaticTokenizer:
    """Thread-safe. Special tokens such as "[CLS]" in a text are ordinary text."""

    def __init__(self, path: Path) -> None:
        tokenizer = Tokenizer.from_file(str(path))
        self._normalizer, self._splitter, self._model = tokenizer.normalizer, tokenizer.pre_tokenizer, tokenizer.model
        self._unknown_id = tokenizer.token_to_id(getattr(self._model, "unk_token", None) or "[UNK]")
        self.vocabulary_size: int = tokenizer.get_vocab_size()
        self.has_kernel: bool = (
            isinstance(self._normalizer, normalizers.BertNormalizer)
            and isinstance(self._splitter, pre_tokenizers.BertPreTokenizer)
            and isinstance(self._model, models.WordPiece)
            and (self._model.continuing_subword_prefix, self._model.max_input_chars_per_word)
            == ("##", _MAX_WORD_LENGTH)
            and 2 * self.vocabulary_size <= 1 << _SLOT_BITS
        )
        if self.has_kernel:
            self._characters = np.zeros(0x110000, np.uint64)
            vocabulary = tokenizer.get_vocab(False)
            tokens = sorted(filter(None, vocabulary), key=vocabulary.__getitem__)
            self._tables = (
                self._characters, *_create_token_tables(tokens, vocabulary), _create_span_table(tokens, vocabulary),
                self.vocabulary_size, ord(self._normalizer.normalize_str("A")) ^ ord("A"),
            )  # fmt: skip

    def tokenize_text(self, text: str) -> list[int]:
        """Return the library's token IDs."""
        token_ids = []
        for word in self._split_words(self._normalizer.normalize_str(text) if self._normalizer else text):
            for token in self._model.tokenize(word):
                if token.id == self._unknown_id:
                    token_ids.append(self.vocabulary_size + (_compute_hash(word, _WORD_SEED) >> 40) % UNKNOWN_ID_COUNT)
                else:
                    token_ids.append(token.id)
        return token_ids

    def tokenize_ranges(self, content: bytes, ranges: Array, max_size: int) -> tuple[Array, Array]:
        """Run the kernel on disjoint `ranges` [n, 2] of offsets in the UTF-8 `content`, at most `max_size` apart.

        Return all token IDs, and the index [n + 1] at which those of each range start.
        """
        token_ids, starts = np.empty(len(content), np.uint32), np.zeros(len(ranges) + 1, np.int64)
        size = max_size + PADDING_SIZE
        scratch = np.empty((3, size), np.uint8), np.empty(size, np.uint32), np.empty((4, max_size + 1), np.uint64)
        kernel, index = load_token_kernel(), 0
        while (index := kernel(content, ranges, index, *self._tables, *scratch, token_ids, starts)) < len(ranges):
            text = content[ranges[index, 0] : ranges[index, 1]].decode()
            if unseen_characters := [character for character in set(text) if not self._characters[ord(character)]]:
                for character in unseen_characters:
                    self._characters[ord(character)] = self._create_character_entry(character)
            else:
                library_ids = self.tokenize_text(text)
                starts[index + 1] = starts[index] + len(library_ids)
                token_ids[starts[index] : starts[index + 1]] = library_ids
                index += 1
        return token_ids, starts

    def _split_words(self, text: str) -> list[str]:
        return [word for word, _ in self._splitter.pre_tokenize_str(text)] if self._splitter else [text]

    def _create_character_entry(self, character: str) -> int:
        padded_form = self._normalizer.normalize_str(character)
        form, words = "".join(self._split_words(padded_form)), tuple(self._split_words(f"a{padded_form}a"))
        kind = {(f"a{form}a",): _LETTER if form else _IGNORED, ("a", *form[:1], "a"): _ISOLATED}.get(words)
        # Normalization reorders adjacent combining marks, so a remaining one depends on its neighbors.
        if (
            kind is None
            or len(form) > min(3, len(character.encode()))
            or any(
                unicodedata.combining(part)
                or unicodedata.category(part) == "Cn"
                or ord(part) >> _CODE_POINT_BITS
                or part == "\0"
                for part in form
            )
        ):
            return _UNSUPPORTED
        return kind + sum(ord(part) << (_KIND_BITS + index * _CODE_POINT_BITS) for index, part in enumerate(form))


def _compute_hash(word: str, value: int) -> int:
    for character in word:
        value = (value ^ ord(character)) * HASH_FACTOR % 2**64
    return value


def _create_span_table(tokens: list[str], vocabulary: dict[str, int]) -> Array:
    """Return a hash table of the `tokens` that can be a span. Of those that hash to a pair of slots, two get one."""
    spans = list(filter(_SPAN_PATTERN.fullmatch, tokens))
    hashes, table = hash_short_words(list(map(str.encode, spans))), np.zeros(1 << _SPAN_SLOT_BITS, np.uint64)
    slots = hashes >> uint64(64 - _SPAN_SLOT_BITS) & ~uint64(1)
    entries = (hashes << uint64(_ID_BITS)) + np.array(list(map(vocabulary.get, spans)), np.uint64)
    for offset in range(2):
        used_slots, indices = np.unique(slots, return_index=True)
        table[used_slots + uint64(offset)] = entries[indices]
        slots, entries = np.delete(slots, indices), np.delete(entries, indices)
    return table


def _create_token_tables(tokens: list[str], vocabulary: dict[str, int]) -> tuple[Array, Array]:
    """Return a hash table of the tokens with linear probing, and the longest token's length by first code point."""
    tokens = [token for token in tokens if len(token.removeprefix("##")) <= _MAX_WORD_LENGTH]
    pieces = [token.removeprefix("##") or token for token in tokens]
    lengths, code_points = np.array(list(map(len, pieces))), np.array(pieces)[:, None].view(np.uint32)
    hashes = np.where(lengths == list(map(len, tokens)), uint64(_WORD_SEED), uint64(_SUFFIX_SEED))
    for index, column in enumerate(code_points.T):
        hashes = np.where(index < lengths, (hashes ^ column) * uint64(HASH_FACTOR), hashes)
    slots = (hashes >> uint64(64 - _SLOT_BITS)).astype(np.int64)
    order, indices = slots.argsort(kind="stable"), np.arange(len(tokens))
    entries = (hashes << uint64(_ID_BITS)) + np.array(list(map(vocabulary.get, tokens)), np.uint64)
    table, max_lengths = np.zeros((1 << _SLOT_BITS) + len(tokens), np.uint64), np.zeros(_LENGTH_SLOT_COUNT, np.uint8)
    # In the order of their slots, each token takes its own or the one after the previous token's.
    table[np.maximum.accumulate(slots[order] - indices) + indices] = entries[order]
    np.maximum.at(max_lengths, code_points[:, 0] % _LENGTH_SLOT_COUNT, lengths.astype(np.uint8))
    return table, max_lengths


# Indexes are unsigned, which spares Numba's test for a negative index.


@compile_inline
def _find_token(tokens: Array, token_hash: int) -> int:
    """Return the token's ID, or -1."""
    slot = token_hash >> uint64(64 - _SLOT_BITS)
    while tokens[slot]:
        difference = tokens[slot] ^ (token_hash << uint64(_ID_BITS))
        if difference < uint64(1 << _ID_BITS):
            return int(np.int64(difference))
        slot += uint64(1)
    return -1


@compile_inline
def _split_words(content: bytes, index: int, end: int, characters: Array, scratch: Array) -> int:
    """Fill `scratch` and return the word count, or -1 at an unseen or unsupported character."""
    word_count = length = word_hash = was_letter = is_in_word = uint64(0)
    while index < end:
        character, index = read_code_point(content, index, end)
        entry = np.int64(characters[uint64(character)])
        if entry < _IGNORED:
            return -1
        if entry == _IGNORED:
            continue
        # The ends of words are unpredictable, so they cause no branch. A space writes values that are overwritten.
        is_letter, form = uint64(entry & _LETTER != 0), entry >> _KIND_BITS
        while True:
            is_continued = is_letter & was_letter
            word_count += is_in_word - is_continued
            code_point = form & (1 << _CODE_POINT_BITS) - 1
            word_hash = ((word_hash & (uint64(0) - is_continued)) ^ uint64(code_point)) * uint64(HASH_FACTOR)
            was_letter, is_in_word = is_letter, uint64(code_point != 0)
            scratch[_CODE_POINTS, length] = code_point
            length += is_in_word
            scratch[_WORD_HASHES, word_count], scratch[_WORD_ENDS, word_count] = word_hash, length
            form >>= _CODE_POINT_BITS
            if form == 0:
                break
    return int(np.int64(word_count + is_in_word))


@compile_inline
def _split_spans(content: bytes, start: int, end: int, case_bit: int, text_rows: Array, starts: Array) -> int:
    """Fill `text_rows[0]` with the masked text, and `starts`. Return the span count."""
    masked, is_joining, is_start, size = text_rows[0], text_rows[1], text_rows[2], end - start
    copy_padded_text(masked, content, start, end)
    is_joining[0] = False  # Each flag is at the index after that of its byte.
    for offset in range(0, size, VECTOR_SIZE):
        for index in range(VECTOR_SIZE):
            byte = masked[uint64(offset + index)]
            is_space = (byte == 0x20) | (byte == 0x0A) | (byte == 0x0D) | (byte == 0x09)
            folded = np.uint8(byte | np.uint8(case_bit)) if np.uint8(byte - np.uint8(0x41)) < 26 else byte
            masked[uint64(offset + index)] = np.uint8(0) if is_space else max(folded, np.uint8(1))
            # Control characters and all beyond ASCII join their neighbors, in a span that the table lacks.
            is_word_byte = is_alphanumeric(byte) | (byte < 0x20) | (byte >= 0x7F)
            is_joining[uint64(offset + index + 1)] = is_word_byte ^ (is_space & (byte != 0x20))
    pad_text(masked, size)
    for offset in range(0, size, VECTOR_SIZE):
        for index in range(VECTOR_SIZE):
            is_joined = is_joining[uint64(offset + index)] & is_joining[uint64(offset + index + 1)]
            is_start[uint64(offset + index)] = (masked[uint64(offset + index)] != 0) & (is_joined == 0)
    return list_word_starts(size, is_start, starts)


@compile_inline
def _append_tokens(
    word_count: int, tokens: Array, max_lengths: Array, vocabulary_size: int, scratch: Array, token_ids: Array,
    count: int,
) -> int:  # fmt: skip
    """Write the tokens of the words in `scratch` from `token_ids[count]` on, and return the new count."""
    for word in range(word_count):
        word_hash = scratch[_WORD_HASHES, word]
        token_id = _find_token(tokens, word_hash)
        if token_id >= 0:
            token_ids[uint64(count)] = token_id
            count += 1
            continue
        start, end = np.int64(scratch[_WORD_ENDS, word - 1]) if word else 0, np.int64(scratch[_WORD_ENDS, word])
        first_count, piece_end = count, start
        while start < end and end - start <= _MAX_WORD_LENGTH:
            piece_hash = uint64(_SUFFIX_SEED * (count > first_count))
            max_length = max_lengths[scratch[_CODE_POINTS, start] % uint64(_LENGTH_SLOT_COUNT)]
            for last in range(start, min(end, start + max_length)):
                piece_hash = (piece_hash ^ scratch[_CODE_POINTS, uint64(last)]) * uint64(HASH_FACTOR)
                token_id = _find_token(tokens, piece_hash)
                if token_id >= 0:
                    token_ids[uint64(count)], piece_end = token_id, last + 1
            if piece_end == start:
                break
            count, start = count + 1, piece_end
        if start < end:
            token_ids[first_count] = vocabulary_size + np.int64(word_hash >> uint64(40)) % UNKNOWN_ID_COUNT
            count = first_count + 1
    return count


@define_kernel(
    bytes, (np.int64, 2), int, (np.uint64, 1), (np.uint64, 1), (np.uint8, 1), (np.uint64, 1), int, int, (np.uint8, 2),
    (np.uint32, 1), (np.uint64, 2), (np.uint32, 1), (np.int64, 1), nogil=True,
)  # fmt: skip
def load_token_kernel(
    content: bytes, ranges: Array, first_range: int, characters: Array, tokens: Array, max_lengths: Array, spans: Array,
    vocabulary_size: int, case_bit: int, text_rows: Array, span_starts: Array, scratch: Array, token_ids: Array,
    starts: Array,
) -> int:  # fmt: skip
    """Return the index of the first range that is too long or has an unseen or unsupported character, or else n."""
    masked, span_ids = text_rows[0], scratch[_SPAN_IDS]
    for index in range(first_range, len(ranges)):
        start, end, count = ranges[index, 0], ranges[index, 1], starts[index]
        if end - start >= scratch.shape[1]:
            return index
        span_count = _split_spans(content, start, end, case_bit, text_rows, span_starts)
        for span in range(span_count):
            span_ids[span] = hash_short_word(masked, span_starts[span], span_starts[uint64(span + 1)])
        for span in range(span_count):  # In this short loop without a branch, the cache misses overlap.
            slot, key = span_ids[span] >> uint64(64 - _SPAN_SLOT_BITS), span_ids[span] << uint64(_ID_BITS)
            span_ids[span] = min(spans[slot] ^ key, spans[slot ^ uint64(1)] ^ key)
        for span in range(span_count):
            if span_ids[span] < uint64(1 << _ID_BITS):
                token_ids[uint64(count)] = span_ids[span]
                count += 1
                continue
            first, after = start + np.int64(span_starts[span]), start + np.int64(span_starts[span + 1])
            word_count = _split_words(content, first, after, characters, scratch)
            if word_count < 0:
                return index
            count = _append_tokens(word_count, tokens, max_lengths, vocabulary_size, scratch, token_ids, count)
        starts[index + 1] = count
    return len(ranges)
