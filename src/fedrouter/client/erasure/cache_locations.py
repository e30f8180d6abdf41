"""Remembers where and in which spaces embeddings are cached, so that an erasure by any user applies to all."""

import contextlib
import pwd
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.embedders.cache import get_default_cache_directory
from fedrouter.errors import LedgerError
from fedrouter.formats.files import create_private_directory, write_file_atomically

_FILE_NAME = "cache-directories.json"


class _CacheLocations(msgspec.Struct):
    directories: list[str] = []
    space_names: list[str] = []
    format_version: Literal[1, 2] = 1


def record_cache_directory(state_directory: Path, cache_directory: Path | None, space_name: str) -> list[str]:
    """Record `cache_directory` and this user's default, which commands without a state directory use.

    Return `space_name` and the names of all earlier spaces. The hash of an erased text covers one of them.
    """
    path = create_private_directory(state_directory) / _FILE_NAME
    known = _read_locations(path)
    names = {str(directory.resolve()) for directory in (cache_directory, get_default_cache_directory()) if directory}
    space_names = known.space_names or _list_released_spaces(LedgerStore(state_directory))
    locations = _CacheLocations(sorted({*known.directories, *names}), sorted({*space_names, space_name}), 2)
    if locations != known:
        write_file_atomically(path, msgspec.json.encode(locations), template=path if path.exists() else None)
    return locations.space_names


def _list_released_spaces(store: LedgerStore) -> list[str]:
    """Return the spaces of the ledger and of the readable uploads, for a list that is missing or of version 1."""
    spaces = store.recover_header().embedding_space, *store.list_uploaded_spaces()
    return [space.name for space in spaces if space]


def list_cache_directories(state_directory: Path) -> set[Path]:
    """Return every directory in which embeddings of the log of `state_directory` may be cached."""
    directories = {
        state_directory,
        get_default_cache_directory(),
        *map(Path, _read_locations(state_directory / _FILE_NAME).directories),
    }
    with contextlib.suppress(KeyError):  # A container's user may have no account.
        directories.add(Path(pwd.getpwuid(state_directory.stat().st_uid).pw_dir, ".cache", "fedrouter"))
    return directories


def _read_locations(path: Path) -> _CacheLocations:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_CacheLocations) if path.exists() else _CacheLocations()
    except msgspec.DecodeError as error:
        raise LedgerError(f"{path} is damaged: {error}; delete it, and the next upload writes it again") from error
