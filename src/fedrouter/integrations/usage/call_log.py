"""A process's local log of the calls that the firm store may lack. See journal/usage-in-the-store.md.

Each writer has one file of JSON lines in the data directory's `usage/`, and a second in memory-backed storage while the
disk is full or stalled. It locks them for as long as it lives, so unlocked files are a dead writer's. An empty marker
file exists while the store lists the writer as open, and another while the disk lacks entries.
"""

import asyncio
import collections
import contextlib
import fcntl
import itertools
import math
import os
import shutil
import threading
from collections.abc import Callable, Iterator, Sequence
from io import FileIO
from pathlib import Path

import msgspec

from fedrouter.errors import RetryLaterError
from fedrouter.formats.files import create_private_directory, sync_directory
from fedrouter.formats.usage import Turn, UsageRecord
from fedrouter.integrations.shared_memory import find_volatile_path
from fedrouter.integrations.shared_step import has_filling_group
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.storage.log_files import flush_file, write_content
from fedrouter.router.storage.record_log import TIMEOUT_TICK_COUNT, RecordLog

DIRECTORY_NAME = "usage"
LOG_SUFFIX = ".v2.log"
_MARKER_SUFFIX, _OVERFLOW_SUFFIX, _RESERVE_SUFFIX = ".open", ".overflow", ".reserve"
_RESERVE_SIZE = 8 << 20
_MAX_VOLATILE_SIZE = 128 << 20


class LogEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """With `is_open`, `record` is the estimate for a call in progress. It counts if no later entry replaces it."""

    sequence: int
    record: UsageRecord | None = None
    is_open: bool = False
    turns: Sequence[Turn] = ()


# A list is a snapshot, which replaces all earlier entries.
_Item = LogEntry | list[LogEntry]
_encode_lines = msgspec.json.Encoder().encode_lines
_decode_entry = msgspec.json.Decoder(LogEntry).decode


class _LogFile:
    """Each method raises OSError, and then leaves the earlier entries as they were."""

    def __init__(self, path: Path, is_volatile: bool = False) -> None:
        self._path, self._is_volatile = path, is_volatile
        self._file: FileIO | None = None
        self._size = self.last_sequence = 0

    @property
    def is_open(self) -> bool:
        return self._file is not None

    def move_to_reserve(self, reserve_path: Path) -> None:
        """Continue in that file, whose blocks are allocated. This needs no free space."""
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(FileIO(reserve_path, "r+"))
            fcntl.flock(file, fcntl.LOCK_EX)
            write_content(file, 0, memoryview(os.pread(self._file.fileno(), self._size, 0) if self._file else b""))
            flush_file(file)
            reserve_path.replace(self._path)
            stack.pop_all()
        self.close()
        self._file = file
        sync_directory(self._path.parent)

    def append_entries(self, entries: Sequence[LogEntry]) -> None:
        if self._file is None:
            return self.replace_entries(entries)
        if self._is_volatile and self._size > _MAX_VOLATILE_SIZE:
            raise OSError(f"{self._path} has more than {_MAX_VOLATILE_SIZE} bytes")
        # The first line feed ends a line that a failed write has cut short.
        write_content(self._file, self._size, memoryview(content := b"\n" + _encode_lines(entries)))
        if not self._is_volatile:
            flush_file(self._file)
        self._size, self.last_sequence = self._size + len(content), max(self.last_sequence, entries[-1].sequence)

    def replace_entries(self, entries: Sequence[LogEntry]) -> None:
        """The new file gets its name only once it is locked."""
        if self._is_volatile:
            self._path.parent.mkdir(0o700, exist_ok=True)
        else:
            create_private_directory(self._path.parent)
        file = open_private_file(temporary_path := self._path.with_suffix(".tmp"))
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
            write_content(file, 0, memoryview(content := _encode_lines(entries)))
            if not self._is_volatile:
                flush_file(file)
            temporary_path.replace(self._path)
        except OSError:
            file.close()
            temporary_path.unlink(missing_ok=True)
            raise
        self.close()
        self._file, self._size, self.last_sequence = file, len(content), entries[-1].sequence
        if not self._is_volatile:
            sync_directory(self._path.parent)

    def delete(self) -> None:
        if self._file is not None:
            self._path.unlink(missing_ok=True)
            self.close()

    def close(self) -> None:
        file, self._file = self._file, None
        if file is not None:
            file.close()


