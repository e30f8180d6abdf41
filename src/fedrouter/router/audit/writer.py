"""Appends one process's decisions to the audit log."""

import contextlib
import errno
import fcntl
import functools
import logging
import os
import secrets
import threading
import time
from collections.abc import Callable
from io import FileIO

import numpy as np

from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import create_private_directory, inherit_owner, sync_directory
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.label_lists import LABEL_LISTS_FILE_NAME, format_label_list
from fedrouter.router.audit.records import DecisionRows, get_record_dtype, load_record_packing
from fedrouter.router.audit.segments import Segment, SegmentHeader, SegmentState
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import open_private_file

_SEGMENTS_PER_LOG = 64
_MAX_SEGMENT_SIZE = 256 << 20
_RETRY_SECONDS = 0.25
# The records of one system call stay in the L2 cache until the operating system has copied them.
_WRITE_RECORD_COUNT = 512

_logger = logging.getLogger(__name__)


class AuditWriter:
    """Call `flush_records` between `append_records` and the reply. Only `flush_records` is thread-safe."""

    def __init__(self, settings: NodeSettings, store_blend_copy: Callable[[str], None]) -> None:
        """`store_blend_copy` takes a blend's digest, and raises OSError if a replay would lack that blend."""
        self._store_blend_copy = store_blend_copy
        self.stream_id = f"{get_time_ms():012x}{secrets.token_hex(4)}"
        self.next_sequence = 0
        self._directory = os.fspath(settings.data_directory / "audit")
        with contextlib.suppress(OSError):  # Unlike an empty file, a new directory needs free space.
            os.mkdir(self._directory, 0o700)
            inherit_owner(self._directory)
        self._max_segment_size = min((settings.audit_size_mib << 20) // _SEGMENTS_PER_LOG, _MAX_SEGMENT_SIZE)
        self._file: FileIO | None = None
        self._header: SegmentHeader | None = None
        self._table: RoutingTable | None = None
        self._size = 0
        self._retry_time: float | None = None
        self._records = np.zeros((0, 0), np.uint32)
        self._record_bytes, self._record_size = memoryview(b""), 0
        self._pending_label_lists = bytearray()
        self.note_labels = functools.lru_cache(16384)(self._note_labels)
        # The ends of the records that were written, that a flush has covered, and that a failed flush has covered.
        self._written_sequence = self._flushed_sequence = self._failed_sequence = 0
        self._flush_mutex = threading.Lock()

    def append_records(self, table: RoutingTable, rows: DecisionRows, row_count: int) -> bool:
        """Record the first `row_count` of `rows`, which start at `next_sequence`. Return whether that succeeded.

        Sequence numbers are used up in either case, so a failure leaves a visible gap.
        """
        try:
            if self._retry_time is not None and time.monotonic() < self._retry_time:
                return False
            if table is not self._table or self._size >= self._max_segment_size:
                self._open_segment(table)
            assert self._file is not None
            if self._pending_label_lists:
                self._write_label_lists()
            pack_records = load_record_packing()
            for start in range(0, row_count, _WRITE_RECORD_COUNT):
                end = min(start + _WRITE_RECORD_COUNT, row_count)
                pack_records(self._records, *rows, start, end)
                self._size += _write_content(self._file, self._record_bytes[: (end - start) * self._record_size])
            self._retry_time, self._written_sequence = None, self.next_sequence + row_count
            return True
        except OSError as error:
            self._record_failure(error)
            self._update_header(SegmentState.OPEN)
            return False
        finally:
            self.next_sequence += row_count

    def flush_records(self, first_sequence: int) -> bool:
        """Make the records durable that were appended at `first_sequence`. Return False if the flush failed.

        Threads that wait during one flush share the next.
        """
        with self._flush_mutex:
            if self._flushed_sequence <= first_sequence < self._written_sequence:
                self._flush_segment()
            return first_sequence >= self._failed_sequence

    def close(self) -> None:
        self._end_segment(SegmentState.CLOSED)

    def abandon_segment(self) -> None:
        """Close the file without changing it, as a forked child must do with its parent's segment."""
        if self._file is not None:
            with contextlib.suppress(OSError):
                self._file.close()
        self._file = self._table = None

    def _end_segment(self, state: SegmentState) -> None:
        with self._flush_mutex:
            self._update_header(state)
            self._flush_segment()
            self.abandon_segment()

    def _flush_segment(self) -> None:
        sequence = self._written_sequence
        try:
            if self._file is not None:
                os.fsync(self._file.fileno())
        except OSError as error:
            # Linux reports a failed writeback once, so a second attempt would prove nothing.
            self._failed_sequence = sequence
            self._record_failure(error)
        self._flushed_sequence = sequence

    def _record_failure(self, error: OSError) -> None:
        if self._retry_time is None:
            _logger.error("audit log cannot be written", extra={"error": str(error)})
        # A record's position must match its sequence number, so the stream continues in a new segment.
        self._table, self._retry_time = None, time.monotonic() + _RETRY_SECONDS

    def _note_labels(self, client: str | None, matter: str | None) -> None:
        """Call this, through `note_labels`, before a record with these labels is appended."""
        self._pending_label_lists += format_label_list("client", client) + format_label_list("matter", matter)

    def _write_label_lists(self) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        with FileIO(os.open(f"{self._directory}/{LABEL_LISTS_FILE_NAME}", flags, 0o600), "a") as file:
            inherit_owner(f"{self._directory}/{LABEL_LISTS_FILE_NAME}")
            _write_content(file, bytes(self._pending_label_lists))
            os.fsync(file.fileno())
        sync_directory(self._directory)
        self._pending_label_lists.clear()

    def _open_segment(self, table: RoutingTable) -> None:
        sequence, dimension = self.next_sequence, table.embedding_space.dimension
        header = SegmentHeader(
            SegmentState.OPEN, dimension, table.version, sequence, sequence, table.blend_digest or ""
        )
        if self._header is None or dimension != self._header.dimension:
            self._record_size = get_record_dtype(dimension).itemsize
            self._records = np.zeros((_WRITE_RECORD_COUNT, self._record_size // 4), np.uint32)
            self._record_bytes = self._records.data.cast("B")
        if self._header is None and sequence > 0:
            # An empty first segment tells a replay that the stream's start was dropped, not rotated out.
            self._create_file(0, table.version).close()
        if table.blend_digest:
            self._store_blend_copy(table.blend_digest)
        file = self._create_file(sequence, table.version)
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
            _write_content(file, header.to_bytes())
            os.fsync(file.fileno())
            sync_directory(self._directory)
            if self._header is None:
                sync_directory(os.path.dirname(self._directory))
        except OSError:
            file.close()
            if sequence > 0:
                os.unlink(self._get_path(sequence, table.version))
            raise
        self._end_segment(SegmentState.ROTATED)
        self._file, self._header, self._table, self._size = file, header, table, 0

    def _get_path(self, sequence: int, table_version: int) -> str:
        return f"{self._directory}/{Segment(self.stream_id, sequence, table_version).get_name()}"

    def _create_file(self, sequence: int, table_version: int) -> FileIO:
        try:
            return open_private_file(self._get_path(sequence, table_version))
        except FileNotFoundError:
            create_private_directory(self._directory)
            return open_private_file(self._get_path(sequence, table_version))

    def _update_header(self, state: SegmentState) -> None:
        """Overwrite the header in place, which needs no free space. If that fails, the segment reads as crashed."""
        if self._file is not None and self._header is not None:
            header = self._header._replace(state=state, end_sequence=self.next_sequence)
            with contextlib.suppress(OSError):
                os.pwrite(self._file.fileno(), header.to_bytes(), 0)


def _write_content(file: FileIO, content: bytes | memoryview) -> int:
    if file.write(content) != len(content):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return len(content)
