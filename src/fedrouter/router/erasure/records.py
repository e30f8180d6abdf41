"""The audit log and the feedback as erasable stores.

Both are overwritten in place, so a running writer keeps its offsets.
"""

import abc
import contextlib
import fcntl
import itertools
import os
from collections.abc import Callable, Iterator
from io import FileIO
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.firm_store import grades
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches
from fedrouter.formats.identifiers import (
    HASH_PREFIX,
    Identifier,
    IdentifierKind,
    hash_identifier,
    hash_short_decision_ids,
    parse_hash,
)
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.router.audit.label_sets import LabelTable, get_label_value, parse_label
from fedrouter.router.audit.reader import get_contexts, get_queries, get_record_size, read_records
from fedrouter.router.audit.records import get_text_digests, load_checksum_update
from fedrouter.router.audit.segments import HEADER_SIZE, Segment, has_header, has_writer, read_header
from fedrouter.router.audit.source import SegmentSource, open_source
from fedrouter.router.feedback.files import list_feedback_files
from fedrouter.router.state.locks import hold_lock
from fedrouter.router.storage.log_files import open_log_file, redact_content

# Embeddings [n, dimension] -> whether each is an erased query.
QueryFilter = Callable[[NDArray[np.float32]], NDArray[np.bool_]]

LABEL_KINDS: tuple[IdentifierKind, ...] = ("client", "matter")
CHUNK_ROW_COUNT = 4096


class _StoredRow(msgspec.Struct, frozen=True, gc=False):
    query_id: str
    embedding: bytes
    client: str | None = None
    matter: str | None = None
    text_digest: str | None = None


class RecordChunk(NamedTuple):
    """Records of one file. `label_values` has a row for each of LABEL_KINDS, and `label_table` explains its values.

    A calibration row is no decision. It has the query ID of the firm's log, which other queries may reuse.
    """

    decision_ids: list[str]
    id_digests: NDArray[np.uint64]
    is_decision: NDArray[np.bool_]
    label_values: NDArray[np.uint64]
    label_table: LabelTable
    embeddings: NDArray[np.float32]
    redact_record: Callable[[int], None]
    text_digests: NDArray[np.uint64]  # 0 for a record without one.

    def find_erased(self, entry: ErasureEntry) -> NDArray[np.bool_]:
        """Return which records belong to `entry`, and still have a query or a label.

        An untyped digest matches no label: it may be another kind's, and the record would be lost for good.
        """
        is_erased = _find_values(self.id_digests, _select_digests(entry, "query_id"))
        linked_digests = entry.decision_digests | _select_digests(entry, "untyped")
        is_erased |= self.is_decision & _find_values(self.id_digests, linked_digests)
        for kind, values in zip(LABEL_KINDS, self.label_values, strict=True):
            digests = _select_digests(entry, kind)
            set_ids = {value for value, members in self.label_table.items() if not digests.isdisjoint(members)}
            is_erased |= _find_values(values, digests | set_ids)
        is_erased[is_erased] = self.label_values[:, is_erased].any(axis=0) | self.embeddings[is_erased].any(axis=1)
        return is_erased

    def list_identifiers(self, is_selected: Array) -> set[Identifier]:
        identifiers = {Identifier("query_id", digest) for digest in self.id_digests[is_selected].tolist()}
        for kind, values in zip(LABEL_KINDS, self.label_values, strict=True):
            for value in set(values[is_selected].tolist()):
                identifiers.update(Identifier(kind, digest) for digest in self.label_table.get(value, [value]))
        return identifiers


def find_other_labels(entry: ErasureEntry, has_client: Array, has_matter: Array) -> NDArray[np.bool_]:
    """Return whether the labels of each record, if none is erased, set it apart from each kind that `entry` names.

    Any label sets it apart from a query ID. Its decision ID does not, because a firm's log has its own IDs.
    """
    masks, kinds = {"client": has_client, "matter": has_matter}, {kind for kind, _ in entry.identifiers}
    return np.asarray(np.all([masks.get(kind, has_client | has_matter) for kind in kinds], axis=0))


