"""Remembers where the log of a state directory is, because `client erase` is not given it.

A location is pending until a pass over it is committed: a run that fails may have had a wrong log, or a moved one.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.formats.files import sync_directory, write_file_atomically

_FILE_NAME, _PENDING_FILE_NAME = "log-location.json", "pending-log-location.json"


class LogLocation(msgspec.Struct):
    """The paths are absolute. There are none if the log belongs to another state directory of a shared store."""

    paths: list[str]
    log_config: str | None
    format_version: Literal[1] = 1


def record_log_location(store: LedgerStore, log: object, log_config: object) -> None:
    """Call this with the lock, before a pass. A log has a location only if `log` and any `log_config` are paths."""
    path, pending_path = store.directory / _FILE_NAME, store.directory / _PENDING_FILE_NAME
    if isinstance(log, str | os.PathLike | list) and isinstance(log_config, str | os.PathLike | None):
        paths = [str(Path(entry).absolute()) for entry in (log if isinstance(log, list) else [log])]
        content = msgspec.json.encode(LogLocation(paths, str(Path(log_config).absolute()) if log_config else None))
        if not path.exists() or path.read_bytes() != content:
            template = store.ledger_path if store.ledger_path.exists() else None
            write_file_atomically(pending_path, content, template=template)
            return
    pending_path.unlink(missing_ok=True)


def commit_log_location(store: LedgerStore) -> None:
    """Call this with the lock, once the pass that followed `record_log_location` is committed."""
    with suppress(FileNotFoundError):
        (store.directory / _PENDING_FILE_NAME).replace(store.directory / _FILE_NAME)
        sync_directory(store.directory)


def load_log_locations(store: LedgerStore) -> list[LogLocation]:
    """Return the committed location and then the pending one. Raise msgspec.DecodeError if a file is damaged."""
    paths = filter(Path.exists, (store.directory / name for name in (_FILE_NAME, _PENDING_FILE_NAME)))
    return [msgspec.json.decode(path.read_bytes(), type=LogLocation) for path in paths]
