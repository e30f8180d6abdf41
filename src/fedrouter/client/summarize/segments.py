"""Reads the segments of a log that changed since the ledger's latest pass."""

import math
import secrets
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np

from fedrouter.client.ledger.state import Ledger, LedgerHeader
from fedrouter.client.log_source import (
    ExcludedQueries,
    LogBatch,
    LogSource,
    SegmentedLogSource,
    list_free_periods,
    set_model_pool,
)
from fedrouter.client.segments import SegmentListing
from fedrouter.client.summarize.windows import Window, get_window_row_count, read_windows
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec


class LogRead:
    """One read of `source`. Call `drop_departed_rows`, append a row for each one of `windows`, and call `finish`.

    After `start_step`, `windows` ends early, and these calls repeat until the read `is_complete`.
    """

    def __init__(self, header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec], next_id: int = 0) -> None:
        assert header.embedding_space is not None
        # Models that have left the pool are still read: otherwise their queries would seem to have left the log.
        header.models += [model.name for model in pool if model.name not in header.models]
        self.listing = _list_segments(header, source, pool, header.embedding_space)
        self.changes = self.listing.find_changes(header.segments, next_id)
        self._row_counts: Counter[int] = Counter()
        # Those of the segments that are read, for a partial ledger.
        self.excluded_queries: list[ExcludedQueries] | None = None
        dimension, batches = (
            header.embedding_space.dimension,
            self._read_batches(source, header.models, header.embedding_space),
        )
        self._source_windows, self._window_row_count = read_windows(batches, dimension), get_window_row_count(dimension)
        self._next_window: Window | None = None
        self.finished_row_count = self._yielded_row_count = 0
        # The values of `Window.get_sources` in the finished steps, and in all rows so far.
        self.finished_sources, self._sources, self.is_complete = set[int](), set[int](), False
        self.start_step(None)

    def start_step(self, max_row_count: int | None) -> None:
        """Let `windows` yield the next `max_row_count` rows, rounded up to whole windows, and a shorter last one."""
        self.max_row_count, self.windows = max_row_count, self._read_step(max_row_count or math.inf)

    @property
    def pending_row_count(self) -> int:
        """The number of rows that `windows` has yielded since `finish`."""
        return self._yielded_row_count - self.finished_row_count

    def _read_step(self, max_row_count: float) -> Iterator[Window]:
        while window := self._next_window or next(self._source_windows, None):
            if self.pending_row_count >= max_row_count and len(window.cost) == self._window_row_count:
                self._next_window = window
                return
            self._next_window, self._yielded_row_count = None, self._yielded_row_count + len(window.cost)
            self._sources.update(np.flatnonzero(np.bincount(window.get_sources())).tolist())
            yield window
        self.is_complete = True

    def _read_batches(self, source: LogSource, models: Sequence[str], space: EmbeddingSpace) -> Iterator[LogBatch]:
        if isinstance(source, SegmentedLogSource):
            pairs = source.read_segments(models, space, self.changes.unread)
        else:
            pairs = ((0, batch) for batch in source.read_batches(models, space))
        for index, batch in pairs:
            self._row_counts[self.changes.unread[index].segment_id] += len(batch.quality)
            yield batch

    def drop_departed_rows(self, ledger: Ledger) -> None:
        continued = (record for record in self.changes.unread.values() if record.size or self.finished_row_count)
        kept_ids = [record.segment_id for record in (*self.changes.unchanged, *continued)]
        if not (is_kept := np.isin(ledger.rows.values["segment"], kept_ids)).all():
            ledger.rows.replace(ledger.rows.values.compress(is_kept))

    def finish(self, ledger: Ledger) -> None:
        bounds = np.cumsum([0, *self._row_counts.values()]).clip(self.finished_row_count, self._yielded_row_count)
        segment_ids, unread = np.repeat(list(self._row_counts), np.diff(bounds)), self.changes.unread
        ledger.rows.values["segment"][ledger.rows.count - len(segment_ids) :] = segment_ids
        records = self.listing.complete_records(unread) if self.is_complete else list(unread.values())
        ledger.header.segments, self.finished_row_count = self.changes.unchanged + records, self._yielded_row_count
        self.finished_sources = set(self._sources)


def is_log_unchanged(header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace) -> bool:
    """Return whether the content and import settings of `source` are known to be those of the latest pass."""
    changes = _list_segments(header, source, pool, space).find_changes(header.segments)
    return not (changes.unread or changes.departed_ids)


def register_free_models(header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec]) -> None:
    """Have `source` read a free model's rows also after its retirement. Otherwise they would seem to be deleted."""
    header.free_models = sorted({*header.free_models, *(model.name for model in pool if any(list_free_periods(model)))})
    set_model_pool(source, [ModelSpec(name, input_price=0, output_price=0) for name in header.free_models])


def _list_segments(
    header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace
) -> SegmentListing:
    """Any other source is one segment that has always changed."""
    if not isinstance(source, SegmentedLogSource):
        return SegmentListing([secrets.token_bytes(16)], header.models)
    register_free_models(header, source, pool)
    return source.list_segments(header.models, space)
