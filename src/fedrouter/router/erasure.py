"""Removes erased queries from nodes' data directories and from blend files, also while the nodes run.

A record is *attributed* to an erasure if its decision ID, client or matter is erased, or those of its feedback row.
Similar text is no attribution: ten matters can each ask "Make it shorter."

Logs are overwritten in place, so a running writer keeps its offsets. Unchanged files are synced too, because a
killed run may have changed them. See journal/erasure-reach.md.
"""

import contextlib
import fcntl
import glob
import itertools
import os
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from io import FileIO
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.files import BLEND_FILE_NAME, lock_directory, sync_directory, write_file_atomically
from fedrouter.formats.identifiers import HASH_PREFIX, MULTIPLE_LABELS_HASH, IdentifierKind
from fedrouter.formats.label_pairs import find_label_pairs
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.policy.table.blend import load_blend
from fedrouter.policy.table.blend.rows import is_blend_damaged
from fedrouter.router.audit.reader import get_contexts, get_queries, read_records
from fedrouter.router.audit.records import load_checksum_update
from fedrouter.router.audit.segments import HEADER_SIZE, has_header, has_writer, list_segments, read_header
from fedrouter.router.context import hash_label
from fedrouter.router.feedback.erased_identifiers import ErasedIdentifiers
from fedrouter.router.feedback.files import hash_row_identifiers, list_feedback_files
from fedrouter.router.state.locks import hold_lock
from fedrouter.router.state.table_loader import save_blended_tables
from fedrouter.router.storage.log_files import open_log_file, redact_content

# Embeddings [n, dimension] -> whether each is an erased query.
QueryFilter = Callable[[NDArray[np.float32]], NDArray[np.bool_]]

_CHUNK_ROW_COUNT = 4096
_MAX_LISTED_ID_COUNT = 20
_KINDS: tuple[IdentifierKind, ...] = get_args(IdentifierKind)


@dataclass(frozen=True)
class ErasureRequest:
    """`hashes` are values of `hash_identifier`, for identifiers of the `kinds`.

    A record that `match_embeddings` recognizes is *unattributed*, unless it is attributed or `find_other_labels` holds.
    `has_match` means that the ledger or a node has one of the identifiers, so that they are not all misspelled.
    """

    hashes: frozenset[int]
    match_embeddings: QueryFilter
    kinds: frozenset[IdentifierKind] = frozenset(_KINDS)
    erase_unattributed: bool = False
    has_match: bool = False

    def find_other_labels(self, client_hashes: Array, matter_hashes: Array) -> NDArray[np.bool_]:
        """Return whether the labels of each record, if none is erased, set it apart from each of the `kinds`.

        Any label sets it apart from a query ID. Its decision ID does not, because a firm's log has its own IDs.
        """
        has_client, has_matter = client_hashes != 0, matter_hashes != 0
        masks = {"query_id": has_client | has_matter, "client": has_client, "matter": has_matter}
        return np.asarray(np.all([masks[kind] for kind in self.kinds], axis=0))


class NodeErasureReport(msgspec.Struct):
    """The first two counts are of erased records, and so include the unattributed ones with `erase_unattributed`."""

    feedback_row_count: int = 0
    audit_record_count: int = 0
    unattributed_feedback_row_count: int = 0
    unattributed_audit_record_count: int = 0
    unattributed_decision_ids: list[str] = []
    matched_hashes: set[int] = set()
    unattributed_hashes: set[int] = set()  # Those of all unattributed decision IDs.


class _StoredRow(msgspec.Struct, frozen=True, gc=False):
    query_id: str
    embedding: bytes
    client: str | None = None
    matter: str | None = None


