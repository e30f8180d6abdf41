"""Lets a firm's client take a new table from a node on its machine, which is already downloading it."""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fedrouter.router.state.locks import is_file_locked
from fedrouter.router.state.shared_state import ACTIVE_VERSION, FOLLOWER_LOCK_NAME, read_stored_word
from fedrouter.router.state.table_store import get_table_path

# A table reaches thousands of nodes in this time.
TIMEOUT_SECONDS = 10.0
_CHECK_INTERVAL_SECONDS = 0.05


def wait_for_table(data_directories: Sequence[Path], version: int) -> bytes:
    """Return the unverified table, or no bytes after TIMEOUT_SECONDS or if no node has or awaits it."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        is_expected = any(_awaits_table(directory, version) for directory in data_directories)
        for directory in data_directories:
            with suppress(FileNotFoundError):
                return get_table_path(directory, version).read_bytes()
        if not is_expected or time.monotonic() > deadline:
            return b""
        time.sleep(_CHECK_INTERVAL_SECONDS)


def _awaits_table(data_directory: Path, version: int) -> bool:
    is_behind = (read_stored_word(data_directory, ACTIVE_VERSION) or 0) < version
    return is_behind and is_file_locked(data_directory / FOLLOWER_LOCK_NAME)
