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
from typing import NamedTuple

import numpy as np

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import create_private_directory, inherit_owner, sync_directory
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.label_lists import LABEL_LISTS_FILE_NAME, format_label_list
from fedrouter.router.audit.records import DecisionRows, get_record_dtype, load_record_packing
from fedrouter.router.audit.segments import Segment, SegmentHeader, SegmentState
from fedrouter.router.feedback.erased_identifiers import ErasedIdentifiers
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import open_private_file

_SEGMENTS_PER_LOG = 64
_MAX_SEGMENT_SIZE = 256 << 20
_RETRY_SECONDS = 0.25
_DELETION_CHECK_INTERVAL_SECONDS = 0.1
# A disk that takes longer for a flush counts as stalled.
FLUSH_TIMEOUT_SECONDS = 2.0
TIMEOUT_TICK_COUNT = 20
# A decision waits 8 s for a stalled disk, which is below a client's default timeout and a worker's heartbeat timeout.
_REFUSAL_TICK_COUNT = 4 * TIMEOUT_TICK_COUNT
_CLOSE_TIMEOUT_SECONDS = 30.0

_logger = logging.getLogger(__name__)


class _QueuedRecords(NamedTuple):
    """The records of one `append_records` call. `label_lists` must be durable before them."""

    table: RoutingTable
    first_sequence: int
    records: Array
    label_lists: bytes


