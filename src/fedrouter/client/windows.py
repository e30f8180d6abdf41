"""Cuts a log's batches into encoded windows of a fixed size, so that no result depends on the reader's batches."""

import itertools
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor
from dataclasses import fields
from typing import NamedTuple

import numpy as np

from fedrouter.client.encoding import EncodedRows, RowEncoder, compute_origin
from fedrouter.client.ledger import Array, Ledger
from fedrouter.client.log_source import UNKNOWN_TIMESTAMP, LogBatch

# 32,768 rows at dimension 256.
_WINDOW_VALUE_COUNT = 1 << 23
_MIN_WINDOW_ROW_COUNT, _MAX_WINDOW_ROW_COUNT = 8192, 32768

_Parts = list[tuple[LogBatch, slice]]


class Window(NamedTuple):
    """Consecutive rows. `columns` holds the other fields of LogBatch, with a default for each missing value."""

    rows: EncodedRows
    columns: dict[str, Array]


def read_windows(
    ledger: Ledger, batches: Iterable[LogBatch], reader: Executor | None, executor: Executor | None
) -> Iterator[Window]:
    """Yield windows, each valid until the next is requested. `reader` prepares the next one meanwhile."""
    windows = _encode_windows(ledger, batches, 2 if reader else 1, executor)
    if reader is None:
        yield from windows
        return
    future = reader.submit(next, windows, None)
    while (window := future.result()) is not None:
        future = reader.submit(next, windows, None)
        yield window


def _encode_windows(
    ledger: Ledger, batches: Iterable[LogBatch], buffer_count: int, executor: Executor | None
) -> Iterator[Window]:
    dimension = ledger.group_means.buffer.shape[1]
    row_count = min(max(_WINDOW_VALUE_COUNT // dimension, _MIN_WINDOW_ROW_COUNT), _MAX_WINDOW_ROW_COUNT)
    encoders = itertools.cycle(RowEncoder(ledger.origin.values, row_count, executor) for _ in range(buffer_count))
    for parts in _split_batches(batches, row_count):
        embeddings = [batch.embeddings[rows] for batch, rows in parts]
        if not ledger.origin.count:
            ledger.origin.replace(compute_origin(embeddings))
        window = Window(next(encoders).encode_rows(embeddings), _concatenate_columns(parts))
        # The reader's arrays are freed before the next ones are read.
        parts.clear()
        embeddings.clear()
        yield window


def _split_batches(batches: Iterable[LogBatch], window_row_count: int) -> Iterator[_Parts]:
    parts: _Parts = []
    free_count = window_row_count
    for batch in batches:
        start = 0
        while start < len(batch.quality):
            end = min(start + free_count, len(batch.quality))
            parts.append((batch, slice(start, end)))
            free_count, start = free_count - (end - start), end
            if free_count == 0:
                yield parts
                parts, free_count = [], window_row_count
    if parts:
        yield parts


def _concatenate_columns(parts: _Parts) -> dict[str, Array]:
    columns = {}
    for name in (field.name for field in fields(LogBatch) if field.name != "embeddings"):
        default = np.int64(UNKNOWN_TIMESTAMP) if name == "timestamps_ms" else np.uint64(0)
        columns[name] = np.concatenate(
            [
                np.full(rows.stop - rows.start, default) if (values := getattr(batch, name)) is None else values[rows]
                for batch, rows in parts
            ]
        )
    return columns
