"""Reads records of the audit log, while its writers may be running."""

import os
import re
from io import FileIO
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidAuditLogError, InvalidInputError, NotFoundError
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.router.audit.records import get_record_dtype, load_record_check
from fedrouter.router.audit.segments import HEADER_SIZE, SegmentHeader, has_header, list_segments, read_header

_DECISION_ID_PATTERN = re.compile(r"([0-9a-f]{20})-(0|[1-9][0-9]{0,17})")


class AuditRecord(NamedTuple):
    """One decision. `parameters` and `decision` are records of the kernel's PARAMETER_DTYPE and DECISION_DTYPE."""

    header: SegmentHeader
    time_ms: int
    parameters: Any
    decision: Any
    query: NDArray[np.float32]


def read_records(file: FileIO, header: SegmentHeader, first_index: int, max_count: int) -> tuple[Array, Array]:
    """Return up to `max_count` whole records, and whether each is intact."""
    dtype = get_record_dtype(header.dimension)
    content = os.pread(file.fileno(), max_count * dtype.itemsize, HEADER_SIZE + first_index * dtype.itemsize)
    records = np.frombuffer(content, dtype, len(content) // dtype.itemsize)
    words = records.view(np.uint32).reshape(len(records), dtype.itemsize // 4)
    is_intact = np.empty(len(records), np.bool_)
    load_record_check()((header.first_sequence + first_index) & 0xFFFFFFFF, words, is_intact)
    return records, is_intact


def find_unwritten_records(records: Array, is_intact: Array, dimension: int) -> Array:
    """Return whether each record begins or ends in zeros, as a block does that a power loss kept from the disk."""
    return np.asarray(~is_intact & ((records["checksum"] == 0) | (records["query"][:, dimension - 1] == 0)))


def find_erased_records(records: Array, dimension: int) -> Array:
    """Return whether each record has a decision for the zero vector, which only an erasure writes."""
    is_zero = (records["query"][:, :dimension] == QUERY_ZERO_POINT).all(axis=1)
    return np.asarray(is_zero & (records["decision"]["status"] == 0))


def get_queries(records: Array, dimension: int) -> NDArray[np.float32]:
    """Return the quantized queries, as embeddings that give the same decisions again."""
    return np.asarray(records["query"][:, :dimension].astype(np.float32, order="C") - np.float32(QUERY_ZERO_POINT))


def find_record(data_directory: Path, decision_id: str) -> AuditRecord:
    """Raise NotFoundError if another node made the decision, or its record was dropped or rotated out."""
    match = _DECISION_ID_PATTERN.fullmatch(decision_id)
    if match is None:
        raise InvalidInputError("decision_id is malformed, expected 20 hexadecimal digits, '-' and a number")
    sequence = int(match[2])
    segments = [segment for segment in list_segments(data_directory, match[1]) if segment.first_sequence <= sequence]
    missing_error = NotFoundError(
        f"decision_id={decision_id} is not in this node's audit log: another node made it, or it is no longer kept"
    )
    if not segments or sequence - segments[-1].first_sequence >= 2**32:
        raise missing_error
    try:
        with FileIO(segments[-1].get_path(data_directory)) as file:
            if not has_header(file):
                raise missing_error
            header = read_header(file)
            records, is_intact = read_records(file, header, sequence - segments[-1].first_sequence, 1)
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
        raise NotFoundError(f"the query of decision_id={decision_id} was erased")
    query = get_queries(records, header.dimension)[0]
    return AuditRecord(header, int(record["time_ms"]), record["parameters"], record["decision"], query)
