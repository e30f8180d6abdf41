"""Remembers where and in which spaces embeddings are cached, so that an erasure by any user applies to all."""

import contextlib
import logging
import os
import pwd
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.embedders.cache import FILE_NAME as CACHE_FILE_NAME
from fedrouter.embedders.cache import get_default_cache_directory
from fedrouter.errors import LedgerError
from fedrouter.formats.files import create_private_directory, write_file_atomically

# In the state directory. It holds only what the log can give again, such as word counts.
LOG_CACHE_NAME = "log-cache"
_FILE_NAME = "cache-directories.json"
_logger = logging.getLogger(__name__)


class _CacheLocations(msgspec.Struct):
    directories: list[str] = []
    format_version: Literal[1] = 1


class _EmbeddingSpaces(msgspec.Struct):
    names: list[str] = []
    format_version: Literal[1] = 1


_FileT = TypeVar("_FileT", _CacheLocations, _EmbeddingSpaces)


def record_embedding_space(state_directory: Path, space_name: str) -> list[str]:
    """Return `space_name` and the names of all earlier spaces. The hash of an erased text covers one of them."""
    path, store = create_private_directory(state_directory) / "embedding-spaces.json", LedgerStore(state_directory)
    known_names = _read_file(path, _EmbeddingSpaces).names
    # A directory without the file has these two records.
    spaces = () if known_names else (store.recover_header().embedding_space, *store.list_uploaded_spaces())
    names = sorted({*known_names, *(space.name for space in spaces if space), space_name})
    if names != known_names:
        template = store.ledger_path if store.ledger_path.exists() else None
        write_file_atomically(path, msgspec.json.encode(_EmbeddingSpaces(names)), template=template)
    return names


def record_cache_directory(state_directory: Path, cache_directory: Path | None) -> None:
    """Record `cache_directory` and this user's default, which commands without a state directory use."""
    path = create_private_directory(state_directory) / _FILE_NAME
    known_names = _read_names(path)
    names = {str(directory.resolve()) for directory in (cache_directory, get_default_cache_directory()) if directory}
    if not names <= known_names:
        content = msgspec.json.encode(_CacheLocations(sorted(known_names | names)))
        write_file_atomically(path, content, template=path if path.exists() else None)


def list_recorded_cache_directories(state_directory: Path) -> set[Path]:
    """Return `state_directory` and the directories that `record_cache_directory` has recorded there."""
    return {state_directory, *map(Path, _read_names(state_directory / _FILE_NAME))}


def list_cache_directories(state_directory: Path) -> set[Path]:
    """Return every directory in which embeddings of the log of `state_directory` may be cached."""
    directories = {get_default_cache_directory(), *list_recorded_cache_directories(state_directory)}
    with contextlib.suppress(KeyError):  # A container's user may have no account.
        directories.add(Path(pwd.getpwuid(state_directory.stat().st_uid).pw_dir, ".cache", "fedrouter"))
    return directories


def select_writable_caches(directories: Iterable[Path]) -> list[Path]:
    """Leave out those that a service's sandbox hides or that belong to another user, which must not stop uploads.

    `client erase` does not use this, and so fails unless it reaches every cache.
    """
    writable_directories = []
    for directory in sorted(directories):
        path = directory / CACHE_FILE_NAME
        with contextlib.suppress(PermissionError):
            if not path.exists() or os.access(path, os.W_OK):
                writable_directories.append(directory)
                continue
        _logger.warning(
            "a cache of embeddings is not accessible, and may keep erased vectors; delete it if it exists",
            extra={"path": str(path)},
        )
    return writable_directories


def _read_names(path: Path) -> set[str]:
    return set(_read_file(path, _CacheLocations).directories)


def _read_file(path: Path, file_type: type[_FileT]) -> _FileT:
    try:
        return msgspec.json.decode(path.read_bytes(), type=file_type) if path.exists() else file_type()
    except msgspec.DecodeError as error:
        raise LedgerError(f"{path} is damaged: {error}; delete it, and the next upload writes it again") from error
