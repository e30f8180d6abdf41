"""Appends one process's decisions to the audit log."""

import contextlib
import fcntl
import functools
import os
import secrets
import time
from collections.abc import Callable
from io import FileIO
from typing import NamedTuple

import numpy as np

from fedrouter.formats.erasure_log import ERASURE_LOG_FILE_NAME
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import create_private_directory, inherit_owner, sync_directory
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.erased_labels import ErasedLabels
from fedrouter.router.audit.label_sets import LABEL_SETS_FILE_NAME, format_label_set
from fedrouter.router.audit.records import DecisionRows, get_record_dtype, load_record_packing
from fedrouter.router.audit.segments import HEADER_SIZE, PREALLOCATION_SIZE, Segment, SegmentHeader, SegmentState
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.audit import upload_closed_stream
from fedrouter.router.state.locks import hold_lock, open_private_file
from fedrouter.router.state.retention_clock import record_clock_offset
from fedrouter.router.storage.log_files import append_content, flush_file
from fedrouter.router.storage.record_log import RecordLog

_SEGMENTS_PER_LOG = 64
_MAX_SEGMENT_SIZE = 256 << 20
# For a larger group, writing each byte twice would cost more than the journal's commit. See journal/routing-profile.md.
_MAX_PREALLOCATED_GROUP_SIZE = 64 << 10
_RETRY_SECONDS = 0.25
_DELETION_CHECK_INTERVAL_SECONDS = 0.1


class _QueuedRecords(NamedTuple):
    """The records of one `append_records` call. `label_sets` must be durable before them."""

    table: RoutingTable
    first_sequence: int
    records: Array
    label_sets: bytes