class CallLog:
    """The caller serializes its calls, and gives the entries increasing sequence numbers. No method raises.

    `durable_sequence` is that of the last entry which a power loss cannot take. With `has_reserve`, the log allocates
    space in advance, for a store on the same disk, which fills with it. `flush_copies` runs before each snapshot, and
    makes the other copies of the dropped entries durable.
    """

    def __init__(
        self, data_directory: Path, writer_id: str, has_reserve: bool = False,
        flush_copies: Callable[[], None] = lambda: None,
    ) -> None:  # fmt: skip
        self._flush_copies = flush_copies
        self._overflow_path, self._reserve_path = (
            get_marker_path(data_directory, writer_id).with_suffix(suffix)
            for suffix in (_OVERFLOW_SUFFIX, _RESERVE_SUFFIX)
        )
        self._needs_reserve, self._has_overflow = has_reserve, False
        self._is_reserve_enabled = has_reserve
        disk_path, *volatile_paths = (path / f"{writer_id}{LOG_SUFFIX}" for path in list_directories(data_directory))
        self._disk_file = _LogFile(disk_path)
        self._volatile_file = _LogFile(volatile_paths[0], is_volatile=True) if volatile_paths else None
        self._volatile_mutex = threading.Lock()
        self._buffer: list[_Item] = []
        self._buffer_mutex, self._is_scheduled = threading.Lock(), False
        self._queue = collections.deque[list[_Item]]()  # What `_log` has yet to write.
        self._log = RecordLog[list[_Item]](
            "usage", self._write_group, report_stall=self._report_stall, refusal_tick_count=TIMEOUT_TICK_COUNT
        )
        self._position, self.durable_sequence = -1, 0
        self.lost_sequence = math.inf  # The first entry since the last snapshot that neither file has taken.
        self.needs_snapshot = False  # The disk may lack the last one. The caller resets this.

    def append_entry(self, item: _Item) -> None:
        """The entries of one event loop iteration wake the log's thread once."""
        self._buffer.append(item)
        if not self._is_scheduled:
            try:
                asyncio.get_running_loop().call_soon(self._submit_unawaited_entries)
                self._is_scheduled = True
            except RuntimeError:
                self.submit_entries()

    def submit_entries(self) -> None:
        with self._buffer_mutex:
            self._is_scheduled = False
            if items := self._buffer[:]:
                del self._buffer[: len(items)]  # Another thread may have appended meanwhile.
                self._queue.append(items)
                try:
                    self._position = self._log.append_record(items)
                except RetryLaterError:
                    self._write_volatile_file([self._queue.pop()])

    def submit_open_entries(self) -> None:
        """Submit the entries if any is one that the store never gets."""
        if any(isinstance(item, list) or item.is_open for item in self._buffer):
            self.submit_entries()

    async def wait_until_written(self) -> None:
        """Afterwards, the entries so far survive a power loss, or only this process if the disk has failed."""
        self.submit_entries()
        await self._log.wait_until_finished(self._position)

    def flush_entries(self) -> None:
        """`wait_until_written` for a thread."""
        self.submit_entries()
        with contextlib.suppress(RetryLaterError):
            self._log.flush_records(self._position)

    def close(self, should_delete: bool) -> None:
        self.submit_entries()
        self._log.close()
        for path in (self._reserve_path, *[self._overflow_path] * should_delete):
            with contextlib.suppress(OSError):
                path.unlink()
        for file in filter(None, (self._disk_file, self._volatile_file)):
            with contextlib.suppress(OSError):
                file.delete() if should_delete else file.close()

    def abandon_files(self) -> None:
        """A forked child gives up its copies of the parent's locks."""
        for file in filter(None, (self._disk_file, self._volatile_file)):
            file.close()

    def _submit_unawaited_entries(self) -> None:
        self._is_scheduled = False
        if self._buffer and not has_filling_group():  # Its step submits them with later ones.
            self.submit_entries()

    def _write_group(self, items: list[list[_Item]]) -> None:
        snapshot, entries = _split_group(items)
        try:
            try:
                self._write_disk_file(snapshot, entries)
            except OSError:
                if not self._is_reserve_enabled:
                    raise
                self.needs_snapshot, snapshot = True, []
                self._write_reserve([item for item in itertools.chain(*items) if not isinstance(item, list)])
        except OSError:
            if self._write_volatile_file(items) or self._disk_file.is_open:
                with contextlib.suppress(OSError):  # An empty file needs no free block.
                    open_private_file(self._overflow_path).close()
                    self._has_overflow = True
                    sync_directory(self._overflow_path.parent)
            raise
        finally:
            for _ in items:
                self._queue.popleft()
        self.durable_sequence = self._disk_file.last_sequence
        if snapshot and (file := self._volatile_file):
            with self._volatile_mutex:
                if file.last_sequence <= snapshot[-1].sequence:
                    file.delete()

    def _write_disk_file(self, snapshot: list[LogEntry], entries: list[LogEntry]) -> None:
        if not snapshot:
            self._disk_file.append_entries(entries)
        else:
            self._flush_copies()
            self._disk_file.replace_entries(snapshot + entries)
            if self.lost_sequence <= snapshot[-1].sequence:
                self.lost_sequence = math.inf
            if self._has_overflow:
                self._overflow_path.unlink(missing_ok=True)
                self._has_overflow = False
        if self._needs_reserve and snapshot:
            self._allocate_reserve()

    def _allocate_reserve(self) -> None:
        """It takes none of the last space on a disk."""
        with contextlib.suppress(OSError):
            if shutil.disk_usage(self._reserve_path.parent).free > 4 * _RESERVE_SIZE:
                with open_private_file(self._reserve_path) as file:
                    os.posix_fallocate(file.fileno(), 0, _RESERVE_SIZE)
                self._needs_reserve = False

    def _write_reserve(self, entries: list[LogEntry]) -> None:
        """Call this after the disk has refused a write. The earlier entries stay, because a snapshot needs space."""
        if not self._needs_reserve:
            self._needs_reserve = True
            self._disk_file.move_to_reserve(self._reserve_path)
        if entries:
            self._disk_file.append_entries(entries)

    def _report_stall(self, is_stalled: bool) -> None:
        if is_stalled:
            self._write_volatile_file(list(self._queue.copy()))

    def _write_volatile_file(self, items: list[list[_Item]]) -> bool:
        """Return whether it succeeded. Memory-backed storage cannot stall, so any thread may write there."""
        snapshot, entries = _split_group(items)
        self.needs_snapshot = True
        with self._volatile_mutex:
            with contextlib.suppress(OSError):
                if file := self._volatile_file:
                    if snapshot and file.last_sequence <= snapshot[-1].sequence:
                        file.replace_entries(snapshot + entries)
                    elif snapshot or entries:
                        file.append_entries(snapshot + entries)
                    return True
            self.lost_sequence = min([self.lost_sequence, *(entry.sequence for entry in entries[:1])])
        return False


