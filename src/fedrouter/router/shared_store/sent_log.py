"""A node's copy of rows that the shared store has confirmed, for a store that returns from a backup.

Each process appends lines to a *stream* of its own. A stream's files are named `STREAM_ID-OFFSET.jsonl`, after the
offset of their first byte, so a missing part shows. See journal/resending-after-a-restore.md.
"""

import contextlib
import fcntl
import itertools
import math
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from io import FileIO
from pathlib import Path
from typing import NamedTuple

from fedrouter.errors import FedRouterError
from fedrouter.firm_store import sent_logs
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.sent_logs import Position
from fedrouter.formats.files import create_private_directory, sync_directory
from fedrouter.router.state.locks import hold_lock, open_private_file
from fedrouter.router.state.release_lock import STATE_FILE_NAME
from fedrouter.router.state.retention_clock import get_retention_time
from fedrouter.router.storage.log_files import delete_expired_file, flush_file, write_content

GRADES_DIRECTORY_NAME, USAGE_DIRECTORY_NAME = "sent-grades.1", "sent-usage.1"
# It marks a directory whose sent logs a client follows.
CLIENT_FILE_NAME = "client.json"
_RETENTION_DAYS = 30
_MAX_DIRECTORY_SIZE = 1 << 30
_MAX_FILE_SIZE, _MAX_FILE_SECONDS = 16 << 20, 86_400
PAGE_SIZE = 512 << 10

# It gets whole lines, the time of their file's last write, and whether the stream is complete before them. It gives
# the store what that lacks of them, and returns whether the stream is still complete.
LineSender = Callable[[list[bytes], float, bool], bool]


class SentFile(NamedTuple):
    stream_id: str
    offset: int
    path: Path


class SentLog:
    """One stream. It is thread-safe, and a forked child starts another."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._durable_path = ""  # The last file whose directory entry was flushed.
        self._start_stream()

    def append_lines(self, create_lines: Callable[[], bytes]) -> None:
        """`create_lines` runs under the file's lock, which an erasure takes after its entry is in the erasure log.

        The store has the rows, so a full disk or a damaged erasure log only leaves a hole in the stream.
        """
        if self._process_id != os.getpid():
            self._start_stream()
        with self._mutex:
            try:
                with self._open_file() as file, hold_lock(file):
                    write_content(file, self._offset - self._file_offset, memoryview(content := create_lines()))
                self._offset += len(content)
                self._unflushed_paths.add(self._get_path())
            except (FedRouterError, OSError):
                self.skip_lines()

    def flush_lines(self) -> None:
        """Make the appended lines durable, unless the disk fails. Another thread may append meanwhile."""
        for path in list(self._unflushed_paths):
            self._unflushed_paths.discard(path)
            with contextlib.suppress(OSError), FileIO(path) as file:
                flush_file(file)
                if path != self._durable_path:
                    sync_directory(self._directory)
                    self._durable_path = path

    def skip_lines(self) -> None:
        """Leave a hole for lines that are not appended. The offset is beyond any part of a failed write."""
        self._offset += 1 << 32
        self._rotation_time = 0.0

    def _start_stream(self) -> None:
        self._process_id, self._mutex, self._stream_id = os.getpid(), threading.Lock(), secrets.token_hex(16)
        self._offset = self._file_offset = 0
        self._rotation_time, self._unflushed_paths = 0.0, set[str]()

    def _get_path(self) -> str:
        return f"{self._directory}/{self._stream_id}-{self._file_offset}.jsonl"

    def _open_file(self) -> FileIO:
        if time.monotonic() < self._rotation_time and self._offset - self._file_offset < _MAX_FILE_SIZE:
            with contextlib.suppress(FileNotFoundError):
                return FileIO(self._get_path(), "r+")
        self._file_offset, self._rotation_time = self._offset, time.monotonic() + _MAX_FILE_SECONDS
        create_private_directory(self._directory)
        return open_private_file(Path(self._get_path()))


def has_follower(data_directory: Path) -> bool:
    """Only a node or a client erases and expires sent logs. A calibration can have a directory of its own."""
    return (data_directory / STATE_FILE_NAME).exists() or (data_directory / CLIENT_FILE_NAME).exists()


def list_sent_files(directory: Path) -> list[SentFile]:
    """Return them by stream, and then by offset."""
    parts = ((*path.stem.rpartition("-"), path) for path in directory.glob("*-*.jsonl"))
    return sorted(SentFile(stream_id, int(offset), path) for stream_id, _, offset, path in parts if offset.isdecimal())


def delete_old_sent_files(data_directory: Path, feedback_retention_days: int | None) -> None:
    now, grade_days = get_retention_time(data_directory), min(feedback_retention_days or math.inf, _RETENTION_DAYS)
    _delete_old_files(data_directory / USAGE_DIRECTORY_NAME, now - 86_400 * _RETENTION_DAYS)
    _delete_old_files(data_directory / GRADES_DIRECTORY_NAME, now - 86_400 * grade_days)


def _delete_old_files(directory: Path, expiry_time: float) -> None:
    """Delete the files that were last written before `expiry_time`, and the oldest beyond _MAX_DIRECTORY_SIZE."""
    statuses, total_size = {}, 0
    for file in list_sent_files(directory):
        with contextlib.suppress(FileNotFoundError):
            statuses[file.path] = file.path.stat()
    for path, status in sorted(statuses.items(), key=lambda item: item[1].st_mtime, reverse=True):
        total_size += status.st_size
        if total_size > _MAX_DIRECTORY_SIZE:
            delete_expired_file(path, lambda _: True)
        elif status.st_mtime < expiry_time:
            delete_expired_file(path, lambda status: status.st_mtime < expiry_time)


def send_unless_stored(store: FirmStore, stream_id: str, size: int, send_content: Callable[[], None]) -> None:
    """Call `send_content` for a whole file of `size` bytes, unless the store has recorded that size."""
    if store.run(sent_logs.get_offsets, [stream_id]).get(stream_id) != size:
        _, token = store.run(sent_logs.start_advance, stream_id)
        send_content()
        store.run(sent_logs.finish_advance, stream_id, token, Position(size))


def send_missing_lines(store: FirmStore, directory: Path, send_lines: LineSender) -> None:
    """Pass each line beyond the store's position to `send_lines`, and advance that position."""
    if not (all_files := list_sent_files(directory)):
        return
    offsets = store.run(sent_logs.get_offsets, {file.stream_id for file in all_files})
    for stream_id, files in itertools.groupby(all_files, lambda file: file.stream_id):
        with contextlib.suppress(BlockingIOError):  # A paused writer must not hold up the other streams.
            _send_stream(store, list(files), offsets.get(stream_id, 0), send_lines)


