"""Reads the segments of a log that changed since the ledger's latest pass."""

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
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec


class LogRead:
    """One read of `source`. Call `drop_departed_rows`, append a row for each one of `batches`, and call `finish`."""

    def __init__(self, header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec], next_id: int = 0) -> None:
        assert header.embedding_space is not None
        # Models that have left the pool are still read: otherwise their queries would seem to have left the log.
        header.models += [model.name for model in pool if model.name not in header.models]
        self.listing = _list_segments(header, source, pool, header.embedding_space)
        self.changes = self.listing.find_changes(header.segments, next_id)
        self._row_counts: Counter[int] = Counter()
        # Those of the segments that are read, for a partial ledger.
        self.excluded_queries: list[ExcludedQueries] | None = None
        self.batches = self._read_batches(source, header.models, header.embedding_space)

    def _read_batches(self, source: LogSource, models: Sequence[str], space: EmbeddingSpace) -> Iterator[LogBatch]:
        if isinstance(source, SegmentedLogSource):
            pairs = source.read_segments(models, space, self.changes.unread)
        else:
            pairs = ((0, batch) for batch in source.read_batches(models, space))
        for index, batch in pairs:
            self._row_counts[self.changes.unread[index].segment_id] += len(batch.quality)
            yield batch

    def drop_departed_rows(self, ledger: Ledger) -> None:
        continued = (record for record in self.changes.unread.values() if record.size)
        kept_ids = [record.segment_id for record in (*self.changes.unchanged, *continued)]
        if not (is_kept := np.isin(ledger.rows.values["segment"], kept_ids)).all():
            ledger.rows.replace(ledger.rows.values[is_kept])

    def finish(self, ledger: Ledger) -> None:
        segment_ids = np.repeat(list(self._row_counts), list(self._row_counts.values()))
        ledger.rows.values["segment"][ledger.rows.count - len(segment_ids) :] = segment_ids
        ledger.header.segments = self.changes.unchanged + self.listing.complete_records(self.changes.unread)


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
