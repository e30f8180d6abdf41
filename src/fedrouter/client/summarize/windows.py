"""Cuts a log's batches into windows of a fixed size, so that no result depends on the reader's batches."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from fedrouter.client.identity.encoding import EncodedRows
from fedrouter.client.log_source import NOT_ROUTED, UNKNOWN_TIMESTAMP, UNKNOWN_TOKEN_COUNT, LogBatch
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.arrays import Array

# 32,768 rows at dimension 256.
_WINDOW_VALUE_COUNT = 1 << 23
# The int32 sums of this many fixed-point embeddings cannot overflow.
_MIN_WINDOW_ROW_COUNT, _MAX_WINDOW_ROW_COUNT = 8192, 32768


class Window(NamedTuple):
    """Consecutive rows, with the fields of LogBatch. Identifier hashes are None if no batch has them."""

    embedding_parts: list[Array]
    model_indices: Array
    quality: Array
    cost: Array
    timestamps_ms: Array
    input_tokens: Array
    cached_tokens: Array
    output_tokens: Array
    table_versions: Array
    is_feedback: Array
    is_excerpt: Array
    price_factors: Array
    task_hashes: Array
    word_digests: Array
    query_id_hashes: Array | None
    client_hashes: Array | None
    matter_hashes: Array | None
    text_hashes: Array | None
    text_digests: Array | None
    possible_label_rows: Array
    possible_label_hashes: Array
    previous_embeddings: Array | None
    # Replaces `embedding_parts` in a window that waits in memory, at half the size.
    encoded_rows: EncodedRows | None = None

    def get_sources(self) -> Array:
        """Return a number from 0 to 3 per row, for whether a table has routed it and whether it is feedback."""
        return np.asarray(2 * (self.table_versions != NOT_ROUTED) + self.is_feedback)


def get_window_row_count(dimension: int) -> int:
    return min(max(_WINDOW_VALUE_COUNT // dimension, _MIN_WINDOW_ROW_COUNT), _MAX_WINDOW_ROW_COUNT)


def read_windows(batches: Iterable[LogBatch], dimension: int) -> Iterator[Window]:
    """Yield full windows, and a shorter last one."""
    parts: list[tuple[LogBatch, slice]] = []
    free_count = row_count = get_window_row_count(dimension)
    for batch in batches:
        # The kernels do not check bounds.
        if batch.embeddings.shape != (shape := (len(batch.quality), dimension)):
            raise InvalidLogError(
                f"the log source yielded embeddings with shape={batch.embeddings.shape}, expected {shape}"
            )
        start = 0
        while start < len(batch.quality):
            end = min(start + free_count, len(batch.quality))
            parts.append((batch, slice(start, end)))
            free_count, start = free_count - (end - start), end
            if free_count == 0:
                yield _create_window(parts)
                parts, free_count = [], row_count
    if parts:
        yield _create_window(parts)


def _create_window(parts: list[tuple[LogBatch, slice]]) -> Window:
    def join_column(name: str, dtype: type[np.generic], default: int = 0) -> Array:
        columns = ((getattr(batch, name), rows) for batch, rows in parts)
        arrays = [np.full(r.stop - r.start, default, dtype) if c is None else c[r] for c, r in columns]
        return np.concatenate(arrays, dtype=dtype)

    def join_hashes(name: str) -> Array | None:
        return None if all(getattr(batch, name) is None for batch, _ in parts) else join_column(name, np.uint64)

    return Window(
        [batch.embeddings[rows] for batch, rows in parts],
        join_column("model_indices", np.int32),
        join_column("quality", np.float32),
        join_column("cost", np.float64),
        join_column("timestamps_ms", np.int64, UNKNOWN_TIMESTAMP),
        join_column("input_tokens", np.int64, UNKNOWN_TOKEN_COUNT),
        join_column("cached_tokens", np.int64, UNKNOWN_TOKEN_COUNT),
        join_column("output_tokens", np.int64, UNKNOWN_TOKEN_COUNT),
        join_column("table_versions", np.int64, NOT_ROUTED),
        join_column("is_feedback", np.bool_),
        join_column("is_excerpt", np.bool_),
        join_column("price_factors", np.float64),
        join_column("task_hashes", np.uint32),
        join_column("word_digests", np.uint32),
        join_hashes("query_id_hashes"),
        join_hashes("client_hashes"),
        join_hashes("matter_hashes"),
        join_hashes("text_hashes"),
        join_hashes("text_digests"),
        *_join_possible_labels(parts),
        _join_previous_embeddings(parts),
    )


def _join_previous_embeddings(parts: list[tuple[LogBatch, slice]]) -> Array | None:
    if all(batch.previous_embeddings is None for batch, _ in parts):
        return None
    return np.concatenate(
        [
            np.zeros_like(batch.embeddings[rows])
            if batch.previous_embeddings is None
            else batch.previous_embeddings[rows]
            for batch, rows in parts
        ]
    )


def _join_possible_labels(parts: list[tuple[LogBatch, slice]]) -> tuple[Array, Array]:
    row_parts, hash_parts, start = [np.empty(0, np.intp)], [np.empty(0, np.uint64)], 0
    for batch, rows in parts:
        if batch.possible_labels:
            label_rows, hashes = batch.possible_labels
            selection = slice(*label_rows.searchsorted([rows.start, rows.stop]))
            row_parts.append(label_rows[selection] - rows.start + start)
            hash_parts.append(hashes[selection])
        start += rows.stop - rows.start
    return np.concatenate(row_parts), np.concatenate(hash_parts)
