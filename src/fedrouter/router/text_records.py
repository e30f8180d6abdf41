"""What a decision records of its text, for the firm's client: the digest, and in the decision ID also the excerpt."""

import struct
from collections.abc import Iterable, Sequence

import numpy as np

from fedrouter.embedders import Embedder
from fedrouter.embedders.excerpts import create_excerpts
from fedrouter.embedders.question import filter_samples
from fedrouter.embedders.static import StaticEmbedder
from fedrouter.embedders.text_digest import compute_text_digests
from fedrouter.embedders.words import FilteredTexts
from fedrouter.numerics.arrays import Array
from fedrouter.router.context import LABELS_OFFSET, LABELS_SIZE_OFFSET, TEXT_DIGEST_OFFSET

# The digest, and what follows the labels in a packed context.
TextRecord = tuple[int, bytes]

_unpack_size, _pack_fields = struct.Struct("<I").unpack_from, struct.Struct("<QI").pack_into


def embed_and_record(embedder: Embedder, texts: Sequence[str], vectors: Array) -> tuple[list[int], list[TextRecord]]:
    """Return the results of `embed_into` and `create_text_records`, which can share one pass of the name filter."""
    if isinstance(embedder, StaticEmbedder) and embedder.word_filter:
        filtered = filter_samples(texts, embedder.word_filter)
        return embedder.embed_into(texts, vectors, filtered), create_text_records(texts, embedder, filtered)
    return embedder.embed_into(texts, vectors), create_text_records(texts, embedder)


def create_text_records(
    texts: Sequence[str], embedder: Embedder, filtered: FilteredTexts | None = None
) -> list[TextRecord]:
    """An embedder without an allowlist gives no excerpt, because that would hold names."""
    excerpts = create_excerpts(texts, embedder.word_filter, filtered) if embedder.word_filter else [b""] * len(texts)
    pairs = zip(compute_text_digests(texts), excerpts, strict=True)
    return [(pair[0], b"\n%016x\n%b" % pair) for pair in pairs]


def write_text_records(contexts: Array, rows: Iterable[int], records: Sequence[TextRecord]) -> None:
    """Add `records` to those `rows` of the packed `contexts`."""
    content, row_size = contexts.data.cast("B"), contexts.shape[1]
    for row, (digest, suffix) in zip(rows, records, strict=True):
        start = row * row_size
        (size,) = _unpack_size(content, start + LABELS_SIZE_OFFSET)
        _pack_fields(content, start + TEXT_DIGEST_OFFSET, digest, size + len(suffix))
        start += LABELS_OFFSET + size
        content[start : start + len(suffix)] = suffix


def create_text_contexts(context: bytes, records: Sequence[TextRecord]) -> Array:
    """Return a row for each of `records`, with the packed `context`."""
    row = context + bytes(max(len(suffix) for _, suffix in records))
    contexts = np.frombuffer(bytearray(row) * len(records), np.uint8).reshape(len(records), -1)
    write_text_records(contexts, range(len(records)), records)
    return contexts