class _Chunk(NamedTuple):
    """Records of one file. `hashes` has a column for each of _KINDS, with 0 for a missing label."""

    decision_ids: list[str]
    hashes: NDArray[np.uint64]
    embeddings: NDArray[np.float32]
    erase_record: Callable[[int], None]

    def find_identifiers(self, hashes: Array, kinds: Collection[IdentifierKind]) -> NDArray[np.bool_]:
        """Return which entries of `self.hashes` are among `hashes`. Short identifiers of two kinds can share a hash."""
        return np.asarray(np.isin(self.hashes, hashes) & [kind in kinds for kind in _KINDS])

    def find_decisions(self) -> NDArray[np.bool_]:
        """Return which records have a decision's ID. A calibration row has the log's, which other queries may reuse."""
        return np.array([not value.startswith(HASH_PREFIX) for value in self.decision_ids])


def read_feedback_labels(data_directory: Path) -> set[tuple[str | None, str | None]]:
    """Return the distinct pairs of client and matter."""
    return {(row.client, row.matter) for path in list_feedback_files(data_directory) for row, _, _ in _read_rows(path)}


def read_feedback_ids(data_directory: Path) -> set[str]:
    return {row.query_id for path in list_feedback_files(data_directory) for row, _, _ in _read_rows(path)}


def read_erased_embeddings(
    data_directory: Path, hashes: Collection[int], kinds: Collection[IdentifierKind] = _KINDS
) -> Iterator[NDArray[np.float32]]:
    """Yield the embeddings of the records that name one of `hashes`."""
    erased_hashes = np.array(list(hashes), np.uint64)
    for chunk in itertools.chain(_read_feedback(data_directory, False), _read_audit_log(data_directory, False)):
        is_selected = chunk.find_identifiers(erased_hashes, kinds).any(axis=1) & chunk.embeddings.any(axis=1)
        if is_selected.any():
            yield chunk.embeddings[is_selected]


def find_decision_hashes(
    data_directory: Path, hashes: Collection[int], kinds: Collection[IdentifierKind]
) -> Iterator[int]:
    """Yield the hashes of the decision IDs of the records that name one of `hashes`."""
    erased_hashes = np.array(list(hashes), np.uint64)
    for chunk in itertools.chain(_read_feedback(data_directory, False), _read_audit_log(data_directory, False)):
        is_selected = chunk.find_identifiers(erased_hashes, kinds).any(axis=1) & chunk.find_decisions()
        yield from chunk.hashes[is_selected, _KINDS.index("query_id")].tolist()


def erase_node_records(data_directories: Sequence[Path], request: ErasureRequest, dry_run: bool) -> NodeErasureReport:
    """Blank the feedback rows, and remove the queries and labels from the audit records. Times and decisions stay.

    Pass all nodes of a firm together, because one node can hold the feedback on another's decision.
    """
    erasure = _Erasure(request, () if dry_run else data_directories)
    erasure.collect_labels(chunk for directory in data_directories for chunk in _read_feedback(directory, False))
    for directory in () if dry_run else data_directories:
        for segment in list_segments(directory):
            with contextlib.suppress(FileNotFoundError), open_log_file(segment.get_path(directory), True) as file:
                _erase_torn_records(file)
    audit_counts, feedback_counts = np.zeros((2, 2), np.int64)
    # A repeated run needs the attributed records to find the unattributed ones, and the feedback rows to attribute the
    # audit records, so each goes after what it identifies.
    passes = itertools.product(
        (False, True) if request.erase_unattributed else (True,), (_read_audit_log, _read_feedback)
    )
    for is_final_pass, read_chunks in passes:
        counts = audit_counts if read_chunks is _read_audit_log else feedback_counts
        for directory in data_directories:
            for chunk in read_chunks(directory, not dry_run):
                counts += erasure.erase_chunk(chunk, is_final_pass)
    erased_counts, unattributed_counts = zip(feedback_counts.tolist(), audit_counts.tolist(), strict=True)
    return NodeErasureReport(
        *erased_counts,
        *unattributed_counts,
        list(erasure.unattributed_ids),
        erasure.matched_hashes,
        erasure.unattributed_hashes,
    )


