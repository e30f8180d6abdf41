"""Remembers where embeddings are cached, so that an erasure by any user finds every cache."""

import contextlib
import pwd
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.embedders.cache import get_default_cache_directory
from fedrouter.errors import LedgerError
from fedrouter.formats.files import create_private_directory, write_file_atomically

_FILE_NAME = "cache-directories.json"


class _CacheLocations(msgspec.Struct):
    directories: list[str] = []
    format_version: Literal[1] = 1


def record_cache_directory(state_directory: Path, cache_directory: Path | None) -> None:
    """Record `cache_directory` and this user's default, which commands without a state directory use."""
    path = create_private_directory(state_directory) / _FILE_NAME
    known_names = _read_names(path)
    names = {str(directory.resolve()) for directory in (cache_directory, get_default_cache_directory()) if directory}
    if not names <= known_names:
        content = msgspec.json.encode(_CacheLocations(sorted(known_names | names)))
        write_file_atomically(path, content, template=path if path.exists() else None)


def list_cache_directories(state_directory: Path) -> set[Path]:
    """Return every directory in which embeddings of the log of `state_directory` may be cached."""
    directories = {
        state_directory,
        get_default_cache_directory(),
        *map(Path, _read_names(state_directory / _FILE_NAME)),
    }
    with contextlib.suppress(KeyError):  # A container's user may have no account.
        directories.add(Path(pwd.getpwuid(state_directory.stat().st_uid).pw_dir, ".cache", "fedrouter"))
    return directories


def _read_names(path: Path) -> set[str]:
    try:
        return set(msgspec.json.decode(path.read_bytes(), type=_CacheLocations).directories if path.exists() else ())
    except msgspec.DecodeError as error:
        raise LedgerError(f"{path} is damaged: {error}; delete it, and the next upload writes it again") from error
