"""The operations on one file of a record log, and what each does about a torn write or a failing disk.

A file's modification time is that of its last record, and decides when the file expires.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path

from fedrouter.router.state.locks import try_lock_file


def flush_file(file: FileIO, is_data_only: bool = False) -> None:
    """If the flush fails, evict the cached pages, which Linux marks as clean although the disk lacks them."""
    try:
        (os.fdatasync if is_data_only else os.fsync)(file.fileno())
    except OSError:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        raise


def append_content(file: FileIO, offset: int, content: bytes | memoryview, is_preallocated: bool = False) -> None:
    """Make `content` durable at `offset`, the end of the file's records, or remove it and raise OSError.

    The caller is the file's only writer meanwhile, so no record follows a torn one. `is_preallocated` means that
    `content` replaces durable zeros, so the flush need not wait for the file system's journal.
    """
    try:
        write_content(file, offset, memoryview(content))
        flush_file(file, is_preallocated)
    except OSError:
        with suppress(OSError):
            file.truncate(offset)
        raise


def write_content(file: FileIO, offset: int, content: memoryview) -> None:
    while content:
        size = os.pwrite(file.fileno(), content, offset)
        content, offset = content[size:], offset + size


def redact_content(file: FileIO, offset: int, content: bytes) -> None:
    """Overwrite a record in place, which keeps a running writer's offsets and needs no free space."""
    status = os.fstat(file.fileno())
    write_content(file, offset, memoryview(content))
    os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))


@contextmanager
def open_log_file(path: Path, is_writable: bool) -> Iterator[FileIO]:
    """A writable file is flushed even if it is unchanged, because a killed process may have redacted it."""
    with FileIO(path, "r+" if is_writable else "r") as file:
        yield file
        if is_writable:
            flush_file(file)


def delete_expired_file(path: Path, is_expired: Callable[[os.stat_result], bool]) -> bool:
    """Return whether `path` is gone. A file that a writer has locked stays, and `is_expired` runs under the lock."""
    with suppress(FileNotFoundError), FileIO(path) as file:
        if not try_lock_file(file) or not is_expired(os.fstat(file.fileno())):
            return False
        path.unlink()
    return True