class _Erasure:
    def __init__(self, request: ErasureRequest, changed_directories: Sequence[Path]) -> None:
        self._request, self._hashes = request, np.array(list(request.hashes), np.uint64)
        self._erased_identifiers = list(map(ErasedIdentifiers, changed_directories))
        self._hashes_by_decision_id: dict[str, Array] = {}
        self.unattributed_ids: dict[str, None] = {}
        self.matched_hashes: set[int] = set()
        self.unattributed_hashes: set[int] = set()
        self._refuse_feedback(request.hashes)

    def collect_labels(self, feedback_chunks: Iterable[_Chunk]) -> None:
        """Keep the labels that feedback gave to the decisions in question. An erased label overrides another.

        A later grade need not repeat such a label, so feedback on those decisions is refused by their IDs.
        """
        id_hashes: list[int] = []
        for chunk in feedback_chunks:
            is_erased, is_decision = chunk.find_identifiers(self._hashes, self._request.kinds), chunk.find_decisions()
            id_hashes += chunk.hashes[is_erased.any(axis=1) & is_decision, _KINDS.index("query_id")].tolist()
            is_candidate = is_erased.any(axis=1) | self._request.match_embeddings(chunk.embeddings)
            for index in np.flatnonzero(is_candidate & is_decision):
                hashes = self._hashes_by_decision_id.setdefault(chunk.decision_ids[index], chunk.hashes[index].copy())
                np.copyto(hashes, chunk.hashes[index], where=is_erased[index] | (hashes == 0))
        self._refuse_feedback(id_hashes)

    def erase_chunk(self, chunk: _Chunk, is_final_pass: bool) -> tuple[int, int]:
        """Return the numbers of erased and of unattributed records. Only the final pass erases the attributed ones."""
        request, hashes = self._request, chunk.hashes.copy()
        for index, decision_id in enumerate(chunk.decision_ids):
            if (labels := self._hashes_by_decision_id.get(decision_id)) is not None:
                np.copyto(hashes[index], labels, where=hashes[index] == 0)
        is_erased_hash = chunk._replace(hashes=hashes).find_identifiers(self._hashes, request.kinds)
        self.matched_hashes.update(hashes[is_erased_hash].tolist())
        is_attributed = is_erased_hash.any(axis=1)
        is_other = request.find_other_labels(hashes[:, _KINDS.index("client")], hashes[:, _KINDS.index("matter")])
        is_unattributed = np.zeros_like(is_attributed)
        if not (is_final_pass and request.erase_unattributed):
            is_unattributed = ~is_attributed & ~is_other & request.match_embeddings(chunk.embeddings)
        for index in np.flatnonzero(is_unattributed)[: _MAX_LISTED_ID_COUNT - len(self.unattributed_ids)]:
            self.unattributed_ids[chunk.decision_ids[index]] = None
        is_decision = is_unattributed & chunk.find_decisions()
        self.unattributed_hashes.update(chunk.hashes[is_decision, _KINDS.index("query_id")].tolist())
        is_erased = is_attributed if is_final_pass else is_unattributed
        is_refused = np.isin(chunk.hashes, self._hashes).any(axis=1)
        self._refuse_feedback(chunk.hashes[is_erased & ~is_refused, _KINDS.index("query_id")].tolist())
        for index in np.flatnonzero(is_erased).tolist() if self._erased_identifiers else ():
            chunk.erase_record(index)
        return int(is_erased.sum()), int(is_unattributed.sum())

    def _refuse_feedback(self, hashes: Collection[int]) -> None:
        for identifiers in self._erased_identifiers if hashes else ():
            identifiers.add_hashes(hashes)


