"""Finds the segments of a log that changed since the ledger's latest pass."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import xxhash

from fedrouter.client.ledger.state import Ledger, LedgerHeader, LedgerSegment, get_bytes
from fedrouter.client.log_source import (
    LogBatch,
    LogSource,
    MutableLogSource,
    SegmentedLogSource,
    list_free_periods,
    set_model_pool,
)
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec

# Replaces the fingerprint of a segment that changed while it was read. No content has it, so the rows are read again.
_UNKNOWN_FINGERPRINT = b""


class _NewSegments:
    """The indices of the first segment with each unknown fingerprint. A second copy adds no information.

    Fingerprints are taken only as needed, so a first pass hashes later segments while it reads earlier ones.
    """

    def __init__(self, fingerprints: Iterable[bytes], known_fingerprints: set[bytes]) -> None:
        self._pending, self._seen = iter(fingerprints), set(known_fingerprints)
        self._fingerprints: list[bytes | None] = []

    def __contains__(self, index: object) -> bool:
        assert isinstance(index, int)
        self._take_fingerprints(max(index + 1 - len(self._fingerprints), 0))
        return self._fingerprints[index] is not None

    def list_fingerprints(self) -> dict[int, bytes]:
        self._take_fingerprints(None)
        return {index: fingerprint for index, fingerprint in enumerate(self._fingerprints) if fingerprint}

    def _take_fingerprints(self, count: int | None) -> None:
        for fingerprint in itertools.islice(self._pending, count):
            self._fingerprints.append(None if fingerprint in self._seen else fingerprint)
            self._seen.add(fingerprint)


def read_changed_segments(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace
) -> Iterator[LogBatch]:
    """Forget the rows of segments that have left the log now, and return the batches of the new segments."""
    header = ledger.header
    if not isinstance(source, SegmentedLogSource):
        _keep_segments(ledger, set())
        return source.read_batches(header.models, space)
    fingerprints = _compute_fingerprints(header, source, pool, space)
    fingerprints = list(fingerprints) if header.segments else fingerprints
    _keep_segments(ledger, set(fingerprints) if header.segments else set())
    new_segments = _NewSegments(fingerprints, {segment.fingerprint for segment in header.segments})

    def read_batches() -> Iterator[LogBatch]:
        row_counts: Counter[int] = Counter()
        for index, batch in source.read_segments(header.models, space, new_segments):
            row_counts[index] += len(batch.quality)
            yield batch
        new_fingerprints = new_segments.list_fingerprints()
        changed_indices = source.find_changed_segments() if isinstance(source, MutableLogSource) else set()
        header.segments += [
            LedgerSegment(_UNKNOWN_FINGERPRINT if index in changed_indices else value, row_counts[index])
            for index, value in new_fingerprints.items()
        ]

    return read_batches()


def is_log_unchanged(header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace) -> bool:
    """Return whether the content and import settings of `source` are known to be those of the latest pass."""
    known_fingerprints = {segment.fingerprint for segment in header.segments}
    return isinstance(source, SegmentedLogSource) and known_fingerprints == set(
        _compute_fingerprints(header, source, pool, space)
    )


def register_free_models(header: LedgerHeader, source: LogSource, pool: Sequence[ModelSpec]) -> None:
    """Have `source` read a free model's rows also after its retirement. Otherwise they would seem to be deleted."""
    header.free_models = sorted({*header.free_models, *(model.name for model in pool if any(list_free_periods(model)))})
    set_model_pool(source, [ModelSpec(name, input_price=0, output_price=0) for name in header.free_models])


def _compute_fingerprints(
    header: LedgerHeader, source: SegmentedLogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace
) -> Iterable[bytes]:
    context = msgspec.json.encode(header.models)
    register_free_models(header, source, pool)
    parts = source.list_segments(header.models, space, in_background=not header.segments)
    return (xxhash.xxh3_128_digest(context + part) for part in parts)


def _keep_segments(ledger: Ledger, fingerprints: set[bytes]) -> None:
    rows, kept_segments, source_start, kept_count = ledger.rows.values, [], 0, 0
    for segment in ledger.header.segments:
        if segment.fingerprint in fingerprints:
            if kept_count != source_start:
                get_bytes(rows[kept_count:][: segment.row_count])[:] = get_bytes(
                    rows[source_start:][: segment.row_count]
                )
            kept_segments.append(segment)
            kept_count += segment.row_count
        source_start += segment.row_count
    ledger.header.segments, ledger.rows.count = kept_segments, kept_count
