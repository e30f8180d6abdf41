"""A worker's copy of the firm's keys, which also serves while the store is down. See journal/gateway-keys.md."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.keys import GatewayKey, load_keys, save_keys
from fedrouter.formats.files import write_file_atomically

_FILE_NAME = "keys.json"

_logger = logging.getLogger(__name__)


class _KeyFile(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    keys: list[GatewayKey]


class KeyCopy:
    """`keys` is by ID, with the revoked ones. It is None until the file or the store has been read."""

    def __init__(self, store: FirmStore, data_directory: Path) -> None:
        self._store, self._path = store, data_directory / _FILE_NAME
        self._state_id: str | None = None
        self._lost_keys: list[GatewayKey] = []
        self._saved_file: _KeyFile | None = None
        self._has_news = False
        self.keys: dict[str, GatewayKey] | None = None
        try:
            self._saved_file = msgspec.json.decode(self._path.read_bytes(), type=_KeyFile)
            self._merge_keys(self._saved_file.keys)
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            _logger.warning("the copy of the keys is unreadable", extra={"cause": str(error)})
        if store.is_shared and (data_directory / STORE_FILE_NAME).exists():
            self._merge_lone_store(data_directory)

    async def fetch_keys(self) -> bool:
        """Return whether the store had news, or raise FedRouterError. Call `save_copies` afterwards."""
        self._state_id, stored_keys = await self._store.run_async(load_keys, self._state_id)
        if stored_keys is None:
            return False
        keys, stored_by_id = self._merge_keys(stored_keys), {key.key_id: key for key in stored_keys}
        self._lost_keys = [key for key in keys.values() if key.supersedes(stored_by_id.get(key.key_id))]
        self._has_news = True
        return True

    async def save_copies(self) -> None:
        """Update the file, and give a restored or new store what it lacks. Raise OSError or FedRouterError."""
        if lost_keys := self._lost_keys:
            await self._store.run_async(save_keys, lost_keys)
            lost_keys.clear()
        if self._has_news and (keys := self.keys) is not None:
            if (file := _KeyFile(1, list(keys.values()))) != self._saved_file:
                await asyncio.to_thread(write_file_atomically, self._path, msgspec.json.encode(file))
            self._saved_file, self._has_news = file, keys is not self.keys

    def _merge_lone_store(self, data_directory: Path) -> None:
        """The file lacks what `gateway key` changed after the gateway's last stop as a lone node."""
        try:
            with FirmStore(None, data_directory, is_migration=True) as lone_store:
                if keys := lone_store.run(load_keys)[1]:
                    self._merge_keys(keys)
        except (OSError, FedRouterError) as error:
            _logger.error(f"the keys in {STORE_FILE_NAME} are unreadable", extra={"cause": str(error)})

    def _merge_keys(self, other_keys: Iterable[GatewayKey]) -> dict[str, GatewayKey]:
        keys = self.keys or {}
        self.keys = keys | {
            key.key_id: key for key in other_keys if key.key_id not in keys or not keys[key.key_id].supersedes(key)
        }
        return self.keys
