"""Appends one process's decisions to the audit log."""

import contextlib
import errno
import fcntl
import logging
import os
import secrets
import time
from io import FileIO

from fedrouter.formats.federation import get_time_ms
from fedrouter.policy.table import RoutingTable
from fedrouter.router.audit.records import Array, pack_records
from fedrouter.router.audit.segments import Segment, SegmentHeader, SegmentState
from fedrouter.router.locks import open_private_file
from fedrouter.router.settings import NodeSettings

_SEGMENTS_PER_LOG = 64
_MAX_SEGMENT_SIZE = 256 << 20
_RETRY_SECONDS = 0.25

_logger = logging.getLogger(__name__)


class AuditWriter:
    """A record reaches the kernel before its reply is sent, so only a failure of the machine or disk loses one."""

    def __init__(self, settings: NodeSettings) -> None:
        self.stream_id = f"{get_time_ms():012x}{secrets.token_hex(4)}"
        self.next_sequence = 0
        self._settings = settings
        self._max_segment_size = min((settings.audit_size_mib << 20) // _SEGMENTS_PER_LOG, _MAX_SEGMENT_SIZE)
        self._file: FileIO | None = None
        self._header: SegmentHeader | None = None
        self._table: RoutingTable | None = None
        self._size = 0
        self._retry_time: float | None = None

    def append_records(self, table: RoutingTable, parameters: Array, decisions: Array, queries: Array) -> bool:
        """Record decisions from `next_sequence` on, and return whether that succeeded.

        Sequence numbers are used up in either case, so a failure leaves a visible gap.
        """
        first_sequence = self.next_sequence
        try:
            if self._retry_time is not None and time.monotonic() < self._retry_time:
                return False
            if table is not self._table or self._size >= self._max_segment_size:
                self._open_segment(table)
            assert self._file is not None
            records = pack_records(first_sequence, get_time_ms(), parameters, decisions, queries)
            if self._file.write(records.data) != records.nbytes:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            self._size += records.nbytes
            self._retry_time = None
            return True
        except OSError as error:
            if self._retry_time is None:
                _logger.error("audit log cannot be written", extra={"error": str(error)})
            # A record's position must match its sequence number, so the stream continues in a new segment.
            self._table, self._retry_time = None, time.monotonic() + _RETRY_SECONDS
            self._update_header(SegmentState.OPEN)
            return False
        finally:
            self.next_sequence = first_sequence + len(decisions)

    def close(self) -> None:
        self._update_header(SegmentState.CLOSED)
        self.abandon_segment()

    def abandon_segment(self) -> None:
        """Close the file without changing it, as a forked child must do with its parent's segment."""
        if self._file is not None:
            with contextlib.suppress(OSError):
                self._file.close()
        self._file = self._table = None

    def _open_segment(self, table: RoutingTable) -> None:
        sequence = self.next_sequence
        header = SegmentHeader(
            SegmentState.OPEN, table.embedding_space.dimension, table.version, sequence, sequence,
            table.blend_digest or "",
        )  # fmt: skip
        path = Segment(self.stream_id, sequence, table.version).get_path(self._settings.data_directory)
        path.parent.mkdir(mode=0o700, exist_ok=True)
        file, content = open_private_file(path), header.to_bytes()
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
            if file.write(content) != len(content):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        except OSError:
            file.close()
            path.unlink()
            raise
        self._update_header(SegmentState.ROTATED)
        self.abandon_segment()
        self._file, self._header, self._table, self._size = file, header, table, 0

    def _update_header(self, state: SegmentState) -> None:
        """Overwrite the header in place, which needs no free space. If that fails, the segment reads as crashed."""
        if self._file is not None and self._header is not None:
            header = self._header._replace(state=state, end_sequence=self.next_sequence)
            with contextlib.suppress(OSError):
                os.pwrite(self._file.fileno(), header.to_bytes(), 0)
