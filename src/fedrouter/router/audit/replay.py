"""`audit replay`: recomputes every recorded decision from the signed tables, and finds the gaps of the log."""

import itertools
from collections.abc import Callable, Iterable
from io import FileIO
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import StoreUnavailableError
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table import kernels
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.reader import (
    count_records,
    find_erased_records,
    find_unwritten_records,
    get_decisions,
    get_parameters,
    get_queries,
    read_records,
)
from fedrouter.router.audit.segments import (
    Segment,
    SegmentHeader,
    SegmentState,
    has_header,
    read_header,
)
from fedrouter.router.audit.source import SegmentSource, open_source
from fedrouter.router.state.table_loader import ErasedBlendError

_CHUNK_RECORD_COUNT = 4096
_MAX_LISTED_ID_COUNT = 20
_RAW_DTYPE = np.dtype((np.void, kernels.DECISION_DTYPE.itemsize))

# `SegmentHeader.get_table_key()` -> the table as it was served.
TableSource = Callable[[int, str, int], RoutingTable]
GapCause = Literal["rotated", "dropped", "erased", "crash"]


class Gap(msgspec.Struct, frozen=True):
    """Decisions without a record, from `first_sequence` on. `count` is None if it cannot be known.

    `rotated`: older than the size limit or the retention keeps. `dropped`: not written, or deleted from the middle.
    `erased`: `client erase` has removed the query, or the blend that the decision used.
    `crash`: the writer did not close the stream. A killed process loses no record, but a power loss or a
    lost disk can.
    """

    stream_id: str
    first_sequence: int
    count: int | None
    cause: GapCause


class ReplayReport(msgspec.Struct):
    """`failed_decision_ids` names the first of the mismatched and damaged records."""

    is_verified: bool = False
    replayed_count: int = 0
    mismatch_count: int = 0
    damaged_count: int = 0
    table_versions: list[int] = []
    failed_decision_ids: list[str] = []
    errors: list[str] = []
    gaps: list[Gap] = []


def replay_log(location: Path | SegmentSource, load_table: TableSource) -> ReplayReport:
    report, source = ReplayReport(), open_source(location)
    for _, segments in itertools.groupby(source.list_segments(), lambda segment: segment.stream_id):
        _replay_stream(source, segments, load_table, report)
    kept_ids = {segment.stream_id for segment in source.list_segments()}
    report.gaps += [
        Gap(stream_id, 0, None, "rotated") for stream_id in sorted(source.list_rotated_streams() - kept_ids)
    ]
    report.table_versions = sorted(set(report.table_versions))
    report.is_verified = not (report.mismatch_count or report.damaged_count or report.errors)
    return report


def _replay_stream(
    source: SegmentSource, segments: Iterable[Segment], load_table: TableSource, report: ReplayReport
) -> None:
    next_sequence, header, is_running, is_torn = 0, None, False, False
    has_start = False  # A process that starts on a full disk leaves an empty first segment.
    last_segment: Segment | None = None
    for segment in segments:
        previous_segment, last_segment = last_segment, segment
        try:
            with source.open_segment(segment) as file:
                if is_torn := not has_header(file):
                    is_running = is_running or source.has_writer(file)
                    has_start |= segment.first_sequence == 0
                    continue
                is_running, is_first = source.has_writer(file), header is None and not has_start
                header = read_header(file)
                if (count := segment.first_sequence - next_sequence) > 0:
                    # A running node may have rotated out further segments, which takes the previous one too.
                    is_rotated = is_first or previous_segment not in (None, *source.list_segments(segment.stream_id))
                    cause: GapCause = "rotated" if is_rotated else "dropped"
                    report.gaps.append(Gap(segment.stream_id, next_sequence, count, cause))
                next_sequence = max(segment.first_sequence, header.end_sequence)
                next_sequence = segment.first_sequence + _replay_segment(file, segment, header, load_table, report)
        except FileNotFoundError:
            continue  # The running node has rotated it out since the listing.
        except StoreUnavailableError:
            raise
        except FedRouterError as error:
            report.errors.append(str(error))
    if header is not None and header.end_sequence > next_sequence:
        report.gaps.append(Gap(segment.stream_id, next_sequence, header.end_sequence - next_sequence, "dropped"))
        next_sequence = header.end_sequence
    state = header and header.state
    if header is None and has_start and not is_running:
        report.gaps.append(Gap(segment.stream_id, 0, None, "dropped"))
    elif (is_torn or state == SegmentState.OPEN) and not is_running:
        report.gaps.append(Gap(segment.stream_id, next_sequence, None, "crash"))
    elif state == SegmentState.ROTATED and source.list_segments(segment.stream_id)[-1:] == [segment]:
        report.gaps.append(Gap(segment.stream_id, next_sequence, None, "dropped"))


def _replay_segment(
    file: FileIO, segment: Segment, header: SegmentHeader, load_table: TableSource, report: ReplayReport
) -> int:
    """Return the record count."""
    total_count = count_records(file, header)
    try:
        table = load_table(*header.get_table_key())
    except ErasedBlendError:
        report.gaps.append(Gap(segment.stream_id, segment.first_sequence, total_count, "erased"))
        return total_count
    expected = table.embedding_space.dimension, segment.first_sequence, header.model_count and len(table.models)
    if (header.dimension, header.first_sequence, header.model_count) != expected:
        raise FedRouterError(f"the header of audit segment {file.name} contradicts its name or its table")
    record_count = 0
    while True:
        records, is_intact = read_records(
            file, header, record_count, min(_CHUNK_RECORD_COUNT, total_count - record_count)
        )
        if not len(records):
            return record_count
        recorded = get_decisions(records)
        # A query with NaN has no quantized form, and is recorded as the zero vector.
        recorded["status"][recorded["status"] == kernels.STATUS_NOT_FINITE] = kernels.STATUS_ZERO_VECTOR
        _, replayed = table.decide(get_queries(records, header.dimension), get_parameters(records))
        is_erased = is_intact & find_erased_records(records, header.dimension)
        is_mismatch = is_intact & ~is_erased & (recorded.view(_RAW_DTYPE) != replayed.view(_RAW_DTYPE))
        is_unwritten = find_unwritten_records(records, is_intact, header.dimension)
        is_damaged = ~is_intact & ~is_unwritten
        report.table_versions.append(table.version)
        report.replayed_count += int((is_intact & ~is_erased).sum())
        report.mismatch_count += int(is_mismatch.sum())
        report.damaged_count += int(is_damaged.sum())
        indices = np.flatnonzero(is_mismatch | is_damaged)[: _MAX_LISTED_ID_COUNT - len(report.failed_decision_ids)]
        first_sequence = segment.first_sequence + record_count
        report.failed_decision_ids += [f"{segment.stream_id}-{first_sequence + index}" for index in indices.tolist()]
        masks: dict[GapCause, Array] = {"crash": is_unwritten, "erased": is_erased}
        for cause, is_gap in masks.items():
            for start, end in np.flatnonzero(np.diff(is_gap, prepend=False, append=False)).reshape(-1, 2).tolist():
                report.gaps.append(Gap(segment.stream_id, first_sequence + start, end - start, cause))
        record_count += len(records)
