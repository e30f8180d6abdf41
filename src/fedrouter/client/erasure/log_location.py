"""Remembers where the log of a state directory is, because `client erase` is not given it."""

import os
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.formats.files import write_file_atomically

_FILE_NAME = "log-location.json"


class LogLocation(msgspec.Struct):
    """The paths are absolute. There are none if the log belongs to another state directory of a shared store."""

    paths: list[str]
    log_config: str | None
    format_version: Literal[1] = 1


def record_log_location(store: LedgerStore, log: object, log_config: object) -> None:
    """Call this with the lock. A log has a location only if `log` and any `log_config` are paths."""
    if isinstance(log, str | os.PathLike | list) and isinstance(log_config, str | os.PathLike | None):
        paths = [str(Path(entry).absolute()) for entry in (log if isinstance(log, list) else [log])]
        content = msgspec.json.encode(LogLocation(paths, str(Path(log_config).absolute()) if log_config else None))
        if not (path := store.directory / _FILE_NAME).exists() or path.read_bytes() != content:
            write_file_atomically(path, content, template=store.ledger_path if store.ledger_path.exists() else None)


def load_log_location(store: LedgerStore) -> LogLocation | None:
    """Raise msgspec.DecodeError if the file is damaged."""
    path = store.directory / _FILE_NAME
    return msgspec.json.decode(path.read_bytes(), type=LogLocation) if path.exists() else None