class AuditWriter:
    """Wait for `log` between `append_records` and the reply. Its positions are the sequence numbers.

    Only `log` is thread-safe.
    """

    def __init__(
        self, settings: NodeSettings, store_blend_copy: Callable[[str], None],
        report_stall: Callable[[bool], None] = lambda _: None,
    ) -> None:  # fmt: skip
        """`store_blend_copy` takes a blend's digest, and raises OSError if a replay would lack that blend."""
        self._store_blend_copy = store_blend_copy
        self.stream_id = f"{get_time_ms():012x}{secrets.token_hex(4)}"
        self._dropped_end = 0
        self._directory = os.fspath(settings.data_directory / "audit")
        with contextlib.suppress(OSError):  # Unlike an empty file, a new directory needs free space.
            os.mkdir(self._directory, 0o700)
            inherit_owner(self._directory)
        self._max_segment_size = min(settings.get_audit_size() // _SEGMENTS_PER_LOG, _MAX_SEGMENT_SIZE)
        self._erasure_log_path = settings.data_directory / ERASURE_LOG_FILE_NAME
        self._erased_labels = ErasedLabels(settings.data_directory)
        self._file: FileIO | None = None
        self._header: SegmentHeader | None = None
        self._table: RoutingTable | None = None
        self._size = self._written_sequence = 0  # Of the open segment's records, and the end of those.
        self._zero_size = 0  # Of the durable zeros after those records.
        self._retry_time = self._deletion_check_time = 0.0
        self._clock_check_key: tuple[int, int] | None = None
        self._pending_label_sets, self._unwritten_label_sets = bytearray(), bytearray()
        self._written_label_sets: set[bytes] = set()
        self._label_sets_size = 0  # Of the part of the file that has been read.
        self.note_labels = functools.lru_cache(16384)(self._note_labels)
        self.log = RecordLog("audit", self._write_group, close_files=self._close_stream, report_stall=report_stall)
        self._settings = settings

    @property
    def next_sequence(self) -> int:
        """It follows from the log, so that no exception can come between a record and its sequence numbers."""
        return max(self.log.queued_end, self._dropped_end)

    @next_sequence.setter
    def next_sequence(self, sequence: int) -> None:
        self._dropped_end = sequence

    def append_records(self, table: RoutingTable, rows: DecisionRows, row_count: int) -> bool:
        """Queue the first `row_count` of `rows`, which start at `next_sequence`. Return False if they are dropped.

        Sequence numbers are used up in either case, so a failure leaves a visible gap. While the disk is stalled, raise
        RetryLaterError and use none.
        """
        self.log.check_disk()
        if is_queued := time.monotonic() >= self._retry_time:
            record_size = get_record_dtype(table.embedding_space.dimension, len(table.models)).itemsize
            records = np.zeros((row_count, record_size // 4), np.uint32)
            load_record_packing()(records, *rows, 0, row_count)
            entry = _QueuedRecords(table, self.next_sequence, records, bytes(self._pending_label_sets))
            self.log.append_record(entry, self.next_sequence + row_count)
            self._pending_label_sets.clear()
        else:
            self.next_sequence += row_count
        return is_queued

    def close(self) -> None:
        self.log.close()
        upload_closed_stream(self._settings, self.stream_id)

    def abandon_segment(self) -> None:
        """Close the file without changing it, as a forked child must do with its parent's segment."""
        if self._file is not None:
            with contextlib.suppress(OSError):
                self._file.close()
        self._file = self._table = None

    def _write_group(self, group: list[_QueuedRecords]) -> None:
        end_sequence = group[-1].first_sequence + len(group[-1].records)
        self._unwritten_label_sets += b"".join([entry.label_sets for entry in group])
        if self.log.is_refused(group[0].first_sequence) and os.path.exists(self._erasure_log_path):
            # The requests of refused decisions have ended, and an erasure during the stall could not see their records.
            group = [entry for entry in group if not self.log.is_refused(entry.first_sequence)]
        try:
            self._check_deleted_files()
            parts: list[Array] = []
            size, next_sequence = self._size, self._written_sequence
            for table, sequence, records, *_ in group:
                if table is not self._table or sequence != next_sequence or size >= self._max_segment_size:
                    self._write_parts(parts, next_sequence)
                    self._open_segment(table, sequence)
                    size = 0
                parts.append(records)
                size, next_sequence = size + records.nbytes, sequence + len(records)
            self._write_parts(parts, next_sequence)
        except Exception:
            # A record's position must match its sequence number, so the stream continues in a new segment.
            self._table, self._retry_time = None, time.monotonic() + _RETRY_SECONDS
            self._update_header(SegmentState.OPEN, end_sequence)
            raise

    def _close_stream(self) -> None:
        self._update_header(SegmentState.CLOSED, self.next_sequence)
        self.abandon_segment()

    def _check_deleted_files(self) -> None:
        """If the open segment was deleted, start another, and repeat the label sets, which may be deleted too.

        Also look for new erasures.
        """
        if (now := time.monotonic()) >= self._deletion_check_time:
            self._deletion_check_time = now + _DELETION_CHECK_INTERVAL_SECONDS
            self._erased_labels.reload_log(self._written_label_sets)
            if self._file is not None and not os.fstat(self._file.fileno()).st_nlink:
                self._table = None
                self._unwritten_label_sets += b"".join([b"\n" + line for line in self._written_label_sets])
                self._written_label_sets, self._label_sets_size = set(), 0

    def _write_parts(self, parts: list[Array], end_sequence: int) -> None:
        """Empty `parts` with one system call, because this thread waits for the interpreter lock after each."""
        if parts:
            assert self._file is not None and self._header is not None
            if self._unwritten_label_sets:
                self._write_label_sets()
            self._record_clock_offset(self._header.first_sequence, self._header.table_version)
            words, dimension = np.concatenate(parts) if len(parts) > 1 else parts[0], self._header.dimension
            self._erased_labels.redact_records(words, get_record_dtype(dimension, self._header.model_count), dimension)
            content, offset = words.data.cast("B"), HEADER_SIZE + self._size
            if self._size >= PREALLOCATION_SIZE and self._zero_size < len(content) <= _MAX_PREALLOCATED_GROUP_SIZE:
                append_content(self._file, offset + self._zero_size, bytes(PREALLOCATION_SIZE - self._zero_size))
                self._zero_size = PREALLOCATION_SIZE
            append_content(self._file, offset, content, len(content) <= self._zero_size)
            self._zero_size = max(self._zero_size - len(content), 0)
            self._size, self._written_sequence = self._size + len(content), end_sequence
            parts.clear()

    def _record_clock_offset(self, first_sequence: int, table_version: int) -> None:
        """Call this before a write. It reads the coordinator's time again only in another second of the wall clock."""
        if (key := (first_sequence, int(time.time()))) != self._clock_check_key:
            self._clock_check_key, segment = key, Segment(self.stream_id, first_sequence, table_version)
            with contextlib.suppress(OSError):
                record_clock_offset(self._settings.data_directory, segment.get_name())

    def _note_labels(self, client: str | None, matter: str | None) -> None:
        """Call this, through `note_labels`, before a record with these labels is appended."""
        self._pending_label_sets += format_label_set("client", client) + format_label_set("matter", matter)

    def _write_label_sets(self) -> None:
        with open_private_file(f"{self._directory}/{LABEL_SETS_FILE_NAME}") as file, hold_lock(file):
            # Other processes' lines are not repeated, so the file grows only with new sets.
            file.seek(self._label_sets_size)
            self._written_label_sets.update(file.readall().splitlines())
            lines = set(bytes(self._unwritten_label_sets).strip().splitlines()) - self._written_label_sets
            append_content(file, file.seek(0, os.SEEK_END), b"".join([b"\n" + line for line in sorted(lines)]))
            self._label_sets_size = file.seek(0, os.SEEK_END)
        sync_directory(self._directory)
        self._written_label_sets |= lines
        self._erased_labels.add_label_sets(bytes(self._unwritten_label_sets).strip().splitlines())
        self._unwritten_label_sets.clear()

    def _open_segment(self, table: RoutingTable, sequence: int) -> None:
        dimension = table.embedding_space.dimension
        header = SegmentHeader(
            SegmentState.OPEN, dimension, table.version, sequence, sequence, table.blend_digest or "", len(table.models)
        )
        if self._header is None and sequence > 0:
            # An empty first segment tells a replay that the stream's start was dropped, not rotated out.
            self._create_file(0, table.version).close()
        if table.blend_digest:
            self._store_blend_copy(table.blend_digest)
        file = self._create_file(sequence, table.version)
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
            append_content(file, 0, header.to_bytes())
            sync_directory(self._directory)
            if self._header is None:
                sync_directory(os.path.dirname(self._directory))
        except OSError:
            file.close()
            if sequence > 0:
                os.unlink(self._get_path(sequence, table.version))
            raise
        self._update_header(SegmentState.ROTATED, sequence)
        self.abandon_segment()
        self._file, self._header, self._table, self._size, self._zero_size = file, header, table, 0, 0

    def _get_path(self, sequence: int, table_version: int) -> str:
        return f"{self._directory}/{Segment(self.stream_id, sequence, table_version).get_name()}"

    def _create_file(self, sequence: int, table_version: int) -> FileIO:
        self._record_clock_offset(sequence, table_version)
        try:
            return open_private_file(self._get_path(sequence, table_version))
        except FileNotFoundError:
            create_private_directory(self._directory)
            return open_private_file(self._get_path(sequence, table_version))

    def _update_header(self, state: SegmentState, end_sequence: int) -> None:
        """Overwrite the header in place, which needs no free space. If that fails, the segment reads as crashed."""
        if self._file is not None and self._header is not None:
            header = self._header._replace(state=state, end_sequence=end_sequence)
            self._record_clock_offset(self._header.first_sequence, self._header.table_version)
            with contextlib.suppress(OSError):
                if self._zero_size:  # Only an open segment may end in zeros, also after a power loss.
                    self._file.truncate(HEADER_SIZE + self._size)
                    flush_file(self._file)
                    self._zero_size = 0
                os.pwrite(self._file.fileno(), header.to_bytes(), 0)
                flush_file(self._file)
