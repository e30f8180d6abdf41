"""The audit log and the feedback as erasable stores.

Both are overwritten in place, so a running writer keeps its offsets.
"""

import abc
import contextlib
import fcntl
import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from io import FileIO
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.text_encryption import DigestDecryptor, get_key_directory
from fedrouter.firm_store import grades
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.caching import cached_property
from fedrouter.formats.erasure_log import (
    ErasureEntry,
    RecordSelection,
    StoreMatches,
    merge_matches,
    select_erased_records,
)
from fedrouter.formats.identifiers import (
    HASH_PREFIX,
    Identifier,
    IdentifierKind,
    hash_identifier,
    hash_short_decision_ids,
    parse_hash,
)
from fedrouter.formats.key_files import load_keys
from fedrouter.formats.packed_sets import StreamRows, group_decision_ids, merge_digests, select_decisions
from fedrouter.numerics.arrays import Array
from fedrouter.router.audit.label_sets import LabelTable, get_label_value, parse_label
from fedrouter.router.audit.reader import get_queries
from fedrouter.router.audit.records import get_text_digests
from fedrouter.router.audit.source import SegmentSource, open_source
from fedrouter.router.erasure.audit_blocks import CHUNK_ROW_COUNT, AuditBlock, create_row_selector, read_segment_blocks
from fedrouter.router.feedback.files import list_feedback_files
from fedrouter.router.state.locks import hold_lock
from fedrouter.router.storage.log_files import open_log_file, redact_content

# Embeddings [n, dimension] -> whether each is an erased query.
QueryFilter = Callable[[NDArray[np.float32]], NDArray[np.bool_]]

LABEL_KINDS: tuple[IdentifierKind, ...] = ("client", "matter")


class _StoredRow(msgspec.Struct, frozen=True, gc=False):
    query_id: str
    embedding: bytes
    client: str | None = None
    matter: str | None = None
    encrypted_digests: str | None = None
    text_digest: str | None = None  # Only up to release 0.4.

    def get_text_digest(self, decryptor: DigestDecryptor) -> int:
        return parse_hash(self.text_digest or "") or decryptor.decrypt_digests(self.encrypted_digests or "")[0]


@dataclass
class RecordChunk:
    """Records of one file. `label_values` has a row for each of LABEL_KINDS, and `label_table` explains its values.

    A calibration row is no decision. It has the query ID of the firm's log, which other queries may reuse.
    The IDs and the embeddings are computed at their first use, because most searches need neither.
    """

    list_decision_ids: Callable[[], list[str]]
    hash_decision_ids: Callable[[list[str]], Iterable[int]]
    rows_by_stream: dict[str, StreamRows]
    is_decision: NDArray[np.bool_]
    label_values: NDArray[np.uint64]
    label_table: LabelTable
    decode_embeddings: Callable[[], NDArray[np.float32]]
    redact_rows: Callable[[Array], None]  # Takes ascending indices.
    text_digests: NDArray[np.uint64]  # 0 for a record without one.

    @cached_property
    def decision_ids(self) -> list[str]:
        return self.list_decision_ids()

    @cached_property
    def id_digests(self) -> NDArray[np.uint64]:
        return np.fromiter(self.hash_decision_ids(self.decision_ids), np.uint64)

    @cached_property
    def embeddings(self) -> NDArray[np.float32]:
        return self.decode_embeddings()

    def find_erased(self, entry: ErasureEntry) -> NDArray[np.bool_]:
        """Return which records belong to `entry`, and still have a query or a label."""
        is_erased = self.find_erased_labels(entry)
        if digests := entry.get_digests("query_id"):
            is_erased |= _find_values(self.id_digests, digests)
        for digests in filter(None, (entry.digests_without_ids, entry.get_digests("untyped"))):
            is_erased |= self.is_decision & _find_values(self.id_digests, digests)
        for stream_id, (rows, sequences) in self.rows_by_stream.items():
            is_erased[rows] |= entry.decisions.find_sequences(stream_id, sequences)
        if (is_unlabeled := is_erased & ~self.label_values.any(axis=0)).any():
            is_erased[is_unlabeled] = self.embeddings[is_unlabeled].any(axis=1)
        return is_erased

    def find_erased_labels(self, entry: ErasureEntry) -> NDArray[np.bool_]:
        """An untyped digest matches no label: it may be another kind's, and the record would be lost for good."""
        is_erased = np.zeros_like(self.is_decision)
        for kind, values in zip(LABEL_KINDS, self.label_values, strict=True):
            if digests := entry.get_digests(kind):
                erased_values = [value for value in set(values.tolist()) if digests & self._list_members(value)]
                is_erased |= np.isin(values, np.array(erased_values, np.uint64))
        return is_erased

    def _list_members(self, label_value: int) -> set[int]:
        return {label_value, *self.label_table.get(label_value, ())}

    def create_matches(self, entry: ErasureEntry, is_erased: Array, has_request_labels: bool) -> StoreMatches:
        """`has_request_labels` means that no label was added after the request, as a grade's can be."""
        id_digests = self.id_digests[is_erased].tolist() if entry.get_digests("query_id") else ()
        identifiers = {Identifier("query_id", digest) for digest in id_digests}
        for kind, values in zip(LABEL_KINDS, self.label_values, strict=True):
            for value in set(values[is_erased].tolist()):
                identifiers.update(Identifier(kind, digest) for digest in self.label_table.get(value, [value]))
        has_other_id = is_erased & self.is_decision
        for rows, _ in self.rows_by_stream.values():
            has_other_id[rows] = False
        return StoreMatches(
            int(is_erased.sum()),
            entry.identifiers & identifiers,
            frozenset(self.id_digests[has_other_id].tolist() if has_other_id.any() else ()),
            decision_ids=select_decisions(self.rows_by_stream, is_erased),
            text_fingerprints=merge_digests(self.text_digests[is_erased & (self.text_digests != 0)]),
            labeled_decisions=select_decisions(
                self.rows_by_stream, self.find_erased_labels(entry) & has_request_labels
            ),
        )


