"""Files that the processes of a node share, and advisory locks, which the kernel releases when their holder dies."""

import fcntl
import os
from io import FileIO
from pathlib import Path


def open_private_file(path: Path | str) -> FileIO:
    """Open `path` for reading and writing without truncating it. A new file is accessible to its owner only."""
    return FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+")


def try_lock_file(file: FileIO, operation: int = fcntl.LOCK_EX) -> bool:
    try:
        fcntl.flock(file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def get_file_signature(path: Path) -> str | None:
    """Return a value that changes when the file is written or replaced, or None if there is no file."""
    try:
        status = os.stat(path)
    except FileNotFoundError:
        return None
    return f"{status.st_ino:x}-{status.st_mtime_ns:x}-{status.st_size:x}"