class AuditWriter:
    """Call `flush_records` between `append_records` and the reply. Only `flush_records` is thread-safe.

    A thread makes all system calls, because any of them can block on a stalled disk.
    """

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
        self._erased_identifiers = ErasedIdentifiers(settings.data_directory)
        self._file: FileIO | None = None
        self._header: SegmentHeader | None = None
        self._table: RoutingTable | None = None
        self._size = 0
        self._retry_time: float | None = None
        self._pending_label_lists, self._unwritten_label_lists = bytearray(), bytearray()
        self._written_label_lists: set[bytes] = set()
        self._deletion_check_time = 0.0
        self.note_labels = functools.lru_cache(16384)(self._note_labels)
        # The ends of the records that were queued, were written, that a flush has covered, and that have failed.
        self._queued_sequence = self._written_sequence = self._flushed_sequence = self._failed_sequence = 0
        self._refused_sequence = 0  # The end of the records that were queued at the latest timeout.
        self._queue: list[_QueuedRecords] = []
        self._is_closed = False
        mutex = threading.RLock()  # The garbage collector can call `close` in a thread that holds it.
        self._queue_condition, self._flush_condition = threading.Condition(mutex), threading.Condition(mutex)
        self._thread = threading.Thread(target=self._write_queue, name="fedrouter-audit", daemon=True)
        self._thread.start()

    def append_records(self, table: RoutingTable, rows: DecisionRows, row_count: int) -> bool:
        """Queue the first `row_count` of `rows`, which start at `next_sequence`. Return False if they are dropped.

        Sequence numbers are used up in either case, so a failure leaves a visible gap. Between a timeout of
        `flush_records` and the disk's recovery, raise RetryLaterError and use none.
        """
        if self._is_stalled():
            raise _create_stall_error()
        first_sequence, self.next_sequence = self.next_sequence, self.next_sequence + row_count
        if time.monotonic() < (self._retry_time or 0):
            return False
        records = np.zeros((row_count, get_record_dtype(table.embedding_space.dimension).itemsize // 4), np.uint32)
        load_record_packing()(records, *rows, 0, row_count)
        with self._queue_condition:
            self._queue.append(_QueuedRecords(table, first_sequence, records, bytes(self._pending_label_lists)))
            self._queued_sequence = self.next_sequence
            self._queue_condition.notify()
        self._pending_label_lists.clear()
        return True

    def flush_records(self, first_sequence: int) -> bool:
        """Wait until the records that were queued at `first_sequence` are durable. Return False if that fails.

        A timeout raises RetryLaterError, for all records that are queued by then. Threads that wait share a flush.
        """

        def is_finished() -> bool:
            return not max(self._flushed_sequence, self._refused_sequence) <= first_sequence < self._queued_sequence

        tick_seconds = FLUSH_TIMEOUT_SECONDS / TIMEOUT_TICK_COUNT
        with self._flush_condition:
            # Counting ticks, not reading a clock, keeps a pause of this process from passing for a stalled disk.
            if not any(self._flush_condition.wait_for(is_finished, tick_seconds) for _ in range(_REFUSAL_TICK_COUNT)):
                self._refused_sequence = self._queued_sequence
            if first_sequence < self._refused_sequence:
                raise _create_stall_error()
            return first_sequence >= self._failed_sequence

    def close(self) -> None:
        """If the disk is stalled, the thread closes the segment later, or the segment reads as crashed."""
        with self._queue_condition:
            self._is_closed = True
            self._queue_condition.notify()
        if self._thread is not threading.current_thread():
            self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def abandon_segment(self) -> None:
        """Close the file without changing it, as a forked child must do with its parent's segment."""
        if self._file is not None:
            with contextlib.suppress(OSError):
                self._file.close()
        self._file = self._table = None

    def _is_stalled(self) -> bool:
        return self._flushed_sequence < self._refused_sequence

    def _write_queue(self) -> None:
        erased_hashes, is_closed = frozenset[int](), False
        while not is_closed:
            with self._queue_condition:
                self._queue_condition.wait_for(lambda: self._queue or self._is_closed)
                queue, self._queue = self._queue, []
                end_sequence, is_closed = self._queued_sequence, self._is_closed
            start_time, earlier_hashes = time.monotonic(), erased_hashes
            with contextlib.suppress(FedRouterError, OSError):
                erased_hashes = self._erased_identifiers.get_hashes()
            self._unwritten_label_lists += b"".join([entry.label_lists for entry in queue])
            if self._is_stalled() and erased_hashes != earlier_hashes:
                # The requests of refused decisions have ended, and the erasure could not see their records.
                queue = [entry for entry in queue if entry.first_sequence >= self._refused_sequence]
            self._write_records(queue, end_sequence)
            queue.clear()
            is_slow = (duration_seconds := time.monotonic() - start_time) >= FLUSH_TIMEOUT_SECONDS
            if is_slow and self._is_stalled():
                _logger.error("audit log was stalled", extra={"duration_seconds": round(duration_seconds, 1)})
            with self._flush_condition:
                self._flushed_sequence = end_sequence
                self._flush_condition.notify_all()
        self._end_segment(SegmentState.CLOSED, self.next_sequence)

    def _write_records(self, queue: list[_QueuedRecords], end_sequence: int) -> None:
        try:
            self._check_deleted_files()
            parts: list[Array] = []
            next_sequence = self._written_sequence
            for table, sequence, records, _ in queue:
                if table is not self._table or sequence != next_sequence or self._size >= self._max_segment_size:
                    self._write_parts(parts, next_sequence)
                    self._open_segment(table, sequence)
                parts.append(records)
                self._size, next_sequence = self._size + records.nbytes, sequence + len(records)
            self._write_parts(parts, next_sequence)
        except Exception as error:  # Any uncaught error would end the thread, and with it the log.
            self._failed_sequence = end_sequence
            self._record_failure(error)
            self._update_header(SegmentState.OPEN, end_sequence)
        self._flush_segment()

    def _check_deleted_files(self) -> None:
        """If the open segment was deleted, start another, and repeat the label lists, which may be deleted too."""
        if (now := time.monotonic()) >= self._deletion_check_time:
            self._deletion_check_time = now + _DELETION_CHECK_INTERVAL_SECONDS
            if self._file is not None and not os.fstat(self._file.fileno()).st_nlink:
                self._table = None
                self._unwritten_label_lists += b"".join([b"\n" + line for line in self._written_label_lists])
                self._written_label_lists.clear()

    def _write_parts(self, parts: list[Array], end_sequence: int) -> None:
        """Empty `parts` with one system call, because this thread waits for the interpreter lock after each."""
        if parts:
            assert self._file is not None
            if self._unwritten_label_lists:
                self._write_label_lists()
            _write_content(self._file, (np.concatenate(parts) if len(parts) > 1 else parts[0]).data.cast("B"))
            self._retry_time, self._written_sequence = None, end_sequence
            parts.clear()

    def _end_segment(self, state: SegmentState, end_sequence: int) -> None:
        self._update_header(state, end_sequence)
        self._flush_segment()
        self.abandon_segment()

    def _flush_segment(self) -> None:
        try:
            if self._file is not None:
                os.fsync(self._file.fileno())
        except OSError as error:
            # Linux reports a failed writeback once, so a second attempt would prove nothing.
            self._failed_sequence = max(self._failed_sequence, self._written_sequence)
            self._record_failure(error)

    def _record_failure(self, error: Exception) -> None:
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
            _write_content(file, bytes(self._unwritten_label_lists))
            os.fsync(file.fileno())
        sync_directory(self._directory)
        self._written_label_lists.update(bytes(self._unwritten_label_lists).strip().splitlines())
        self._unwritten_label_lists.clear()

    def _open_segment(self, table: RoutingTable, sequence: int) -> None:
        dimension = table.embedding_space.dimension
        header = SegmentHeader(
            SegmentState.OPEN, dimension, table.version, sequence, sequence, table.blend_digest or ""
        )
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
        self._end_segment(SegmentState.ROTATED, sequence)
        self._file, self._header, self._table, self._size = file, header, table, 0

    def _get_path(self, sequence: int, table_version: int) -> str:
        return f"{self._directory}/{Segment(self.stream_id, sequence, table_version).get_name()}"

    def _create_file(self, sequence: int, table_version: int) -> FileIO:
        try:
            return open_private_file(self._get_path(sequence, table_version))
        except FileNotFoundError:
            create_private_directory(self._directory)
            return open_private_file(self._get_path(sequence, table_version))

    def _update_header(self, state: SegmentState, end_sequence: int) -> None:
        """Overwrite the header in place, which needs no free space. If that fails, the segment reads as crashed."""
        if self._file is not None and self._header is not None:
            header = self._header._replace(state=state, end_sequence=end_sequence)
            with contextlib.suppress(OSError):
                os.pwrite(self._file.fileno(), header.to_bytes(), 0)


def _create_stall_error() -> RetryLaterError:
    return RetryLaterError("the audit log cannot be written, because its disk has stalled", "audit_failed")


def _write_content(file: FileIO, content: bytes | memoryview) -> int:
    if file.write(content) != len(content):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return len(content)