class RecordStore(abc.ABC):
    """Implements ErasableStore. `select_more` names further records of an erasure, which no entry can identify."""

    name: str

    def __init__(self, select_more: Callable[[RecordChunk], Array] | None = None) -> None:
        self.select_more = select_more

    @abc.abstractmethod
    def read_chunks(self, is_writable: bool = False) -> Iterator[RecordChunk]:
        """With `is_writable`, also blank the torn records, which can hold an erased query and have no use."""

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        record_count, identifiers, decision_digests = 0, set[Identifier](), set[int]()
        for chunk in self.read_chunks():
            is_erased = self._select_records(chunk, entry)
            record_count += int(is_erased.sum())
            identifiers |= chunk.list_identifiers(is_erased) & entry.identifiers
            decision_digests.update(chunk.id_digests[is_erased & chunk.is_decision].tolist())
        return StoreMatches(record_count, frozenset(identifiers), frozenset(decision_digests))

    def read_embeddings(self, entry: ErasureEntry) -> Iterator[NDArray[np.float32]]:
        for chunk in self.read_chunks():
            embeddings = chunk.embeddings[chunk.find_erased(entry)]
            if (has_query := embeddings.any(axis=1)).any():
                yield embeddings[has_query]

    def redact_records(self, entry: ErasureEntry) -> int:
        record_count = 0
        for chunk in self.read_chunks(is_writable=True):
            for index in np.flatnonzero(self._select_records(chunk, entry)).tolist():
                chunk.redact_record(index)
                record_count += 1
        return record_count

    def _select_records(self, chunk: RecordChunk, entry: ErasureEntry) -> NDArray[np.bool_]:
        return np.asarray(chunk.find_erased(entry) | (self.select_more(chunk) if self.select_more else False))


class FeedbackStore(RecordStore):
    """A redacted row is blank."""

    name = "feedback"

    def __init__(self, data_directory: Path, select_more: Callable[[RecordChunk], Array] | None = None) -> None:
        super().__init__(select_more)
        self._data_directory = data_directory

    def read_chunks(self, is_writable: bool = False) -> Iterator[RecordChunk]:
        for path in list_feedback_files(self._data_directory):
            with contextlib.suppress(FileNotFoundError), open_log_file(path, is_writable) as file:
                # Waits for a writer that has not seen the entry.
                fcntl.flock(file, fcntl.LOCK_SH)
                fcntl.flock(file, fcntl.LOCK_UN)
                for _, entries in itertools.groupby(_read_rows(path), lambda entry: len(entry[0].embedding)):
                    while chunk_entries := list(itertools.islice(entries, CHUNK_ROW_COUNT)):
                        yield _create_file_chunk(file, chunk_entries)
                if is_writable:
                    _erase_torn_rows(path, file)


class GradeStore(RecordStore):
    """The feedback in a shared firm store. A redacted row is deleted."""

    name = "feedback"

    def __init__(self, store: FirmStore) -> None:
        super().__init__()
        self._store = store

    def read_chunks(self, is_writable: bool = False) -> Iterator[RecordChunk]:
        for chunk in self._store.run(grades.list_chunks):
            contents = self._store.run(grades.read_chunk, chunk).items()
            entries = ((key, msgspec.json.decode(content, type=_StoredRow)) for key, content in contents)
            for _, group in itertools.groupby(entries, lambda entry: len(entry[1].embedding)):
                rows_by_key, indices = dict(group), list[int]()
                yield _create_feedback_chunk(list(rows_by_key.values()), indices.append)
                if indices:
                    keys = list(rows_by_key)
                    self._store.run(grades.delete_grades, [keys[index] for index in indices])


class AuditStore(RecordStore):
    """A redacted record loses its query and its labels. Its time and its decision stay."""

    name = "audit"

    def __init__(self, location: Path | SegmentSource) -> None:
        super().__init__()
        self.source = open_source(location)

    def read_chunks(self, is_writable: bool = False) -> Iterator[RecordChunk]:
        for segment in self.source.list_segments():
            with (
                contextlib.suppress(FileNotFoundError),
                self.source.open_segment(segment, is_writable) as file,
            ):
                if not has_header(file):
                    continue
                if is_writable:
                    _erase_torn_records(file)
                first_index, label_table = 0, self.source.read_label_table()
                while (chunk := _read_audit_chunk(file, segment.stream_id, first_index, label_table)).decision_ids:
                    yield chunk
                    first_index += len(chunk.decision_ids)