def _read_feedback(data_directory: Path, is_writable: bool) -> Iterator[_Chunk]:
    for path in list_feedback_files(data_directory):
        with contextlib.suppress(FileNotFoundError), open_log_file(path, is_writable) as file:
            # Waits for a writer that has not seen the erased identifiers.
            fcntl.flock(file, fcntl.LOCK_SH)
            fcntl.flock(file, fcntl.LOCK_UN)
            for _, entries in itertools.groupby(_read_rows(path), lambda entry: len(entry[0].embedding)):
                while chunk_entries := list(itertools.islice(entries, _CHUNK_ROW_COUNT)):
                    yield _create_feedback_chunk(file, chunk_entries)
            if is_writable:
                _erase_torn_rows(path, file)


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


def _create_feedback_chunk(file: FileIO, entries: list[tuple[_StoredRow, int, int]]) -> _Chunk:
    def erase_record(index: int) -> None:
        _, offset, size = entries[index]
        # The retention counts from the modification time, and the lock keeps a new row from changing that meanwhile.
        with hold_lock(file):
            redact_content(file, offset, b" " * (size - 1))

    rows = [row for row, _, _ in entries]
    hashes = np.array([hash_row_identifiers(row.query_id, row.client, row.matter) for row in rows], np.uint64)
    embeddings = np.frombuffer(b"".join(row.embedding for row in rows), np.float32).reshape(len(rows), -1).copy()
    return _Chunk([row.query_id for row in rows], hashes, embeddings, erase_record)


def _read_audit_log(data_directory: Path, is_writable: bool) -> Iterator[_Chunk]:
    for segment in list_segments(data_directory):
        with (
            contextlib.suppress(FileNotFoundError),
            open_log_file(segment.get_path(data_directory), is_writable) as file,
        ):
            first_index = 0
            while has_header(file) and (chunk := _read_audit_chunk(file, segment.stream_id, first_index)).decision_ids:
                yield chunk
                first_index += len(chunk.decision_ids)


def _erase_torn_records(file: FileIO) -> None:
    """Zero the audit records that are cut short or begin in zeros. They can hold an erased query, and have no use."""
    if not has_header(file):
        return
    header, first_index = read_header(file), 0
    # A running writer raises `end_sequence` once it has stopped appending to the segment.
    is_finished = header.end_sequence > header.first_sequence or not has_writer(file)
    while True:
        records, is_intact = read_records(file, header, first_index, _CHUNK_ROW_COUNT)
        offset, first_index = HEADER_SIZE + first_index * records.itemsize, first_index + len(records)
        if not len(records):
            break
        for index in np.flatnonzero(~is_intact & (records["checksum"] == 0)).tolist():
            if any(records[index].tobytes()):
                redact_content(file, offset + index * records.itemsize, bytes(records.itemsize))
    if is_finished and any(content := os.pread(file.fileno(), records.itemsize, offset)):
        redact_content(file, offset, bytes(len(content)))


def _read_audit_chunk(file: FileIO, stream_id: str, first_index: int) -> _Chunk:
    def erase_record(index: int) -> None:
        record = records[index : index + 1].copy()
        query = record["query"][:, : header.dimension]
        # Bytes of 0 stay: they mark a record that a power loss has torn, which a replay lists as a gap.
        query[query != 0] = QUERY_ZERO_POINT
        if header.format_version > 1:
            record["context"]["client"] = record["context"]["matter"] = 0
        load_checksum_update()(record.view(np.uint32)[None])
        record["checksum"] += ~is_intact[index]  # A damaged record must not become valid.
        redact_content(file, HEADER_SIZE + (first_index + index) * records.itemsize, record.tobytes())

    header = read_header(file)
    records, is_intact = read_records(file, header, first_index, _CHUNK_ROW_COUNT)
    decision_ids = [f"{stream_id}-{header.first_sequence + first_index + index}" for index in range(len(records))]
    id_hashes = np.array([hash_label("query_id", decision_id) for decision_id in decision_ids], np.uint64)
    contexts = get_contexts(records)
    hashes = np.stack([id_hashes, contexts["client"], contexts["matter"]], axis=1)
    return _Chunk(decision_ids, hashes, get_queries(records, header.dimension), erase_record)


