"""Files that the processes of a node share, and advisory locks, which the kernel releases when their holder dies."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path

from fedrouter.errors import RetryLaterError
from fedrouter.formats.files import inherit_owner

_LOCK_RETRY_SECONDS = 0.005


def open_private_file(path: Path | str) -> FileIO:
    """Open `path` for reading and writing without truncating it. A new file is accessible to its owner only."""
    try:
        return FileIO(path, "r+")
    except FileNotFoundError:
        file = FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+")
    inherit_owner(path)
    return file


def try_lock_file(file: FileIO, operation: int = fcntl.LOCK_EX) -> bool:
    try:
        fcntl.flock(file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def is_file_locked(path: Path) -> bool:
    """Return whether a process holds a lock on `path`, which need not exist."""
    with suppress(FileNotFoundError), FileIO(path) as file:
        if not try_lock_file(file):
            return True
        fcntl.flock(file, fcntl.LOCK_UN)  # A child that was forked meanwhile would keep the lock.
    return False


@contextmanager
def hold_lock(file: FileIO, may_wait: bool = True) -> Iterator[None]:
    """Wait for an exclusive lock, or without `may_wait` raise BlockingIOError.

    Closing the file would leave the lock with a child that was forked meanwhile.
    """
    fcntl.flock(file, fcntl.LOCK_EX if may_wait else fcntl.LOCK_EX | fcntl.LOCK_NB)
    try:
        yield
    finally:
        fcntl.flock(file, fcntl.LOCK_UN)


@contextmanager
def lock_directory_briefly(directory: Path, timeout_seconds: float = 0.5) -> Iterator[None]:
    """`lock_directory` for a caller that must not wait for a paused process. Raise RetryLaterError instead."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        for _ in range(round(timeout_seconds / _LOCK_RETRY_SECONDS)):
            with suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(_LOCK_RETRY_SECONDS)
        else:
            raise RetryLaterError(f"another process holds the lock of directory={str(directory)!r}")
        yield
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def get_file_signature(path: Path) -> str | None:
    """Return a value that changes when the file is written or replaced, or None if there is no file."""
    try:
        status = os.stat(path)
    except FileNotFoundError:
        return None
    return f"{status.st_ino:x}-{status.st_mtime_ns:x}-{status.st_size:x}"