def read_unchecked_pages(store: FirmStore, directory: Path) -> Iterator[list[bytes]]:
    """Yield the lines beyond the store's positions, which the follower has yet to compare with the store."""
    all_files = list_sent_files(directory)
    offsets = store.run(sent_logs.get_offsets, {file.stream_id for file in all_files}) if all_files else {}
    for file in all_files:
        with contextlib.suppress(BlockingIOError, FileNotFoundError):
            offset = max(offsets.get(file.stream_id, 0), file.offset)
            end_offset = file.offset + file.path.stat().st_size
            while offset < end_offset and (page := _read_page(file, offset)):
                yield page[0]
                offset += sum(map(len, page[0]))


def _send_stream(store: FirmStore, files: list[SentFile], offset: int, send_lines: LineSender) -> None:
    for file in files:
        end_offset = file.offset
        with contextlib.suppress(FileNotFoundError):
            end_offset += file.path.stat().st_size
        while max(offset, file.offset) < end_offset and (page := _read_page(file, offset)):
            position, token = store.run(sent_logs.start_advance, file.stream_id)
            if position.offset != offset:  # The store was restored meanwhile.
                return
            lines, write_time = page
            is_complete = send_lines(lines, write_time, position.is_complete and file.offset <= offset)
            offset = max(offset, file.offset) + sum(map(len, lines))
            store.run(sent_logs.finish_advance, file.stream_id, token, Position(offset, is_complete))


def _read_page(file: SentFile, offset: int) -> tuple[list[bytes], float] | None:
    """Return whole lines from the stream's `offset` on, and the time of the last write, or raise BlockingIOError."""
    with contextlib.suppress(FileNotFoundError), FileIO(file.path) as raw_file:
        flush_file(raw_file)
        fcntl.flock(raw_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        try:
            with open(raw_file.fileno(), "rb", closefd=False) as reader:
                reader.seek(max(offset - file.offset, 0))
                lines = [line for line in reader.readlines(PAGE_SIZE) if line.endswith(b"\n")]
        finally:
            fcntl.flock(raw_file, fcntl.LOCK_UN)  # A child that was forked meanwhile would keep the lock.
        return (lines, os.fstat(raw_file.fileno()).st_mtime) if lines else None
    return None
