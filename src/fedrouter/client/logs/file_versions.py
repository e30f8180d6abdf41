"""Detects a file that changes between the computation of its fingerprint and the end of its reading."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple


class _FileVersion(NamedTuple):
    inode: int
    size: int
    change_time_ns: int


class FileVersions:
    """The versions of `files` at the time of construction."""

    def __init__(self, files: Iterable[Path]) -> None:
        self._versions = {path: _read_version(path) for path in files}

    def find_changed_files(self) -> set[Path]:
        return {path for path, version in self._versions.items() if _read_version(path) != version}

    def has_replaced_file(self) -> bool:
        """Return whether a file was renamed, deleted or truncated. An append does not count."""
        pairs = ((version, _read_version(path)) for path, version in self._versions.items())
        return any(new.inode != old.inode or new.size < old.size for old, new in pairs)


def _read_version(path: Path) -> _FileVersion:
    try:
        status = path.stat()
    except OSError:
        return _FileVersion(0, 0, 0)
    return _FileVersion(status.st_ino, status.st_size, status.st_ctime_ns)
