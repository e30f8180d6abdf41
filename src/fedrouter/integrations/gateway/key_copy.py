"""A worker's copy of the firm's keys, which also serves while the store is down. See journal/gateway-keys.md.

One file is in the data directory. A second is beside the second floor, which an old or full disk spares.
"""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.keys import GatewayKey, load_keys, revoke_lost_keys, save_keys
from fedrouter.formats.files import write_file_atomically
from fedrouter.router.state.identity import find_floor_path
from fedrouter.router.state.locks import hold_lock, open_private_file

_FILE_NAME, COPY_SUFFIX = "keys.json", ".keys"

_logger = logging.getLogger(__name__)


class _KeyFile(msgspec.Struct, frozen=True):
    format_version: Literal[1, 2]
    keys: list[GatewayKey]


def save_key_copy(path: Path, keys: Iterable[GatewayKey]) -> None:
    """Add `keys` to the file, which another process may have given later changes."""
    with open_private_file(f"{path}.lock") as lock_file, hold_lock(lock_file):
        saved_keys = _read_key_copy(path)
        if (merged_keys := _merge_keys(saved_keys or {}, keys)) != saved_keys:
            write_file_atomically(path, msgspec.json.encode(_KeyFile(2, list(merged_keys.values()))))


def update_key_copies(store: FirmStore, data_directory: Path) -> None:
    """Give the existing copies of a gateway, which may be stopped, the changes that `store` has."""
    floor_paths = [path.with_suffix(COPY_SUFFIX)] if (path := find_floor_path(data_directory)) else []
    for copy_path in filter(Path.exists, [data_directory / _FILE_NAME, *floor_paths]):
        save_key_copy(copy_path, store.run(load_keys)[1] or ())


def _read_key_copy(path: Path) -> dict[str, GatewayKey] | None:
    try:
        return {key.key_id: key for key in msgspec.json.decode(path.read_bytes(), type=_KeyFile).keys}
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        _logger.warning("the copy of the keys is unreadable", extra={"cause": str(error)})
        return None


def _merge_keys(keys: dict[str, GatewayKey], other_keys: Iterable[GatewayKey]) -> dict[str, GatewayKey]:
    return keys | {key.key_id: key.merge_copy(keys.get(key.key_id)) for key in other_keys}


class KeyCopy:
    """`keys` is by ID, with the revoked ones. It is None until a file or the store has been read."""

    def __init__(self, store: FirmStore, data_directory: Path, floor_path: Path | None = None) -> None:
        self._store = store
        self._paths = [data_directory / _FILE_NAME, *([floor_path.with_suffix(COPY_SUFFIX)] if floor_path else [])]
        self._state_id: str | None = None
        self._lost_keys: list[GatewayKey] = []
        self._has_news = False
        self.keys: dict[str, GatewayKey] | None = None
        for path in self._paths:
            if (saved_keys := _read_key_copy(path)) is not None:
                self._merge_keys(saved_keys.values())
        if store.is_shared and (data_directory / STORE_FILE_NAME).exists():
            self._merge_lone_store(data_directory)

    async def fetch_keys(self) -> bool:
        """Return whether the store had news, or raise FedRouterError. Call `save_copies` afterwards."""
        self._state_id, stored_keys = await self._store.run_async(load_keys, self._state_id)
        if stored_keys is None:
            return False
        keys, stored_by_id = self._merge_keys(stored_keys), {key.key_id: key for key in stored_keys}
        keys = self._merge_keys(revoke_lost_keys(keys.values(), stored_by_id))
        self._lost_keys = [key for key in keys.values() if key != stored_by_id.get(key.key_id)]
        self._has_news = True
        return True

    async def save_copies(self) -> None:
        """Update the files, and give a restored or new store what it lacks. Raise OSError or FedRouterError."""
        keys = self.keys if self._has_news else None
        steps = [asyncio.to_thread(save_key_copy, path, keys.values()) for path in self._paths if keys is not None]
        if lost_keys := self._lost_keys:
            steps.append(self._store.run_async(save_keys, lost_keys))
        for result in await asyncio.gather(*steps, return_exceptions=True):  # No failure keeps another step back.
            if result is not None:
                raise result
        lost_keys.clear()
        self._has_news &= keys is not self.keys

    def _merge_lone_store(self, data_directory: Path) -> None:
        """The file lacks what `gateway key` changed after the gateway's last stop as a lone node."""
        try:
            with FirmStore(None, data_directory, is_migration=True) as lone_store:
                if keys := lone_store.run(load_keys)[1]:
                    self._merge_keys(keys)
        except (OSError, FedRouterError) as error:
            _logger.error(f"the keys in {STORE_FILE_NAME} are unreadable", extra={"cause": str(error)})

    def _merge_keys(self, other_keys: Iterable[GatewayKey]) -> dict[str, GatewayKey]:
        self.keys = _merge_keys(self.keys or {}, other_keys)
        return self.keys
