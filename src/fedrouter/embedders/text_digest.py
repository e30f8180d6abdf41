"""The identity of a query's unfiltered text, by which a firm's log, its ledger and its nodes' records are linked."""

import codecs
import functools
import unicodedata
from collections.abc import Sequence

import numpy as np
import xxhash
from numpy import uint64
from numpy.typing import NDArray

from fedrouter.embedders.word_hashes import (
    PADDING_SIZE,
    VECTOR_SIZE,
    copy_padded_text,
    is_alphanumeric,
    is_ascii,
    pad_text,
)
from fedrouter.embedders.words import Content, join_texts, read_code_point
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.byte_access import HIGH_BITS, LOW_BITS, count_bytes_before, read_integer, write_integer
from fedrouter.numerics.compilation import compile_inline, define_kernel, is_compiling
from fedrouter.numerics.hashing import extend_keys
from fedrouter.numerics.xxh3 import hash_ranges

_ERROR_HANDLER_NAME = "fedrouter.text_digest"
_FOLDED_BYTES = bytes(byte if byte > 127 or chr(byte).isalnum() else ord(" ") for byte in range(256)).lower()
_SPACE = ord(" ")
# Below this many characters, calling the kernel costs more than it saves.
_MIN_KERNEL_LENGTH = 1000
# The kernel folds a character only into at most this many times its size.
_MAX_GROWTH = 3


@functools.lru_cache(1 << 16)
def _fold_character(character: str) -> bytes:
    if unicodedata.category(character) == "Cf":
        return b""
    parts = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", character).casefold())
    return "".join(part if unicodedata.category(part)[0] in "LMN" else " " for part in parts).encode()


def _fold_run(error: UnicodeError) -> tuple[bytes, int]:
    """Encode a run of non-ASCII characters. The codec skips the text between runs faster than a pattern does."""
    assert isinstance(error, UnicodeEncodeError)
    return b"".join(map(_fold_character, error.object[error.start : error.end])), error.end


codecs.register_error(_ERROR_HANDLER_NAME, _fold_run)


def compute_text_digest(text: str) -> int:
    return compute_text_digests([text])[0]


def compute_text_digests(texts: Sequence[str]) -> list[int]:
    """Return a nonzero 64-bit value for each text.

    Case, spacing, punctuation, Unicode form and invisible characters do not count, because an export can change them.
    """
    if sum(map(len, texts)) < _MIN_KERNEL_LENGTH or is_compiling():
        return list(map(_compute_digest, texts))
    content, sizes = join_texts([text.encode(errors="surrogatepass") for text in texts])
    return list(compute_joined_digests(content, sizes).tolist())


def compute_joined_digests(content: Content, sizes: Array) -> NDArray[np.uint64]:
    """Return `compute_text_digest` of each of the joined UTF-8 texts."""
    characters, other_digests = _get_folded_characters(), dict[int, int]()
    scratch = np.empty((2, _MAX_GROWTH * int(sizes.max(initial=0)) + PADDING_SIZE), np.uint8)
    output, offsets = np.empty(_MAX_GROWTH * len(content) + PADDING_SIZE, np.uint8), np.zeros(len(sizes) + 1, np.int64)
    row = start = 0
    while True:
        row, start = load_folding_kernel()(content, sizes, row, start, characters, scratch, output, offsets)
        if row == len(sizes):
            break
        text = str(content[start : start + sizes[row]], "utf-8", "surrogatepass")
        if not _add_characters(characters, text):
            other_digests[row], offsets[row + 1] = _compute_digest(text), offsets[row]
            row, start = row + 1, start + int(sizes[row])
    digests = hash_ranges(output, offsets)
    for row, digest in other_digests.items():
        digests[row] = digest
    return digests


def _add_characters(characters: Array, text: str) -> bool:
    """Enter the folded forms of the characters of `text`, and return whether one was missing."""
    has_changed = False
    for character in set(text):
        if not (character.isascii() or characters[ord(character), 1]):
            size = len(folded := _fold_character(character))
            if size <= _MAX_GROWTH * len(character.encode(errors="surrogatepass")):
                characters[ord(character)] = np.frombuffer(folded.ljust(15) + bytes([size + 1]), "<u8")
                has_changed = True
    return has_changed


def _compute_digest(text: str) -> int:
    content = b" ".join(text.encode("ascii", _ERROR_HANDLER_NAME).translate(_FOLDED_BYTES).split())
    return xxhash.xxh3_64_intdigest(content or text.strip().encode(errors="replace")) or 1