def _split_group(items: list[list[_Item]]) -> tuple[list[LogEntry], list[LogEntry]]:
    """Return the last snapshot, and the entries after it."""
    snapshot: list[LogEntry] = []
    entries: list[LogEntry] = []
    for item in itertools.chain.from_iterable(items):
        if isinstance(item, list):
            snapshot, entries = item, []
        else:
            entries.append(item)
    return snapshot, entries


class WriterFiles:
    """One writer's open files. `last_sequence` is the highest that `read_entries` has seen."""

    def __init__(self, data_directory: Path, writer_id: str, files: list[FileIO]) -> None:
        self.writer_id, self._files, self.last_sequence = writer_id, files, 0
        self.data_directory, self.marker_path = data_directory, get_marker_path(data_directory, writer_id)
        # A file without a link was replaced after it was opened.
        self.is_dead = all(try_lock_file(file, fcntl.LOCK_SH) and os.fstat(file.fileno()).st_nlink for file in files)

    def get_loss_time(self) -> float | None:
        """Return when a dead writer's disk filled up, if a reboot has since taken the entries that it lacks."""
        if self.is_dead and all(Path(file.name).parent == self.marker_path.parent for file in self._files):
            with contextlib.suppress(FileNotFoundError):
                return self.marker_path.with_suffix(_OVERFLOW_SUFFIX).stat().st_mtime
        return None

    def read_entries(self) -> Iterator[LogEntry]:
        """Yield the finished entries, and then the open calls. Some of those may have ended in the other file."""
        open_entries: dict[str, LogEntry] = {}
        for entry in (entry for file in self._files for entry in _read_file(file)):
            self.last_sequence = max(self.last_sequence, entry.sequence)
            if (record := entry.record) is not None and record.outcome == "answer" and record.quality is not None:
                # Up to release 0.4.0, a grade was a copy of its answer's record.
                entry = LogEntry(entry.sequence, record.create_grade(record.quality, None))
            if entry.record is not None:
                other = open_entries.pop(entry.record.decision_id, entry)
                if entry.is_open:
                    open_entries[entry.record.decision_id] = entry if entry.sequence >= other.sequence else other
                    continue
            yield entry
        yield from open_entries.values()

    def delete_files(self) -> None:
        for suffix in (_OVERFLOW_SUFFIX, _RESERVE_SUFFIX):
            self.marker_path.with_suffix(suffix).unlink(missing_ok=True)
        for file in self._files:
            Path(file.name).unlink(missing_ok=True)


