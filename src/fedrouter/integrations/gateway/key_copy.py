"""A worker's copy of the firm's keys, which also serves while the store is down. See journal/gateway-keys.md."""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.keys import GatewayKey, StoredKeys, load_keys, read_changed_keys, revoke_lost_keys, save_keys
from fedrouter.router.state.key_copies import COPY_SUFFIX, KEY_FILE_NAME, merge_keys, read_key_copy, save_key_copy
from fedrouter.router.state.locks import get_file_signature

_logger = logging.getLogger(__name__)


class KeyCopy:
    """`keys` is by ID, with the revoked ones. It is None until a file or the store has been read."""

    def __init__(self, store: FirmStore, data_directory: Path, floor_path: Path | None = None) -> None:
        self._store = store
        self._paths = [data_directory / KEY_FILE_NAME, *([floor_path.with_suffix(COPY_SUFFIX)] if floor_path else [])]
        self._stored_keys = StoredKeys()
        self._lost_keys: list[GatewayKey] = []
        self._has_news = False
        self._floor_signature: str | None = None
        # The changes from that file, and those of them that were compared with the store.
        self._floor_change_count = self._compared_change_count = 0
        self.keys: dict[str, GatewayKey] | None = None
        for path in self._paths:
            if (saved_keys := read_key_copy(path)) is not None:
                self._merge_keys(saved_keys.values())
        if store.is_shared and (data_directory / STORE_FILE_NAME).exists():
            self._merge_lone_store(data_directory)

    async def fetch_keys(self) -> bool:
        """Return whether the keys may have changed, or raise FedRouterError. Call `save_copies` afterwards."""
        old_state_id, change_count = self._stored_keys.state_id, self._floor_change_count
        self._stored_keys = await self._store.run_async(read_changed_keys, self._stored_keys)
        while self._stored_keys.state_id is None:
            self._stored_keys = await self._store.run_async(read_changed_keys, self._stored_keys)
        # A restore can undo a change that only the follower has read.
        if self._stored_keys.state_id == old_state_id and change_count == self._compared_change_count:
            return False
        self._compared_change_count = change_count
        stored_keys = self._stored_keys.list_keys()
        keys, stored_by_id = self._merge_keys(stored_keys), {key.key_id: key for key in stored_keys}
        keys = self._merge_keys(revoke_lost_keys(keys.values(), stored_by_id))
        self._lost_keys = [key for key in keys.values() if key != stored_by_id.get(key.key_id)]
        self._has_news = True
        return True

    async def read_floor_copy(self) -> bool:
        """Return whether it had news. The node's follower puts a change there before it confirms that to a command."""
        return self._store.is_shared and self._take_keys(await asyncio.to_thread(self._read_changed_file))

    def _read_changed_file(self) -> dict[str, GatewayKey] | None:
        old_signature, self._floor_signature = self._floor_signature, get_file_signature(self._paths[-1])
        return None if self._floor_signature == old_signature else read_key_copy(self._paths[-1])

    def _take_keys(self, saved_keys: dict[str, GatewayKey] | None) -> bool:
        old_keys = self.keys
        has_news = saved_keys is not None and self._merge_keys(saved_keys.values()) != old_keys
        self._has_news |= has_news
        self._floor_change_count += has_news
        return has_news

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
        self.keys = merge_keys(self.keys or {}, other_keys)
        return self.keys
