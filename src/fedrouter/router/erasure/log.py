"""The erasure log of a data directory, and the copies that bring it back after a restore.

One copy is beside the second floor, and lasts until a reboot. Another is in the firm store, if that is shared.
A lone node gets the client's instead, which delivers it.
"""

import os
import time
from collections.abc import Container, Iterable
from contextlib import suppress
from pathlib import Path

from fedrouter.errors import InvalidInputError
from fedrouter.firm_store.controls import LEASE_SECONDS
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import list_erasure_ids, load_erasures, save_erasures
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, ErasureLog
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.router.migration.erasures import move_earlier_erasures, read_earlier_erasures
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.identity import find_floor_path
from fedrouter.router.state.locks import get_file_signature
from fedrouter.router.state.release_lock import STATE_FILE_NAME
from fedrouter.router.state.version_floor import open_floors

# An empty file. Its time changes whenever the client has delivered all of its erasures.
DELIVERY_FILE_NAME = "erasures-delivered"
_COPY_SUFFIX, _CONFIRMATION_SUFFIX = ".erasures", ".erasures-confirmed"


class NodeErasureLog(ErasureLog):
    """Opening it changes no file. It includes what earlier releases stored, and its first change converts that."""

    def __init__(self, data_directory: Path) -> None:
        # The node may run as another user than the command, so the file takes the owner of one of the node's files.
        super().__init__(data_directory, data_directory / STATE_FILE_NAME)
        self._earlier_set: ErasedSet | None = None

    def read_entries(self, known_ids: Container[str] = ()) -> list[ErasureEntry]:
        earlier_entries = (
            entry for entry in read_earlier_erasures(self.path.parent) if entry.erasure_id not in known_ids
        )
        return [*earlier_entries, *super().read_entries(known_ids)]

    def list_erasure_ids(self) -> set[str]:
        return super().list_erasure_ids().union(entry.erasure_id for entry in read_earlier_erasures(self.path.parent))

    def get_erased_set(self) -> ErasedSet:
        if erased_set := super().get_erased_set():
            return erased_set
        if self._earlier_set is None:
            self._earlier_set = ErasedSet(self.read_entries())
        return self._earlier_set

    def append_entries(self, entries: Iterable[ErasureEntry]) -> list[ErasureEntry]:
        move_earlier_erasures(ErasureLog(self.path.parent, self.path.with_name(STATE_FILE_NAME)))
        return super().append_entries(entries)


def open_erasure_log(data_directory: Path) -> ErasureLog:
    return NodeErasureLog(data_directory)


def copy_erasures(log: ErasureLog, floor_path: Path) -> None:
    """Give the copy beside `floor_path` the entries of `log`."""
    copy = ErasureLog(floor_path.with_suffix(_COPY_SUFFIX))
    if entries := log.read_entries(copy.list_erasure_ids()):
        create_private_directory(copy.path.parent)
        copy.append_entries(entries)


def append_erasures(data_directory: Path, entries: Iterable[ErasureEntry]) -> None:
    """Durably append `entries`. The node's follower repeats a copy that fails, or that this process cannot reach."""
    log = open_erasure_log(data_directory)
    if log.append_entries(entries) and (floor_path := find_floor_path(data_directory)):
        with suppress(InvalidInputError, OSError):
            copy_erasures(log, floor_path)


def exchange_erasures(store: FirmStore, data_directory: Path) -> int:
    """Give the store and the node each other's entries. Return how many the store has."""
    log, stored_ids = open_erasure_log(data_directory), store.run(list_erasure_ids)
    if stored_ids - (own_ids := log.list_erasure_ids()):
        append_erasures(data_directory, store.run(load_erasures, known_ids=own_ids))
    save_erasures(store, log.read_entries(stored_ids))
    return len(own_ids | stored_ids)


def record_delivery(data_directory: Path) -> None:
    """Tell the node that its log has all of the client's erasures."""
    path, template = data_directory / DELIVERY_FILE_NAME, data_directory / STATE_FILE_NAME
    try:
        os.utime(path)
    except (FileNotFoundError, PermissionError):
        write_file_atomically(path, b"", template=template if template.exists() else None)


class ErasureCopies:
    """A running node's view of its log and of the copy beside the second floor."""

    def __init__(self, settings: NodeSettings) -> None:
        self.log, self._floor_path = open_erasure_log(settings.data_directory), open_floors(settings)[1].path
        self._copy = ErasureLog(self._floor_path.with_suffix(_COPY_SUFFIX))
        self._delivery_path = settings.data_directory / DELIVERY_FILE_NAME
        self._delivery_signature = get_file_signature(self._delivery_path)
        self._confirmation_path = self._floor_path.with_suffix(_CONFIRMATION_SUFFIX)
        self._lease_path = self._floor_path.with_suffix(".erasures-lease") if settings.store.is_shared else None
        self._merged_signatures: object = None
        self._checked_signatures: object = None

    def merge_copies(self) -> bool:
        """Give each file the entries of the other. Return whether either has changed since the last successful call."""
        signatures = self._get_signatures()
        if has_changed := signatures != self._merged_signatures:
            # Appending takes a lock, which a paused process may hold.
            if missing_entries := self._read_missing_entries():
                self.log.append_entries(missing_entries)
            copy_erasures(self.log, self._floor_path)
            self._merged_signatures = signatures
        return has_changed

    def confirm_delivery(self) -> None:
        """Call this after `merge_copies`. The copy is complete if the client has delivered since the node's start."""
        if (signature := get_file_signature(self._delivery_path)) not in (None, self._delivery_signature):
            self._confirmation_path.touch(0o600)
            self._delivery_signature = signature

    def renew_lease(self, poll_time: float) -> None:
        """Tell the node's processes that the log has all that the shared store had at `poll_time`."""
        assert self._lease_path is not None
        if not self._lease_path.exists():
            self._lease_path.touch(0o600)
        os.utime(self._lease_path, (poll_time, poll_time))

    def is_log_current(self, has_client: bool = False) -> bool:
        """Return False while the log may lack an erasure. Check this before a text leaves the firm for grading.

        An erasure in a shared store waits for this node, or for the end of its lease. After a reboot of a lone node,
        only the client can tell. A new or old disk may show no delivery, so `has_client` states that one will come.
        """
        if self._lease_path is not None:
            return self._lease_path.exists() and 0 <= time.time() - self._lease_path.stat().st_mtime < LEASE_SECONDS
        if (signatures := self._get_signatures()) != self._checked_signatures:
            if self._read_missing_entries():
                return False
            self._checked_signatures = signatures
        return self._confirmation_path.exists() or not (has_client or self._delivery_path.exists())

    def _read_missing_entries(self) -> list[ErasureEntry]:
        """Return those that only the copy has. Delete a damaged copy if the log can replace it."""
        own_ids = self.log.list_erasure_ids()
        try:
            return self._copy.read_entries(own_ids)
        except InvalidInputError:
            if not own_ids:
                raise
            self._copy.path.unlink(missing_ok=True)
            return []

    def _get_signatures(self) -> tuple[str | None, ...]:
        return tuple(get_file_signature(log.path) for log in (self.log, self._copy))