def erase_blend_rows(path: Path, request: ErasureRequest, dry_run: bool) -> int:
    """Write the blend again without the matching rows, or delete it if nothing remains. Return their count.

    A blend is only a sample of the log, so rows whose labels it lacks go by their embedding: those of format
    version 1, and those with over two clients or matters. The erasure of a label takes all of the latter, because
    neither the ledger nor a node need have read such a row.
    """
    # A damaged blend may hold any row. A file of another name may be no blend at all, and is refused.
    if path.name == BLEND_FILE_NAME and path.exists() and is_blend_damaged(path):
        if not dry_run:
            path.resolve().unlink()
            delete_partial_files(path.parent, path.name)
        return 0
    # Replacing a symbolic link would leave the rows in its target.
    path = path.resolve()
    # Without the lock, a concurrent erasure would write back the rows that this one removes.
    with contextlib.nullcontext() if dry_run else lock_directory(path.parent):
        return _rewrite_blend(path, request, dry_run)


def _rewrite_blend(path: Path, request: ErasureRequest, dry_run: bool) -> int:
    blend = load_blend(path)
    is_kept = ~blend.find_rows(request.hashes)
    is_uncertain = blend.find_rows([MULTIPLE_LABELS_HASH]) | (blend.details is None)
    if blend.details is not None:
        columns = {"client": blend.details.client_hashes, "matter": blend.details.matter_hashes}
        is_uncertain |= ~request.find_other_labels(*columns.values()) & request.erase_unattributed
        is_kept &= ~find_label_pairs(np.array(list(columns.values())), request.hashes).any(axis=0)
        for kind in request.kinds & columns.keys() if request.has_match else ():
            is_kept &= columns[kind] != MULTIPLE_LABELS_HASH
    if is_uncertain.any():
        is_kept[is_uncertain] &= ~request.match_embeddings(blend.queries[is_uncertain].astype(np.float32))
    if not dry_run and not is_kept.any() and not blend.header.prices:
        path.unlink()
    elif not dry_run and not is_kept.all():
        write_file_atomically(path, blend.select_rows(is_kept).to_bytes(), template=path)
    if not dry_run:
        delete_partial_files(path.parent, path.name)
    return int(np.count_nonzero(~is_kept))


def erase_served_blends(data_directory: Path, request: ErasureRequest, dry_run: bool) -> int:
    """Empty each stored blend that holds a matching row, and return their count. Its decisions still replay.

    The rows also leave the data directory's own blend, which the running node then takes up.
    """
    if (data_directory / BLEND_FILE_NAME).exists():
        erase_blend_rows(data_directory / BLEND_FILE_NAME, request, dry_run)
    elif not dry_run:
        delete_partial_files(data_directory, BLEND_FILE_NAME)
    paths = [path for path in (data_directory / "blends").glob("*.blend") if path.stat().st_size]
    damaged_paths = list(filter(is_blend_damaged, paths))
    paths = [path for path in paths if path not in damaged_paths and erase_blend_rows(path, request, dry_run=True)]
    if not dry_run and (data_directory / "blends").is_dir():
        save_blended_tables(data_directory, {path.stem for path in paths})
        for path in paths:
            write_file_atomically(path, b"", template=path)
        # A damaged copy may hold any row. The node stores a missing one again if it still serves that blend.
        for path in damaged_paths:
            path.unlink(missing_ok=True)
        delete_partial_files(data_directory / "blends", "")
    return len(paths)


def delete_partial_files(directory: Path, name: str) -> None:
    """Delete what killed calls of `write_file_atomically` left of files whose name starts with `name`, and sync."""
    for path in directory.glob(f".{glob.escape(name)}*.tmp"):
        path.unlink(missing_ok=True)
    sync_directory(directory)
