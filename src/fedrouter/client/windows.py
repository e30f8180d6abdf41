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


class Window(NamedTuple):
    """Consecutive rows. `columns` holds the other fields of LogBatch, with a default for each missing value."""

    rows: EncodedRows
    columns: dict[str, Array]


def read_windows(
    ledger: Ledger, batches: Iterable[LogBatch], buffer_count: int, executor: Executor | None
) -> Iterator[Window]:
    """Yield windows. The `buffer_count` latest ones are valid, including the one being read."""
    dimension = ledger.group_means.buffer.shape[1]
    row_count = min(max(_WINDOW_VALUE_COUNT // dimension, _MIN_WINDOW_ROW_COUNT), _MAX_WINDOW_ROW_COUNT)
    encoders = itertools.cycle(RowEncoder(ledger.origin.values, row_count, executor) for _ in range(buffer_count))
    parts = _split_batches(batches, row_count)
    for first_part in parts:
        columns: dict[str, list[Array]] = {}
        # An exhausted iterator drops its list, so the first batch is freed as early as the others.
        embeddings: Iterable[Array] = _read_window(itertools.chain(iter([first_part]), parts), columns)
        del first_part
        if not ledger.origin.count:
            embeddings = list(embeddings)
            ledger.origin.replace(compute_origin(embeddings))
        rows = next(encoders).encode_rows(embeddings)
        del embeddings
        yield Window(rows, {name: np.concatenate(values) for name, values in columns.items()})


class _Part(NamedTuple):
    batch: LogBatch
    rows: slice
    is_last: bool


def _split_batches(batches: Iterable[LogBatch], window_row_count: int) -> Iterator[_Part]:
    free_count = window_row_count
    for batch in batches:
        start = 0
        while start < len(batch.quality):
            end = min(start + free_count, len(batch.quality))
            free_count -= end - start
            yield _Part(batch, slice(start, end), is_last=free_count == 0)
            free_count, start = free_count or window_row_count, end


def _read_window(parts: Iterator[_Part], columns: dict[str, list[Array]]) -> Iterator[Array]:
    """Yield the embeddings of one window's parts, and append their other fields to `columns`."""
    for batch, rows, is_last in parts:
        for name in (field.name for field in fields(LogBatch) if field.name != "embeddings"):
            default = np.int64(UNKNOWN_TIMESTAMP) if name == "timestamps_ms" else np.uint64(0)
            values = getattr(batch, name)
            columns.setdefault(name, []).append(
                np.full(rows.stop - rows.start, default) if values is None else values[rows]
            )
        yield batch.embeddings[rows]
        if is_last:
            return
