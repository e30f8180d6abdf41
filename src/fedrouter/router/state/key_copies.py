"""A gateway's files with the firm's keys, which serve while the store is down. See journal/gateway-keys.md.

One file is in the data directory. A second is beside the second floor, which an old or full disk spares.
"""

import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.keys import GatewayKey, load_keys
from fedrouter.formats.files import write_file_atomically
from fedrouter.router.state.identity import find_floor_path
from fedrouter.router.state.locks import hold_lock, open_private_file

KEY_FILE_NAME, COPY_SUFFIX = "keys.json", ".keys"

_logger = logging.getLogger(__name__)


class _KeyFile(msgspec.Struct, frozen=True):
    format_version: Literal[1, 2]
    keys: list[GatewayKey]


def save_key_copy(path: Path, keys: Iterable[GatewayKey], may_wait: bool = True) -> None:
    """Add `keys` to the file, which another process may have given later changes.

    Without `may_wait`, raise BlockingIOError if such a process holds the lock.
    """
    with open_private_file(f"{path}.lock") as lock_file, hold_lock(lock_file, may_wait):
        saved_keys = read_key_copy(path)
        if (merged_keys := merge_keys(saved_keys or {}, keys)) != saved_keys:
            write_file_atomically(path, msgspec.json.encode(_KeyFile(2, list(merged_keys.values()))))


def update_key_copies(store: FirmStore, data_directory: Path) -> None:
    """Give the existing copies of a gateway, which may be stopped, the changes that `store` has."""
    floor_paths = [path.with_suffix(COPY_SUFFIX)] if (path := find_floor_path(data_directory)) else []
    for copy_path in filter(Path.exists, [data_directory / KEY_FILE_NAME, *floor_paths]):
        save_key_copy(copy_path, store.run(load_keys)[1])


def read_key_copy(path: Path) -> dict[str, GatewayKey] | None:
    try:
        return {key.key_id: key for key in msgspec.json.decode(path.read_bytes(), type=_KeyFile).keys}
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        _logger.warning("the copy of the keys is unreadable", extra={"cause": str(error)})
        return None


def merge_keys(keys: dict[str, GatewayKey], other_keys: Iterable[GatewayKey]) -> dict[str, GatewayKey]:
    return keys | {key.key_id: key.merge_copy(keys.get(key.key_id)) for key in other_keys}
