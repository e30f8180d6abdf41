"""The files to which a process appends its calls, one JSON line each, until the database has them.

A process locks its files for as long as it lives, and deletes them itself. So an unlocked file is a dead process's.
"""

import contextlib
import fcntl
import os
import threading
import uuid
from collections.abc import Iterator, Sequence
from io import FileIO
from pathlib import Path

import msgspec

from fedrouter.formats.files import create_private_directory, sync_directory
from fedrouter.integrations.usage.records import UsageRecord as UsageRecord
from fedrouter.router.state.locks import open_private_file, try_lock_file

# Version 2 adds optional fields to a record, so one reader serves both.
SPOOL_SUFFIX, _SPOOL_PATTERN = ".v2.spool", "*.v[12].spool"
# This limits the memory that a process uses while the disk is full.
_MAX_FILE_SIZE = 128 << 20


class CallStart(msgspec.Struct, frozen=True, tag="start", gc=False):
    """A later UsageRecord or CallEnd replaces `estimate`. Until then, the budget holds `reserved_cost` for it."""

    estimate: UsageRecord
    reserved_cost: float = 0.0


class CallEnd(msgspec.Struct, frozen=True, tag="end", gc=False):
    """The call was not billed."""

    decision_id: str


SpoolEntry = UsageRecord | CallStart | CallEnd
_decode_record = msgspec.json.Decoder(UsageRecord).decode
_decode_call = msgspec.json.Decoder(CallStart | CallEnd).decode


class SpoolFile:
    def __init__(self, directory: Path) -> None:
        """The file gets its suffix only once it is locked, because a reader deletes an unlocked one."""
        self.directory, path = directory, create_private_directory(directory) / uuid.uuid4().hex
        self._file, self._path = open_private_file(path), path.with_suffix(SPOOL_SUFFIX)
        fcntl.flock(self._file, fcntl.LOCK_EX)
        path.rename(self._path)
        self._size, self._flushed_size, self._flush_mutex = 0, 0, threading.Lock()

    def append_entry(self, entry: SpoolEntry) -> bool:
        """Return whether the whole line was written."""
        # The first newline ends a line that a full disk cut short.
        line = b"\n%b" % msgspec.json.encode(entry)
        with contextlib.suppress(OSError):
            if self._size < _MAX_FILE_SIZE and self._file.write(line) == len(line):
                self._size += len(line)
                return True
        return False

    def flush(self) -> None:
        """A failing disk fails no request."""
        with self._flush_mutex, contextlib.suppress(OSError):
            if (size := self._size) > self._flushed_size and not self._file.closed:
                os.fsync(self._file.fileno())
                if not self._flushed_size:
                    sync_directory(self.directory)
                self._flushed_size = size

    def delete(self) -> None:
        with self._flush_mutex:
            self._path.unlink(missing_ok=True)
            self.close()

    def close(self) -> None:
        self._file.close()


class SpoolContent(msgspec.Struct):
    """`records` ends with the estimates of the calls that dead processes left open. `open_calls` are in progress,
    and have the cost that is reserved for them.
    """

    records: list[UsageRecord]
    open_calls: list[UsageRecord]
    orphaned_paths: list[Path]


def _open_spools(directories: Sequence[Path]) -> Iterator[tuple[Path, FileIO]]:
    """List the directories again if a file has vanished, because its open calls have moved to a new file."""
    seen_paths, is_complete = set[Path](), False
    while not is_complete:
        paths = {path for directory in directories for path in directory.glob(_SPOOL_PATTERN)} - seen_paths
        seen_paths, is_complete = seen_paths | paths, True
        for path in sorted(paths):
            try:
                yield path, path.open("rb", buffering=0)
            except FileNotFoundError:
                is_complete = False


def read_spools(directories: Sequence[Path]) -> SpoolContent:
    records, orphaned_paths, ended_ids = [], [], set()
    estimates: dict[str, tuple[CallStart, bool]] = {}
    with contextlib.ExitStack() as stack:
        files = []
        # All locks are tested first, so that every file of a process that counts as dead is complete when it is read.
        for path, file in _open_spools(directories):
            stack.enter_context(file)
            is_orphaned = try_lock_file(file, fcntl.LOCK_SH) and os.fstat(file.fileno()).st_nlink > 0
            files.append((file, is_orphaned))
            orphaned_paths += [path] * is_orphaned
        for file, is_orphaned in files:
            # After a power loss, the zeros of an unflushed write can directly follow a flushed line.
            for line in file.readall().replace(b"\0", b"\n").splitlines():
                try:
                    entry = _decode_record(line) if line[:1] == b"[" else _decode_call(line)
                except ValueError:  # A full disk or a power loss can cut a line short.
                    continue
                if isinstance(entry, CallStart):
                    # The files have no order. A model only ever changes by losing its suffix for overhead.
                    other, _ = estimates.get(entry.estimate.decision_id, (entry, False))
                    if len(entry.estimate.model) <= len(other.estimate.model):
                        estimates[entry.estimate.decision_id] = entry, is_orphaned
                else:
                    ended_ids.add(entry.decision_id)
                    records += [entry] if isinstance(entry, UsageRecord) else []
    open_calls: list[UsageRecord] = []
    for start, is_orphaned in estimates.values():
        if (estimate := start.estimate).decision_id in ended_ids:
            continue
        if is_orphaned:
            records.append(estimate)
        else:
            open_calls.append(msgspec.structs.replace(estimate, cost=max(estimate.cost, start.reserved_cost)))
    return SpoolContent(records, open_calls, orphaned_paths)
