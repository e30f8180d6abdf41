"""Reads records of the audit log, while its writers may be running."""

import bisect
import contextlib
import os
from io import FileIO
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidAuditLogError, InvalidInputError, NotFoundError
from fedrouter.formats.identifiers import DECISION_ID_PATTERN
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT
from fedrouter.policy.table.kernels import (
    DECISION_DTYPE,
    NO_MODEL,
    PARAMETER_DTYPE,
    RANK_BITS,
    RANKING_LENGTH,
    STATUS_NOT_FINITE,
    STATUS_ZERO_VECTOR,
    UNKNOWN_CACHED_TOKENS,
)
from fedrouter.router.audit.records import get_record_dtype, get_text_digests, load_record_check
from fedrouter.router.audit.segments import (
    HEADER_SIZE,
    PREALLOCATION_SIZE,
    Segment,
    SegmentHeader,
    SegmentState,
    has_header,
    has_writer,
    read_header,
)
from fedrouter.router.audit.source import SegmentSource, open_source
from fedrouter.router.context import CONTEXT_DTYPE

_SCAN_SIZE = 64 << 10


class AuditRecord(NamedTuple):
    """One decision. Its fields include one record each of PARAMETER_DTYPE, DECISION_DTYPE and CONTEXT_DTYPE."""

    header: SegmentHeader
    time_ms: int
    parameters: Any
    decision: Any
    context: Any
    query: NDArray[np.float32]
    text_digest: int


def get_record_size(header: SegmentHeader) -> int:
    return get_record_dtype(header.dimension, header.model_count, header.format_version).itemsize


