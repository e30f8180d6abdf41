"""Applies erasure entries to data directories: for `client erase`, and in a node for those that it finds incomplete."""

import contextlib
import logging
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from io import FileIO
from pathlib import Path

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.erasures import save_erasures
from fedrouter.formats.erasure_log import ErasableStore, ErasureEntry, list_link_entries, resolve_links
from fedrouter.router.erasure.blends import BlendStore
from fedrouter.router.erasure.log import ErasureCopies, append_erasures, open_erasure_log
from fedrouter.router.erasure.records import AuditStore, FeedbackStore
from fedrouter.router.erasure.sent_records import SentRecords
from fedrouter.router.erasure.stored import finish_store_erasures
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import hold_lock, open_private_file

_LOCK_NAME = "erasure.lock"
_RETRY_SECONDS = 5.0

_logger = logging.getLogger(__name__)


def list_node_stores(data_directory: Path) -> list[ErasableStore]:
    return [
        BlendStore(data_directory),
        FeedbackStore(data_directory),
        AuditStore(data_directory),
        KeyDirectory(data_directory),
        SentRecords(data_directory),
    ]


def apply_erasure(entry: ErasureEntry, stores_by_directory: Mapping[Path, Sequence[ErasableStore]]) -> None:
    """Append `entry` to every log, and only then redact any store. Call this inside `lock_erasures`."""
    for directory in stores_by_directory:
        append_erasures(directory, [entry])
    # The nodes now refuse grades, so these links include every grade that has arrived since the caller's.
    stores = [store for stores in stores_by_directory.values() for store in stores]
    entries = list(dict.fromkeys([entry, resolve_links(entry, stores)]))
    for directory in stores_by_directory:
        append_erasures(directory, entries)
    for directory, directory_stores in stores_by_directory.items():
        for each_entry in entries:
            open_erasure_log(directory).apply_entry(each_entry, directory_stores)


def has_incomplete_entries(data_directory: Path) -> bool:
    return open_erasure_log(data_directory).has_incomplete_entries(
        {store.name for store in list_node_stores(data_directory)}
    )


def finish_erasures(data_directory: Path) -> None:
    """Apply the entries that a killed command has left, or that have come from another log."""
    log, stores = open_erasure_log(data_directory), list_node_stores(data_directory)
    with lock_erasures([data_directory]):
        entries = {entry for store in stores for entry in log.list_incomplete_entries(store.name)}
        # This node's records can link further decisions to an entry, and redaction destroys those links.
        append_erasures(data_directory, list_link_entries(list(entries), stores))
        log.finish_entries(stores)


@contextlib.contextmanager
def lock_erasures(data_directories: Iterable[Path]) -> Iterator[None]:
    """Keep other processes from redacting these nodes' records.

    Only a node creates the lock file, so that a command leaves none that the node's user cannot open.
    """
    with contextlib.ExitStack() as stack:
        for path in sorted({directory.resolve() / _LOCK_NAME for directory in data_directories}):
            if path.exists():
                stack.enter_context(hold_lock(stack.enter_context(FileIO(path))))
        yield


class ErasureFollower:
    """Its constructor brings back the erasures that a restore has taken, before the node stores anything."""

    def __init__(self, settings: NodeSettings) -> None:
        self._data_directory, self._copies = settings.data_directory, ErasureCopies(settings)
        self._store, self._retry_time, self._has_failed = settings.store, 0.0, False
        self.needs_finish = True
        with contextlib.suppress(OSError):
            open_private_file(settings.data_directory / _LOCK_NAME).close()
        self.merge_copies()

    def merge_copies(self) -> None:
        """This costs three `stat` calls while nothing changes."""
        with self._log_errors():
            self.needs_finish |= self._copies.merge_copies()
            self._copies.confirm_delivery()

    def finish_entries(self) -> None:
        """This can read the whole audit log, so it needs a thread of its own."""
        if time.monotonic() >= self._retry_time:
            self.needs_finish, is_finished = False, False
            with self._log_errors():
                finish_erasures(self._data_directory)
                if not self._store.is_shared and (entries := self._copies.log.read_entries()):
                    save_erasures(self._store, entries)
                    finish_store_erasures(self._store)
                self._has_failed, is_finished = False, True
            if not is_finished:
                self.needs_finish, self._retry_time = True, time.monotonic() + _RETRY_SECONDS

    @contextlib.contextmanager
    def _log_errors(self) -> Iterator[None]:
        """A damaged log or a full disk stops no decision. Feedback and grading check the log themselves."""
        try:
            yield
        except (FedRouterError, OSError) as error:
            if not self._has_failed:
                _logger.error("erasures cannot be applied", extra={"error": str(error)})
            self._has_failed = True
