"""The identity of a query's unfiltered text, by which a firm's log, its ledger and its nodes' records are linked."""

import codecs
import functools
import unicodedata
from collections.abc import Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from fedrouter.embedders.words import join_texts
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel, is_compiling
from fedrouter.numerics.hashing import extend_keys

_ERROR_HANDLER_NAME = "fedrouter.text_digest"
_FOLDED_BYTES = bytes(byte if byte > 127 or chr(byte).isalnum() else ord(" ") for byte in range(256)).lower()
_SPACE, _NEWLINE = b" \n"
# Below this many characters, calling the kernel costs more than it saves.
_MIN_KERNEL_LENGTH = 500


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
    contents = [text.encode("ascii", _ERROR_HANDLER_NAME) for text in texts]
    if sum(map(len, contents)) < _MIN_KERNEL_LENGTH or is_compiling():
        contents = [b" ".join(content.translate(_FOLDED_BYTES).split()) for content in contents]
    else:
        contents = fold_ascii_texts(*join_texts(contents))
    return [
        xxhash.xxh3_64_intdigest(content or text.strip().encode(errors="replace")) or 1
        for content, text in zip(contents, texts, strict=True)
    ]


def apply_digest_key(digests: Array, key: int) -> NDArray[np.uint64]:
    """Return the keyed form of each result of `compute_text_digest`. 0 stays 0."""
    return np.where(digests == 0, 0, extend_keys(digests ^ np.uint64(key), digests >> 32))


def find_erased_digests(erased_set: ErasedSet, digests: Array) -> NDArray[np.bool_]:
    """Return whether each result of `compute_text_digest` is that of an erased text."""
    is_erased = np.zeros(len(digests), np.bool_)
    if fingerprints := erased_set.text_fingerprints:
        for values in (digests, *(apply_digest_key(digests, key) for key in erased_set.text_keys)):
            is_erased |= np.fromiter(map(fingerprints.__contains__, values.tolist()), np.bool_, len(values))
    return is_erased


def find_erased_texts(erased_set: ErasedSet, texts: Sequence[str]) -> NDArray[np.bool_]:
    return find_erased_digests(erased_set, np.array(compute_text_digests(texts), np.uint64))


def fold_ascii_texts(content: bytes, sizes: Array) -> list[bytes]:
    """Return what the digest hashes of each joined text, if that text is ASCII and has a word."""
    output = np.empty(len(content) + len(sizes), np.uint8)
    return output[: load_folding_kernel()(content, sizes, _FOLDED_BYTES, output)].tobytes().split(b"\n")[:-1]


@define_kernel(bytes, (np.int64, 1), bytes, (np.uint8, 1), nogil=True)
def load_folding_kernel(content: bytes, sizes: Array, folded_bytes: bytes, output: Array) -> int:
    """Write a line to `output` for each text: its folded words with single spaces between them. Return the size."""
    start = position = 0
    for row in range(len(sizes)):
        first_position, was_word = position, False
        for index in range(start, start + sizes[row]):
            output[np.uint64(position)] = byte = folded_bytes[np.uint64(content[np.uint64(index)])]
            position += (byte != _SPACE) | was_word
            was_word = byte != _SPACE
        position -= position > first_position and not was_word
        output[position] = _NEWLINE
        start, position = start + sizes[row], position + 1
    return position