@functools.cache
def _get_folded_characters() -> Array:
    """Return, by code point, the folded bytes of a character and in the last of 16 bytes 1 more than their count.

    The entry is 0 until the character occurs, and also if its folded form is too long.
    """
    return np.zeros((0x110000, 2), np.uint64)


def apply_digest_key(digests: Array, key: int) -> NDArray[np.uint64]:
    """Return the keyed form of each result of `compute_text_digest`. 0 stays 0."""
    return np.where(digests == 0, 0, extend_keys(digests ^ np.uint64(key), digests >> 32))


def find_erased_digests(erased_set: ErasedSet, digests: Array) -> NDArray[np.bool_]:
    """Return whether each result of `compute_text_digest` is that of an erased text."""
    is_erased = np.zeros(len(digests), np.bool_)
    if fingerprints := erased_set.text_fingerprints:
        for values in (digests, *(apply_digest_key(digests, key) for key in erased_set.text_keys)):
            is_erased |= fingerprints.find_members(values)
    return is_erased


def find_erased_texts(erased_set: ErasedSet, texts: Sequence[str]) -> NDArray[np.bool_]:
    return find_erased_digests(erased_set, np.array(compute_text_digests(texts), np.uint64))


@compile_inline
def _fold_characters(source: Array, size: int, characters: Array, output: Array) -> int:
    """Write `source[:size]` to `output` with its characters outside ASCII folded. Return 0 if one is missing."""
    index = position = 0
    while index < size:
        value = read_integer(source, index)
        write_integer(output, position, value)
        other_bits = value & HIGH_BITS
        if not other_bits:
            index, position = index + 8, position + 8
            continue
        count = count_bytes_before(other_bits)
        code_point, index = read_code_point(source, index + count, size)
        row = uint64(min(code_point, len(characters) - 1))
        low, high = characters[row, 0], characters[row, 1]
        # Another thread may have written only one half. Neither is 0 in a whole entry.
        if not (low and high):
            return 0
        write_integer(output, position + count, low)
        write_integer(output, position + count + 8, high)
        position += count + int(np.int64(high >> uint64(56))) - 1
    return position - (index - size)


@compile_inline
def _join_words(text: Array, size: int, output: Array) -> int:
    """Write the lowered words of the padded `text` to `output`, with single spaces between them. Return the size."""
    for offset in range(0, size, VECTOR_SIZE):
        for index in range(VECTOR_SIZE):
            byte = text[uint64(offset + index)]
            word_byte = np.uint8(byte | 0x20) if is_alphanumeric(byte) else np.uint8(0)
            text[uint64(offset + index)] = byte if byte >= 0x80 else word_byte
    position, previous_bits = 0, uint64(0)
    for offset in range(0, size, 8):
        value = read_integer(text, offset)
        # No byte of a word is below 0x20.
        word_bits = (value | value << uint64(1) | value << uint64(2)) & HIGH_BITS
        value |= (word_bits ^ HIGH_BITS) >> uint64(2)
        dropped_bits = (word_bits | word_bits << uint64(8) | previous_bits) ^ HIGH_BITS
        previous_bits, count = word_bits >> uint64(56), (dropped_bits >> uint64(7)) * LOW_BITS >> uint64(56)
        while True:  # Dropping at most one byte causes no branch.
            kept_bits = ((dropped_bits & uint64(0) - dropped_bits) >> uint64(7)) - uint64(1)
            value = value & kept_bits | value >> uint64(8) & ~kept_bits
            dropped_bits = (dropped_bits & dropped_bits - uint64(1)) >> uint64(8)
            if not dropped_bits:
                break
        write_integer(output, position, value)
        position += 8 - int(np.int64(count))
    return position - (position > 0 and output[position - 1] == _SPACE)


@define_kernel(bytes, (np.int64, 1), int, int, (np.uint64, 2), (np.uint8, 2), (np.uint8, 1), (np.int64, 1), nogil=True)
def load_folding_kernel(
    content: bytes, sizes: Array, first_row: int, start: int, characters: Array, scratch: Array, output: Array,
    offsets: Array,
) -> tuple[int, int]:  # fmt: skip
    """Write what the digest hashes of each text to `output`, from its entry of `offsets` to the next.

    Return the row and the start of the first text that has no word or a character outside `characters`, or else n.
    """
    for row in range(first_row, len(sizes)):
        size, text = sizes[row], scratch[0]
        copy_padded_text(text, content, start, start + size)
        if not is_ascii(text, size):
            size, text = _fold_characters(scratch[0], size, characters, scratch[1]), scratch[1]
            pad_text(text, size)
        size = _join_words(text, size, output[offsets[row] :])
        if not size:
            return row, start
        offsets[row + 1], start = offsets[row] + size, start + sizes[row]
    return len(sizes), start
