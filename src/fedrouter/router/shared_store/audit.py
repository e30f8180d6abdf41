"""The audit log in the firm store: its upload from a node's segments, and its view as segments again."""

import contextlib
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from io import FileIO

import numpy as np

from fedrouter.errors import FedRouterError, InvalidAuditLogError, RetryLaterError
from fedrouter.firm_store import audit, controls, files
from fedrouter.firm_store.audit import SegmentStatus
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.transaction_size import TransactionSize
from fedrouter.formats.erasure_log import ErasureEntry, merge_entries
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.signatures import compute_digest
from fedrouter.router.audit.label_sets import LabelTable, read_label_table
from fedrouter.router.audit.reader import count_records, get_record_size
from fedrouter.router.audit.segments import (
    HEADER_SIZE,
    Segment,
    SegmentHeader,
    SegmentState,
    has_header,
    has_writer,
    list_segments,
    parse_header,
    parse_segment_names,
)
from fedrouter.router.erasure.audit_blocks import CHUNK_ROW_COUNT, create_memory_block
from fedrouter.router.erasure.log import exchange_erasures, open_erasure_log
from fedrouter.router.erasure.records import AuditStore, create_audit_chunk
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.pacing import UploadPacer
from fedrouter.router.shared_store.tables import store_audited_table
from fedrouter.router.state.locks import get_file_signature
from fedrouter.router.state.retention_clock import get_retention_time, read_clock_offset
from fedrouter.router.state.shared_state import COORDINATOR_TIME_MS, read_stored_word
from fedrouter.router.storage.log_files import write_content

_DAY_MS = 86_400_000
# Until a coordinator has answered, its time is only the follower's running time.
_MIN_COORDINATOR_TIME_MS = 10**12
# After this long, the uploader asks the store again what it has, in case that was restored from a backup.
_CACHE_SECONDS = 60.0
_MAX_REDACTED_CHUNK_COUNT = 256  # Of one transaction.