def count_records(file: FileIO, header: SegmentHeader) -> int:
    """Return the number of whole records, without preallocated zeros and a record that the writer is still copying."""
    # In this order, a segment that has lost its writer has all its records.
    is_growing = header.end_sequence == header.first_sequence and has_writer(file)
    end = size = os.fstat(file.fileno()).st_size - HEADER_SIZE
    record_size = get_record_size(header)
    if header.format_version == 5 and header.state != SegmentState.OPEN:
        _check_record_size(file, header, size, record_size)
    if header.state != SegmentState.OPEN or size < PREALLOCATION_SIZE:
        return size // record_size
    while end > 0:
        start = max(end - _SCAN_SIZE, 0)
        if (content := os.pread(file.fileno(), end - start, HEADER_SIZE + start)) != bytes(len(content)):
            end = start + len(content.rstrip(b"\0"))
            break
        end = start
    count = min(-(-end // record_size), size // record_size)
    # A write proceeds in ascending order, so every record before the last is complete.
    return count - 1 if is_growing and count and not read_records(file, header, count - 1, 1)[1].any() else count


def _check_record_size(file: FileIO, header: SegmentHeader, size: int, expected_size: int) -> None:
    """The layout of version 5 changed before its release. A second record that starts elsewhere shows that."""
    count = header.end_sequence - header.first_sequence
    if count > 1 and size % count == 0 and (record_size := size // count) != expected_size:
        sequence = os.pread(file.fileno(), 4, HEADER_SIZE + record_size + 4)
        if sequence == ((header.first_sequence + 1) & 0xFFFFFFFF).to_bytes(4, "little"):
            raise InvalidAuditLogError(
                f"audit segment {file.name} has record_size={record_size}, expected {expected_size}, so no release has "
                "written it; use the build that wrote it, or delete it"
            )


def read_records(file: FileIO, header: SegmentHeader, first_index: int, max_count: int) -> tuple[Array, Array]:
    """Return up to `max_count` whole records, and whether each is intact."""
    dtype = get_record_dtype(header.dimension, header.model_count, header.format_version)
    content = os.pread(file.fileno(), max_count * dtype.itemsize, HEADER_SIZE + first_index * dtype.itemsize)
    return parse_records(content, header, first_index)


def parse_records(content: bytes, header: SegmentHeader, first_index: int) -> tuple[Array, Array]:
    dtype = get_record_dtype(header.dimension, header.model_count, header.format_version)
    records = np.frombuffer(content, dtype, len(content) // dtype.itemsize)
    words = records.view(np.uint32).reshape(len(records), dtype.itemsize // 4)
    is_intact = np.empty(len(records), np.bool_)
    load_record_check()((header.first_sequence + first_index) & 0xFFFFFFFF, words, is_intact)
    return records, is_intact


def find_unwritten_records(records: Array, is_intact: Array, dimension: int) -> Array:
    """Return whether each record begins or ends in zeros, as a block does that a power loss kept from the disk."""
    return np.asarray(~is_intact & ((records["checksum"] == 0) | (records["query"][:, dimension - 1] == 0)))


def find_erased_records(records: Array, dimension: int) -> Array:
    """Return whether each record holds the zero vector in place of its query, which only an erasure writes."""
    is_zero = (records["query"][:, :dimension] == QUERY_ZERO_POINT).all(axis=1)
    was_invalid = np.isin(records["decision"]["status"], (STATUS_NOT_FINITE, STATUS_ZERO_VECTOR))
    return np.asarray(is_zero & ~was_invalid & (records["parameters"]["ignores_embedding"] == 0))


def get_contexts(records: Array) -> Array:
    """Return a copy of the CONTEXT_DTYPE records, which are empty in format version 1."""
    return (
        records["context"].copy() if "context" in (records.dtype.names or ()) else np.zeros(len(records), CONTEXT_DTYPE)
    )


def get_parameters(records: Array) -> Array:
    """Return a copy of the PARAMETER_DTYPE records. Before format version 5, none limits the quality loss."""
    parameters = np.zeros(len(records), PARAMETER_DTYPE)
    parameters["max_quality_loss"] = parameters["max_length_loss"] = NO_QUALITY_LOSS_LIMIT
    parameters["cached_tokens"] = UNKNOWN_CACHED_TOKENS
    for name in records.dtype["parameters"].names or ():
        values = records["parameters"][name]
        parameters[name][tuple(map(slice, values.shape))] = values
    return parameters


def get_decisions(records: Array) -> Array:
    """Return a copy of the DECISION_DTYPE records. Before format version 5, a rank has one byte, and 255 is empty."""
    decisions = records["decision"].astype(DECISION_DTYPE)
    if records.dtype["decision"] != DECISION_DTYPE:
        ranks = np.arange(RANKING_LENGTH)
        models = decisions["ranking"][:, None] >> 8 * ranks & 255
        decisions["ranking"] = (np.where(models == 255, NO_MODEL, models) << RANK_BITS * ranks).sum(axis=1)
    return decisions


def get_queries(records: Array, dimension: int) -> NDArray[np.float32]:
    """Return the quantized queries, as embeddings that give the same decisions again."""
    return np.asarray(records["query"][:, :dimension].astype(np.float32, order="C") - np.float32(QUERY_ZERO_POINT))


def parse_decision_id(decision_id: str) -> tuple[str, int, str | None]:
    """Return the stream ID, the sequence number and, unless the ID is short, the token."""
    match = DECISION_ID_PATTERN.fullmatch(decision_id)
    if match is None:
        raise InvalidInputError("decision_id is malformed; it must start with 20 hexadecimal digits, '-' and a number")
    return match[1], int(match[2]), match[3]


def find_record(location: Path | SegmentSource, decision_id: str, segments: list[Segment] | None = None) -> AuditRecord:
    """Raise NotFoundError if another node made the decision, or its record was dropped or rotated out.

    `segments` are those of the decision's stream, if the caller has listed them.
    """
    stream_id, sequence, _ = parse_decision_id(decision_id)
    decision_id, source = f"{stream_id}-{sequence}", open_source(location)
    segments = source.list_segments(stream_id) if segments is None else segments
    index = bisect.bisect_right(segments, sequence, key=lambda segment: segment.first_sequence) - 1
    missing_error = NotFoundError(
        f"decision_id={decision_id} is not in this node's audit log: another node made it, or it is no longer kept"
        if isinstance(location, Path)
        else f"decision_id={decision_id} is not in the firm store: its node has not sent it, or it is no longer kept"
    )
    if index < 0 or sequence - segments[index].first_sequence >= 2**32:
        raise missing_error
    try:
        with source.open_segment(segments[index]) as file:
            if not has_header(file):
                raise missing_error
            header = read_header(file)
            records, is_intact = read_records(file, header, sequence - segments[index].first_sequence, 1)
    except FileNotFoundError:
        raise missing_error from None
    if not len(records) or find_unwritten_records(records, is_intact, header.dimension)[0]:
        raise missing_error
    if not is_intact[0]:
        raise InvalidAuditLogError(f"the audit record of decision_id={decision_id} is damaged")
    record = records[0]
    if record["decision"]["status"]:
        raise missing_error  # The request was refused, so this ID was never handed out.
    if find_erased_records(records, header.dimension)[0]:
        raise NotFoundError(f"the query of decision_id={decision_id} was erased", "erased")
    context, query = get_contexts(records)[0], get_queries(records, header.dimension)[0]
    parameters, decision = get_parameters(records)[0], get_decisions(records)[0]
    return AuditRecord(
        header, int(record["time_ms"]), parameters, decision, context, query, int(get_text_digests(records)[0])
    )


def find_start_time_ms(data_directory: Path, segments: list[Segment]) -> int:
    """Return the time of the first record in `segments`, which start with the least recently written, or 0."""
    for segment in segments:
        with contextlib.suppress(InvalidAuditLogError, OSError), FileIO(segment.get_path(data_directory)) as file:
            header = read_header(file)
            dtype = get_record_dtype(header.dimension, header.model_count, header.format_version)
            if len(content := os.pread(file.fileno(), dtype.itemsize, HEADER_SIZE)) == dtype.itemsize:
                return int(np.frombuffer(content, dtype)["time_ms"][0])
            return int(os.fstat(file.fileno()).st_mtime_ns // 1_000_000)
    return 0