def find_other_labels(entry: ErasureEntry, has_client: Array, has_matter: Array) -> NDArray[np.bool_]:
    """Return whether the labels of each record, if none is erased, set it apart from each kind that `entry` names.

    Any label sets it apart from a query ID. Its decision ID does not, because a firm's log has its own IDs.
    """
    masks, kinds = {"client": has_client, "matter": has_matter}, {kind for kind, _ in entry.identifiers}
    return np.asarray(np.all([masks.get(kind, has_client | has_matter) for kind in kinds], axis=0))


def select_unlabeled_records(entry: ErasureEntry) -> RecordSelection:
    """Select the records that `find_other_labels` does not set apart."""
    patterns = itertools.product((False, True), (False, True))
    return RecordSelection(
        label_patterns=frozenset(pattern for pattern in patterns if not find_other_labels(entry, *np.array(pattern)))
    )


class RecordStore(abc.ABC):
    """Implements ErasableStore. `select_more` names further records of an erasure, which no entry can identify."""

    name: str
    has_request_labels = False

    def __init__(self, select_more: Callable[[RecordChunk], Array] | None = None) -> None:
        self.select_more = select_more

    @abc.abstractmethod
    def read_chunks(self, selection: RecordSelection | None, is_writable: bool = False) -> Iterator[RecordChunk]:
        """With `is_writable`, also blank the torn records, which can hold an erased query and have no use."""

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        return merge_matches(
            chunk.create_matches(entry, self._select_records(chunk, entry), self.has_request_labels)
            for chunk in self.read_chunks(self._get_selection(entry))
        )

    def read_embeddings(self, entry: ErasureEntry) -> Iterator[NDArray[np.float32]]:
        for chunk in self.read_chunks(select_erased_records(entry)):
            embeddings = chunk.embeddings[chunk.find_erased(entry)]
            if (has_query := embeddings.any(axis=1)).any():
                yield embeddings[has_query]

    def redact_records(self, entry: ErasureEntry) -> int:
        record_count = 0
        for chunk in self.read_chunks(self._get_selection(entry), is_writable=True):
            if len(rows := np.flatnonzero(self._select_records(chunk, entry))):
                chunk.redact_rows(rows)
                record_count += len(rows)
        return record_count

    def _get_selection(self, entry: ErasureEntry) -> RecordSelection | None:
        if (selection := select_erased_records(entry)) and self.select_more:
            return selection._replace(label_patterns=select_unlabeled_records(entry).label_patterns)
        return selection

    def _select_records(self, chunk: RecordChunk, entry: ErasureEntry) -> NDArray[np.bool_]:
        return np.asarray(chunk.find_erased(entry) | (self.select_more(chunk) if self.select_more else False))


class FeedbackStore(RecordStore):
    """A redacted row is blank."""

    name = "feedback"

    def __init__(self, data_directory: Path, select_more: Callable[[RecordChunk], Array] | None = None) -> None:
        super().__init__(select_more)
        self._data_directory = data_directory

    def read_chunks(self, selection: RecordSelection | None, is_writable: bool = False) -> Iterator[RecordChunk]:
        for path in self._list_files():
            with contextlib.suppress(FileNotFoundError), open_log_file(path, is_writable) as file:
                # Waits for a writer that has not seen the entry.
                fcntl.flock(file, fcntl.LOCK_SH)
                fcntl.flock(file, fcntl.LOCK_UN)
                decryptor = DigestDecryptor(load_keys(get_key_directory(self._data_directory)))
                for _, entries in itertools.groupby(_read_rows(path), lambda entry: len(entry[0].embedding)):
                    while chunk_entries := list(itertools.islice(entries, CHUNK_ROW_COUNT)):
                        yield _create_file_chunk(file, chunk_entries, decryptor)
                if is_writable:
                    _erase_torn_rows(path, file)

    def _list_files(self) -> list[Path]:
        return list_feedback_files(self._data_directory)