def redact_audit_chunk(
    file: FileIO, segment: Segment, start: int, entry: ErasureEntry, label_table: LabelTable
) -> None:
    """Apply `entry` to the CHUNK_ROW_COUNT records from the byte `start` after the header."""
    chunk = _read_audit_chunk(file, segment.stream_id, start // get_record_size(read_header(file)), label_table)
    for index in np.flatnonzero(chunk.find_erased(entry)).tolist():
        chunk.redact_record(index)


def read_feedback_ids(data_directory: Path) -> set[str]:
    return {row.query_id for path in list_feedback_files(data_directory) for row, _, _ in _read_rows(path)}


def _select_digests(entry: ErasureEntry, kind: str) -> frozenset[int]:
    return frozenset(digest for other_kind, digest in entry.identifiers if other_kind == kind)


def _find_values(column: Array, values: frozenset[int]) -> NDArray[np.bool_]:
    if not values:
        return np.zeros(len(column), np.bool_)
    return np.fromiter(map(values.__contains__, column.tolist()), np.bool_, len(column))


def _erase_torn_rows(path: Path, file: FileIO) -> None:
    """Blank the rows that a crash has cut short or left with zeros. They can hold an erased query, and have no use."""
    with path.open("rb") as reader:
        for line in reader:
            if b"\0" in line or not line.endswith((b"\n", b"}")):
                content, offset = line.removesuffix(b"\n"), reader.tell() - len(line)
                with hold_lock(file):
                    # A writer may have completed the last row meanwhile, or replaced it.
                    if os.pread(file.fileno(), len(content) + 1, offset) == line:
                        redact_content(file, offset, b" " * len(content))


def _read_rows(path: Path) -> Iterator[tuple[_StoredRow, int, int]]:
    """Yield each complete row with its offset and size."""
    with path.open("rb") as file:
        offset = 0
        for line in file:
            with contextlib.suppress(msgspec.DecodeError):
                if line.endswith(b"\n"):
                    yield msgspec.json.decode(line, type=_StoredRow), offset, len(line)
            offset += len(line)


def _create_file_chunk(file: FileIO, entries: list[tuple[_StoredRow, int, int]]) -> RecordChunk:
    def redact_record(index: int) -> None:
        _, offset, size = entries[index]
        # The retention counts from the modification time, and the lock keeps a new row from changing that meanwhile.
        with hold_lock(file):
            redact_content(file, offset, b" " * (size - 1))

    return _create_feedback_chunk([row for row, _, _ in entries], redact_record)


def _create_feedback_chunk(rows: list[_StoredRow], redact_record: Callable[[int], None]) -> RecordChunk:
    decision_ids, labels = [row.query_id for row in rows], [[row.client for row in rows], [row.matter for row in rows]]
    label_values = [
        [get_label_value(kind, label) for label in values] for kind, values in zip(LABEL_KINDS, labels, strict=True)
    ]
    label_sets = (
        parse_label(kind, label) for kind, values in zip(LABEL_KINDS, labels, strict=True) for label in set(values)
    )
    label_table = {
        entry.set_id: [digest for _, digest in entry.identifiers] for entry in label_sets if entry.identifiers[1:]
    }
    is_decision = np.array([not value.startswith(HASH_PREFIX) for value in decision_ids])
    embeddings = np.frombuffer(b"".join(row.embedding for row in rows), np.float32).reshape(len(rows), -1).copy()
    return RecordChunk(
        decision_ids, np.array([hash_identifier("query_id", value) for value in decision_ids], np.uint64), is_decision,
        np.array(label_values, np.uint64), label_table, embeddings, redact_record,
        np.array([parse_hash(row.text_digest or "") for row in rows], np.uint64),
    )  # fmt: skip


def _erase_torn_records(file: FileIO) -> None:
    """Zero the audit records that are cut short or begin in zeros. They can hold an erased query, and have no use."""
    header, first_index = read_header(file), 0
    # A running writer raises `end_sequence` once it has stopped appending to the segment.
    is_finished = header.end_sequence > header.first_sequence or not has_writer(file)
    while True:
        records, is_intact = read_records(file, header, first_index, CHUNK_ROW_COUNT)
        offset, first_index = HEADER_SIZE + first_index * records.itemsize, first_index + len(records)
        if not len(records):
            break
        for index in np.flatnonzero(~is_intact & (records["checksum"] == 0)).tolist():
            if any(records[index].tobytes()):
                redact_content(file, offset + index * records.itemsize, bytes(records.itemsize))
    if is_finished and any(content := os.pread(file.fileno(), records.itemsize, offset)):
        redact_content(file, offset, bytes(len(content)))


def _read_audit_chunk(file: FileIO, stream_id: str, first_index: int, label_table: LabelTable) -> RecordChunk:
    def redact_record(index: int) -> None:
        record = records[index : index + 1].copy()
        query = record["query"][:, : header.dimension]
        # Bytes of 0 stay: they mark a record that a power loss has torn, which a replay lists as a gap.
        query[query != 0] = QUERY_ZERO_POINT
        if header.format_version > 1:
            record["context"]["client"] = record["context"]["matter"] = 0
        get_text_digests(record)[:] = 0
        load_checksum_update()(record.view(np.uint32)[None])
        record["checksum"] += ~is_intact[index]  # A damaged record must not become valid.
        redact_content(file, HEADER_SIZE + (first_index + index) * records.itemsize, record.tobytes())

    header = read_header(file)
    records, is_intact = read_records(file, header, first_index, CHUNK_ROW_COUNT)
    decision_ids = [f"{stream_id}-{header.first_sequence + first_index + index}" for index in range(len(records))]
    contexts, is_decision = get_contexts(records), np.ones(len(records), np.bool_)
    label_values = np.stack([contexts[kind] for kind in LABEL_KINDS])
    return RecordChunk(
        decision_ids, np.array(hash_short_decision_ids(decision_ids), np.uint64), is_decision, label_values,
        label_table, get_queries(records, header.dimension), redact_record, get_text_digests(records),
    )  # fmt: skip
