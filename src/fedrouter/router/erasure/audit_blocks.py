"""Runs of audit records, in which an erasure selects by label and sequence number before it decodes any query."""

import functools
import itertools
import os
from collections.abc import Callable, Iterator, Mapping
from io import FileIO
from typing import NamedTuple

import numpy as np

from fedrouter.formats.erasure_log import RecordSelection
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.router.audit.label_sets import LabelTable
from fedrouter.router.audit.reader import count_records, get_contexts, get_record_size, parse_records, read_records
from fedrouter.router.audit.records import get_text_digests, redact_records
from fedrouter.router.audit.segments import HEADER_SIZE, SegmentHeader, has_header, has_writer, read_header
from fedrouter.router.storage.log_files import redact_content

CHUNK_ROW_COUNT = 4096
# The index key of a record that a power loss has torn. The lower keys stand for the patterns that lack a label.
TORN_KEY = _FULLY_LABELED_PATTERN = 3


class AuditBlock(NamedTuple):
    """Records of one segment, with their ascending `sequences`. `write_content` takes an offset into `records`."""

    stream_id: str
    header: SegmentHeader
    sequences: Array
    records: Array
    is_intact: Array
    label_table: LabelTable
    write_content: Callable[[int, bytes], None]

    def get_label_values(self) -> Array:
        """Return a row each for the clients and the matters."""
        contexts = get_contexts(self.records)
        return np.stack([contexts["client"], contexts["matter"]])

    def format_ids(self, rows: Array) -> list[str]:
        return [f"{self.stream_id}-{sequence}" for sequence in self.sequences[rows].tolist()]

    def list_index_keys(self) -> list[int]:
        """Return the keys by which `list_selected_keys` finds this block."""
        values = self.get_label_values()
        patterns = _encode_patterns(*(values != 0))
        has_query = (self.records["query"][:, : self.header.dimension] != QUERY_ZERO_POINT).any(axis=1)
        has_query |= get_text_digests(self.records) != 0
        unlabeled_patterns = np.flatnonzero(np.bincount(patterns[has_query])[:_FULLY_LABELED_PATTERN])
        keys = {*values[values != 0].tolist(), *unlabeled_patterns.tolist()}
        return sorted(keys | {TORN_KEY} if self._list_torn_rows() else keys)

    def redact_rows(self, rows: Array) -> None:
        """`rows` ascend. Consecutive ones take one write."""
        records = redact_records(self.records[rows], self.header.dimension)
        records["checksum"] += ~self.is_intact[rows]  # A damaged record must not become valid.
        starts = np.flatnonzero(np.diff(rows, prepend=-2) != 1).tolist()
        for start, end in itertools.pairwise([*starts, len(rows)]):
            self.write_content(int(rows[start]) * records.itemsize, records[start:end].tobytes())

    def erase_torn_records(self) -> "AuditBlock":
        """Zero the records that begin in zeros. They can hold an erased query, and have no use."""
        if not (rows := self._list_torn_rows()):
            return self
        (records := self.records.copy()).view(np.uint8).reshape(len(records), -1)[rows] = 0
        for row in rows:
            self.write_content(row * records.itemsize, bytes(records.itemsize))
        return self._replace(records=records)

    def _list_torn_rows(self) -> list[int]:
        rows = np.flatnonzero(~self.is_intact & (self.records["checksum"] == 0)).tolist()
        return [row for row in rows if any(self.records[row].tobytes())]


def list_selected_keys(selection: RecordSelection, label_table: LabelTable) -> list[int]:
    """Return the label values and the encoded label patterns of `selection`."""
    set_ids = (value for value, members in label_table.items() if not selection.digests.isdisjoint(members))
    return [*selection.digests, *set_ids, *(int(_encode_patterns(*pattern)) for pattern in selection.label_patterns)]


def create_row_selector(selection: RecordSelection | None) -> Callable[[AuditBlock], Array]:
    """Return a function that gives the indices of a block's selected records."""
    if selection is None:
        return lambda block: np.arange(len(block.records))
    label_table: LabelTable | None = None
    keys = frozenset[int]()

    def select_rows(block: AuditBlock) -> Array:
        nonlocal label_table, keys
        if block.label_table is not label_table:
            label_table, keys = block.label_table, frozenset(list_selected_keys(selection, block.label_table))
        values = block.get_label_values()
        patterns = _encode_patterns(*(values != 0))
        is_selected = np.array([pattern in keys for pattern in range(_FULLY_LABELED_PATTERN + 1)])[patterns]
        for value in keys.intersection(values[values != 0].tolist()):
            is_selected |= (values == np.uint64(value)).any(axis=0)
        return np.flatnonzero(is_selected | selection.decision_ids.find_sequences(block.stream_id, block.sequences))

    return select_rows


def read_segment_blocks(
    file: FileIO, stream_id: str, is_writable: bool, label_table: LabelTable
) -> Iterator[AuditBlock]:
    """With `is_writable`, also zero the torn records, and a last one that is cut short."""
    if not has_header(file):
        return
    header, first_index = read_header(file), 0
    # A running writer raises `end_sequence` once it has stopped appending to the segment.
    is_finished = is_writable and (header.end_sequence > header.first_sequence or not has_writer(file))
    record_count = count_records(file, header)
    while True:
        records, is_intact = read_records(file, header, first_index, min(CHUNK_ROW_COUNT, record_count - first_index))
        write_content = functools.partial(_write_at, file, offset := HEADER_SIZE + first_index * records.itemsize)
        if not len(records):
            break
        sequences = header.first_sequence + first_index + np.arange(len(records))
        block = AuditBlock(stream_id, header, sequences, records, is_intact, label_table, write_content)
        yield block.erase_torn_records() if is_writable else block
        first_index += len(records)
    if is_finished and any(content := os.pread(file.fileno(), records.itemsize, offset)):
        write_content(0, bytes(len(content)))


def create_memory_block(
    stream_id: str, header: SegmentHeader, chunks: Mapping[int, bytes], label_table: LabelTable
) -> tuple[AuditBlock, bytearray]:
    """`chunks` are by their offsets after the header. Also return their joined content, which a redaction changes."""

    def write_content(offset: int, replacement: bytes) -> None:
        content[offset : offset + len(replacement)] = replacement

    content, record_size = bytearray().join(chunks.values()), get_record_size(header)
    parts = {
        start // record_size: parse_records(chunk, header, start // record_size) for start, chunk in chunks.items()
    }
    sequences = np.concatenate(
        [header.first_sequence + index + np.arange(len(part[1])) for index, part in parts.items()]
    )
    is_intact = np.concatenate([is_part_intact for _, is_part_intact in parts.values()])
    records = np.frombuffer(bytes(content), next(iter(parts.values()))[0].dtype)
    return AuditBlock(stream_id, header, sequences, records, is_intact, label_table, write_content), content


def _write_at(file: FileIO, block_offset: int, offset: int, content: bytes) -> None:
    redact_content(file, block_offset + offset, content)


def _encode_patterns(has_client: Array | bool, has_matter: Array | bool) -> Array:
    return np.asarray(np.add(has_client, np.multiply(has_matter, 2)))