class AuditUploader:
    """Any number of uploaders may work on one directory, because the store takes each record once."""

    def __init__(
        self, settings: NodeSettings, follower_id: str | None = None, pacer: UploadPacer | None = None
    ) -> None:
        self.uploaded_segments: set[Segment] = set()  # They have no writer, and the store needs none of their records.
        self._pacer, self._transaction_size = pacer, TransactionSize(CHUNK_ROW_COUNT)
        self._settings, self._store, self._directory = settings, settings.store, settings.data_directory
        self._follower_id, self._erasure_log = follower_id, open_erasure_log(settings.data_directory)
        self._erasure_count = 0
        self._incomplete_entry: tuple[str | None, ErasureEntry] = None, ErasureEntry()
        self.clear_cache()

    def upload_segments(self, stream_id: str = "") -> None:
        """Return once the store has all records, of one stream or of all, that were written before this call."""
        if time.monotonic() > self._cache_end_time:
            self.clear_cache()
        segments = {segment.get_name(): segment for segment in list_segments(self._directory, stream_id)}
        if new_names := [name for name in segments if name not in self._statuses]:
            self._statuses |= dict.fromkeys(new_names) | self._store.run(audit.get_statuses, new_names)
            self._upload_missing_tables([segments[name] for name in new_names])
        self.uploaded_segments = self.uploaded_segments.intersection(segments.values())
        for name, segment in segments.items():
            if (status := self._statuses[name]) and status.is_final:
                self.uploaded_segments.add(segment)
                continue
            self.uploaded_segments.discard(segment)
            with contextlib.suppress(FileNotFoundError), FileIO(segment.get_path(self._directory)) as file:
                is_written = has_writer(file) or not has_header(file)
                self._upload_segment(segment, file)
                if not is_written:
                    self.uploaded_segments.add(segment)

    def delete_expired_records(self) -> None:
        now_ms = int(1000 * get_retention_time(self._directory))
        self._store.run(controls.delete_lost_disks, now_ms - self._settings.audit_retention_days * _DAY_MS)
        if not self._store.run(audit.delete_expired_segments, now_ms):
            self._store.run(files.delete_expired_files, now_ms)

    def clear_cache(self) -> None:
        self._cache_end_time = time.monotonic() + _CACHE_SECONDS
        self._statuses: dict[str, SegmentStatus | None] = {}
        self._stored_tables: set[tuple[files.BlendedTable, int]] = set()
        self._store_clock_ms: int | None = None  # The store's time minus the monotonic one.
        self._label_table: LabelTable = {}
        self._label_signatures: list[str | None] = []

    def _upload_missing_tables(self, segments: Collection[Segment]) -> None:
        """A restore can take a table that this uploader has sent, just before it sends a segment of it."""
        segments_by_key: dict[files.BlendedTable, Segment] = {}
        for segment in segments:
            if status := self._statuses[segment.get_name()]:
                with contextlib.suppress(InvalidAuditLogError):
                    key = parse_header(status.header, segment.get_name()).get_table_key()
                    segments_by_key[files.BlendedTable(*key)] = segment
        stored_names = set(self._store.run(files.list_file_names, files.TABLE_PREFIX)) if segments_by_key else set()
        for table, segment in segments_by_key.items():
            if table.get_stored_name() not in stored_names:
                with contextlib.suppress(FileNotFoundError):
                    self._upload_table(table, self._get_expiry_ms(segment, segment.get_path(self._directory).stat()))

    def _get_expiry_ms(self, segment: Segment, status: os.stat_result) -> int:
        return self._get_write_time_ms(segment, status) + self._settings.audit_retention_days * _DAY_MS

    def _upload_segment(self, segment: Segment, file: FileIO) -> None:
        # In this order, a segment that has ended or has lost its writer has all its records.
        is_written, header_content = has_writer(file), os.pread(file.fileno(), HEADER_SIZE, 0)
        header, file_status = None, os.fstat(file.fileno())
        with contextlib.suppress(InvalidAuditLogError):  # A replay reports a damaged header.
            header = parse_header(header_content, segment.get_name())
        is_final = header is not None and header.state != SegmentState.OPEN
        record_size = get_record_size(header) if header else 0
        size = count_records(file, header) * record_size if header else 0
        follower_id = self._follower_id if is_written and not is_final else None
        status, stored = SegmentStatus(size, header_content, is_final, follower_id), self._statuses[segment.get_name()]
        if stored == status or (segment.first_sequence and not has_header(file)):
            return
        expiry_ms = self._get_expiry_ms(segment, file_status)
        if expiry_ms < 1000 * get_retention_time(self._directory):
            return
        self._upload_label_sets()
        if header is not None:
            self._upload_table(files.BlendedTable(*header.get_table_key()), expiry_ms)
        while stored != status and not (stored and (stored.is_final or stored.size > size)):
            start, start_time = stored.size if stored else 0, time.monotonic()
            chunk_size = CHUNK_ROW_COUNT * record_size
            if (row_count := self._transaction_size.row_count) == CHUNK_ROW_COUNT and self._pacer:
                row_count *= self._pacer.count_chunks(CHUNK_ROW_COUNT)
            end = min(size, start + row_count * record_size)
            content = self._read_records(segment, file, header, start, end) if header else b""
            if len(content) < end - start:
                return  # The writer has removed records that it could not flush.
            new_status = status._replace(size=end, is_final=is_final and end == size)
            keys = _list_chunk_keys(header, start, content, chunk_size) if header else {}
            arguments = segment.get_name(), content, new_status, expiry_ms, self._erasure_count, keys
            with self._transaction_size.measure_transaction((end - start) // (record_size or 1)):
                result = self._store.run(audit.append_chunk, *arguments)
            if result is None:
                self._erasure_count = exchange_erasures(self._store, self._directory)
            elif result.size < start:
                self.clear_cache()
                raise RetryLaterError("the firm store has lost audit records, which the next upload sends again")
            else:
                self._statuses[segment.get_name()] = stored = result
                if self._pacer is not None and end > start:
                    self._pacer.record_chunk(segment.stream_id, (end - start) // record_size, start_time)

    def _get_write_time_ms(self, segment: Segment, status: os.stat_result) -> int:
        """The store's clock decides between the node's and a coordinator's that was ahead, or stands in for that."""
        if self._store_clock_ms is None:
            self._store_clock_ms = self._store.run(audit.get_server_time_ms) - time.monotonic_ns() // 1_000_000
        time_ms = status.st_mtime_ns // 1_000_000
        store_time_ms = self._store_clock_ms + time.monotonic_ns() // 1_000_000
        offset_ms = 1000 * read_clock_offset(self._directory, segment.get_name())
        if (read_stored_word(self._directory, COORDINATOR_TIME_MS) or 0) < _MIN_COORDINATOR_TIME_MS:
            offset_ms = max(offset_ms, store_time_ms - get_time_ms())
        return max(time_ms, min(time_ms + offset_ms, store_time_ms))

    def _read_records(self, segment: Segment, file: FileIO, header: SegmentHeader, start: int, end: int) -> bytes:
        """Apply the erasures that have yet to reach the file, so that an upload never waits for them."""
        if (signature := get_file_signature(self._erasure_log.path)) != self._incomplete_entry[0]:
            self._incomplete_entry = (
                signature,
                merge_entries(self._erasure_log.list_incomplete_entries(AuditStore.name)),
            )
        entry = self._incomplete_entry[1]
        content = os.pread(file.fileno(), end - start, HEADER_SIZE + start)
        if not entry.has_records() or not content:
            return content
        block, copy = create_memory_block(segment.stream_id, header, {start: content}, self._label_table)
        chunk = create_audit_chunk(block, np.arange(len(block.records)))
        if len(rows := np.flatnonzero(chunk.find_erased(entry))):
            block.redact_rows(rows)
        return bytes(copy)

    def _upload_label_sets(self) -> None:
        signatures = [get_file_signature(path) for path in (self._directory / "audit").glob("label-*")]
        if signatures != self._label_signatures:
            label_table = read_label_table(self._directory)
            if new_sets := {value: label_table[value] for value in label_table.keys() - self._label_table.keys()}:
                self._store.run(audit.add_label_sets, new_sets)
            self._label_table, self._label_signatures = label_table, signatures

    def _upload_table(self, key: files.BlendedTable, segment_expiry_ms: int) -> None:
        if (entry := (key, (segment_expiry_ms // _DAY_MS + 1) * _DAY_MS)) not in self._stored_tables:
            store_audited_table(self._settings, *entry)
            self._stored_tables.add(entry)


def _list_chunk_keys(header: SegmentHeader, start: int, content: bytes, chunk_size: int) -> dict[int, list[int]]:
    list_keys, offsets = create_key_lister(header), range(0, len(content), chunk_size)
    return {offset: list_keys(start + offset, content[offset : offset + chunk_size]) for offset in offsets}


def create_key_lister(header: SegmentHeader) -> Callable[[int, bytes], list[int]]:
    """Return a function that gives a chunk's index keys, from its start and its content."""
    return lambda start, content: create_memory_block("", header, {start: content}, {})[0].list_index_keys()


def save_redacted_chunks(
    store: FirmStore, name: str, status: SegmentStatus, old_chunks: Mapping[int, bytes], new_chunks: Mapping[int, bytes]
) -> None:
    changes = [(start, (old_chunks[start], new)) for start, new in new_chunks.items() if new != old_chunks[start]]
    for index in range(0, len(changes), _MAX_REDACTED_CHUNK_COUNT):
        page = dict(changes[index : index + _MAX_REDACTED_CHUNK_COUNT])
        store.run(audit.redact_chunks, name, page, create_key_lister(parse_header(status.header, name)))


def compute_node_key(settings: NodeSettings) -> str:
    return compute_digest(os.fsencode(f"{settings.name}\0{settings.data_directory.resolve()}"))


def upload_closed_stream(settings: NodeSettings, stream_id: str) -> None:
    """Let an orderly stop lose no record, even if the disk goes with the process. A later start repeats a failure."""
    if settings.store.is_shared:
        # A transaction starts a timer, which an exiting interpreter refuses with RuntimeError.
        with contextlib.suppress(FedRouterError, OSError, RuntimeError):
            AuditUploader(settings).upload_segments(stream_id)
            settings.store.run(controls.record_orderly_stop, compute_node_key(settings))


class StoredSegments:
    """Implements SegmentSource for all nodes of the firm. Only the nodes of `follower_ids` count as running."""

    def __init__(self, store: FirmStore, follower_ids: Collection[str] = ()) -> None:
        self._store, self._follower_ids = store, follower_ids
        self._written_names: set[str] = set()

    def list_segments(self, stream_id: str = "") -> list[Segment]:
        self._store.run(audit.wait_for_appends)
        return parse_segment_names(self._store.run(audit.list_segment_names, stream_id))

    @contextlib.contextmanager
    def open_segment(self, segment: Segment, is_writable: bool = False) -> Iterator[FileIO]:
        if (stored := self._store.run(audit.load_segment, name := segment.get_name())) is None:
            raise FileNotFoundError(name)
        status, chunks = stored
        if status.follower_id in self._follower_ids:
            self._written_names.add(name)
        with _create_memory_file(segment, status.header, chunks) as file:
            yield file
            new_chunks = {
                start: os.pread(file.fileno(), len(old), HEADER_SIZE + start)
                for start, old in (chunks.items() if is_writable else ())
            }
        save_redacted_chunks(self._store, name, status, chunks, new_chunks)

    def has_writer(self, file: FileIO) -> bool:
        return file.name in self._written_names

    def read_label_table(self) -> LabelTable:
        return self._store.run(audit.load_label_table)

    def list_rotated_streams(self) -> set[str]:
        return set()

    def list_lost_disks(self) -> list[str]:
        return self._store.run(controls.list_lost_disks)


@contextlib.contextmanager
def _create_memory_file(segment: Segment, header_content: bytes, chunks: Mapping[int, bytes]) -> Iterator[FileIO]:
    """Yield a segment that the code for files can read and redact, without putting its queries on a disk."""
    with FileIO(os.memfd_create("audit"), "r+") as file:
        file.name = segment.get_name()
        write_content(file, 0, memoryview(header_content))
        for start, content in chunks.items():
            write_content(file, HEADER_SIZE + start, memoryview(content))
        yield file
