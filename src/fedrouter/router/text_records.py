"""What a decision records of its text, for the firm's client: the digest, and in the decision ID also the excerpt."""

from collections.abc import Sequence

import numpy as np

from fedrouter.embedders import Embedder
from fedrouter.embedders.excerpts import create_excerpts, find_questions_and_excerpts, write_hex_digits
from fedrouter.embedders.static import StaticEmbedder
from fedrouter.embedders.text_digest import compute_text_digests
from fedrouter.embedders.words import copy_bytes, join_texts
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.router.context import LABELS_OFFSET, LABELS_SIZE_OFFSET, TEXT_DIGEST_OFFSET

# The digest and the excerpt. In a packed context, each follows the labels on a line of its own.
TextRecord = tuple[int, bytes]

_NEWLINE, _DIGEST_DIGIT_COUNT = ord("\n"), 16


def embed_and_record(embedder: Embedder, texts: Sequence[str], vectors: Array) -> tuple[list[int], list[TextRecord]]:
    """Return the results of `embed_into` and `create_text_records`, which can share the filter and question search."""
    if isinstance(embedder, StaticEmbedder) and embedder.word_filter:
        dimension = embedder.embedding_space.dimension
        questions, excerpts = find_questions_and_excerpts(texts, dimension, embedder.word_filter)
        return embedder.embed_into(texts, vectors, questions), _add_digests(texts, excerpts)
    return embedder.embed_into(texts, vectors), create_text_records(texts, embedder)


def create_text_records(texts: Sequence[str], embedder: Embedder) -> list[TextRecord]:
    """An embedder without an allowlist gives no excerpt, because that would hold names."""
    word_filter = embedder.word_filter
    return _add_digests(texts, create_excerpts(texts, word_filter) if word_filter else [b""] * len(texts))


def _add_digests(texts: Sequence[str], excerpts: list[bytes]) -> list[TextRecord]:
    return list(zip(compute_text_digests(texts), excerpts, strict=True))


def write_text_records(contexts: Array, rows: Sequence[int], records: Sequence[TextRecord]) -> None:
    """Add `records` to those `rows` of the packed `contexts`, each of which must have room for its record."""
    digests, excerpts = zip(*records, strict=True)
    load_record_writing()(contexts, np.array(rows, np.int64), np.array(digests, np.uint64), *join_texts(excerpts))


def create_text_contexts(context: bytes, records: Sequence[TextRecord]) -> Array:
    """Return a row for each of `records`, with the packed `context`."""
    row = context + bytes(2 + _DIGEST_DIGIT_COUNT + max([len(excerpt) for _, excerpt in records]))
    contexts = np.ndarray((len(records), len(row)), np.uint8, bytearray(row) * len(records))
    write_text_records(contexts, range(len(records)), records)
    return contexts


@compile_inline
def _write_integer(output: Array, offset: int, value: int, size: int) -> None:
    for index in range(size):
        output[offset + index] = value >> 8 * index & 0xFF


@define_kernel((np.uint8, 2), (np.int64, 1), (np.uint64, 1), bytes, (np.int64, 1))
def load_record_writing(contexts: Array, rows: Array, digests: Array, excerpts: bytes, sizes: Array) -> None:
    start = 0
    for index in range(len(sizes)):
        context, digest, position = contexts[rows[index]], int(np.int64(digests[index])), LABELS_OFFSET
        for byte_index in range(4):
            position += int(np.int64(context[LABELS_SIZE_OFFSET + byte_index])) << 8 * byte_index
        context[position] = context[position + 1 + _DIGEST_DIGIT_COUNT] = _NEWLINE
        position = write_hex_digits(context, position + 1, digest, _DIGEST_DIGIT_COUNT) + 1
        position = copy_bytes(context, position, excerpts, start, start + sizes[index])
        start += sizes[index]
        _write_integer(context, TEXT_DIGEST_OFFSET, digest, 8)
        _write_integer(context, LABELS_SIZE_OFFSET, position - LABELS_OFFSET, 4)