class GradeStore(RecordStore):
    """The feedback in a shared firm store. A redacted row is deleted."""

    name = "feedback"

    def __init__(self, store: FirmStore) -> None:
        super().__init__()
        self._store = store

    def read_chunks(self, selection: RecordSelection | None, is_writable: bool = False) -> Iterator[RecordChunk]:
        parts = selection.split_decisions() if selection else [None]
        all_keys = list(dict.fromkeys(key for part in parts for key in self._store.run(grades.find_keys, part)))
        decryptor = DigestDecryptor(self._store.run(grades.load_feedback_keys))
        for start in range(0, len(all_keys), CHUNK_ROW_COUNT):
            contents = self._store.run(grades.read_grades, all_keys[start : start + CHUNK_ROW_COUNT]).items()
            entries = ((key, msgspec.json.decode(content, type=_StoredRow)) for key, content in contents)
            for _, group in itertools.groupby(entries, lambda entry: len(entry[1].embedding)):
                rows_by_key, indices = dict(group), list[int]()
                yield _create_feedback_chunk(list(rows_by_key.values()), indices.extend, decryptor)
                if indices:
                    keys = list(rows_by_key)
                    self._store.run(grades.delete_grades, [keys[index] for index in indices])


class AuditStore(RecordStore):
    """A redacted record loses its query and its labels. Its time and its decision stay."""

    name = "audit"
    has_request_labels = True

    def __init__(self, location: Path | SegmentSource) -> None:
        super().__init__()
        self.source = open_source(location)

    def read_chunks(self, selection: RecordSelection | None, is_writable: bool = False) -> Iterator[RecordChunk]:
        select_rows = create_row_selector(selection)
        for block in self.read_blocks(selection, is_writable):
            if len(rows := select_rows(block)):
                yield create_audit_chunk(block, rows)

    def read_blocks(self, selection: RecordSelection | None, is_writable: bool = False) -> Iterator[AuditBlock]:
        """Yield at least the blocks with a record of `selection`, in order."""
        for segment in self.source.list_segments():
            with contextlib.suppress(FileNotFoundError), self.source.open_segment(segment, is_writable) as file:
                yield from read_segment_blocks(file, segment.stream_id, is_writable, self.source.read_label_table())


def create_audit_chunk(block: AuditBlock, rows: Array) -> RecordChunk:
    return RecordChunk(
        lambda: block.format_ids(rows), hash_short_decision_ids,
        {block.stream_id: StreamRows(np.arange(len(rows)), block.sequences[rows])}, np.ones(len(rows), np.bool_),
        block.get_label_values()[:, rows], block.label_table,
        lambda: get_queries(block.records[rows], block.header.dimension),
        lambda indices: block.redact_rows(rows[indices]), get_text_digests(block.records)[rows],
    )  # fmt: skip


def read_text_digest(line: bytes, decryptor: DigestDecryptor) -> int:
    """Return that of a feedback row, or 0."""
    with contextlib.suppress(msgspec.DecodeError):
        return msgspec.json.decode(line, type=_StoredRow).get_text_digest(decryptor)
    return 0


def read_feedback_ids(data_directory: Path) -> set[str]:
    return {row.query_id for path in list_feedback_files(data_directory) for row, _, _ in _read_rows(path)}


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


def _create_file_chunk(
    file: FileIO, entries: list[tuple[_StoredRow, int, int]], decryptor: DigestDecryptor
) -> RecordChunk:
    def redact_rows(indices: Array) -> None:
        for _, offset, size in map(entries.__getitem__, indices.tolist()):
            # The retention counts from the modification time, and the lock keeps a new row from changing that.
            with hold_lock(file):
                redact_content(file, offset, b" " * (size - 1))

    return _create_feedback_chunk([row for row, _, _ in entries], redact_rows, decryptor)


def _create_feedback_chunk(
    rows: list[_StoredRow], redact_rows: Callable[[Array], None], decryptor: DigestDecryptor
) -> RecordChunk:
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
        lambda: decision_ids, lambda values: (hash_identifier("query_id", value) for value in values),
        group_decision_ids(decision_ids), is_decision, np.array(label_values, np.uint64), label_table,
        lambda: embeddings, redact_rows,
        np.array([row.get_text_digest(decryptor) for row in rows], np.uint64),
    )  # fmt: skip