def _read_file(file: FileIO) -> Iterator[LogEntry]:
    with open(file.fileno(), "rb", closefd=False) as reader:
        reader.seek(0)
        for line in reader:
            # A full disk or a power loss can cut a line short, or leave zeros in the place of an unflushed write.
            with contextlib.suppress(ValueError):
                yield _decode_entry(line.strip(b"\0"))


def get_marker_path(data_directory: Path, writer_id: str) -> Path:
    return data_directory / DIRECTORY_NAME / f"{writer_id}{_MARKER_SUFFIX}"


def list_marker_paths(data_directory: Path) -> list[Path]:
    return list((data_directory / DIRECTORY_NAME).glob(f"*{_MARKER_SUFFIX}"))


def has_open_writer(data_directory: Path) -> bool:
    """Return whether the store lists a writer of this directory as open, and so as a gap while it is cut off."""
    return bool(list_marker_paths(data_directory))


def list_directories(data_directory: Path) -> list[Path]:
    volatile_path = find_volatile_path(data_directory, DIRECTORY_NAME)
    return [data_directory / DIRECTORY_NAME, *([volatile_path] if volatile_path else [])]


@contextlib.contextmanager
def open_logs(data_directory: Path | None) -> Iterator[list[WriterFiles]]:
    """Open the logs before a read of the store: whatever has left them by then is in the store."""
    files_by_writer = collections.defaultdict[str, list[FileIO]](list)
    # A running writer has a file for as long as it has this marker, so that is listed first.
    for path in (data_directory / DIRECTORY_NAME).glob(f"*{_OVERFLOW_SUFFIX}") if data_directory else ():
        files_by_writer[path.stem] = []
    with contextlib.ExitStack() as stack:
        # A snapshot reaches the disk before the volatile file is deleted, so that is opened first.
        for directory in reversed(list_directories(data_directory) if data_directory else []):
            for path in directory.glob(f"*{LOG_SUFFIX}"):
                with contextlib.suppress(FileNotFoundError):
                    files_by_writer[path.name.removesuffix(LOG_SUFFIX)].append(stack.enter_context(FileIO(path)))
        yield [WriterFiles(data_directory or Path(), name, files[::-1]) for name, files in files_by_writer.items()]
