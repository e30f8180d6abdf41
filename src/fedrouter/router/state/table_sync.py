"""The threads and locks that keep a node's Synchronizer running, and the upkeep of its data directory."""

import fcntl
import functools
import itertools
import logging
import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path

from fedrouter.errors import AuthenticationError, AuthorizationError, FedRouterError, SignatureError
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import get_time_ms
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.erasure.follower import ErasureFollower
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.follower import StoreFollower, get_marker_copy_path
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.state.retention import DirectoryRetention
from fedrouter.router.state.shared_state import (
    ACTIVE_VERSION,
    FOLLOWER_SLOT_COUNT,
    HEARTBEAT,
    LAST_CONTACT_MS,
    REFUSED_MS,
    SYNC_FAILURE_COUNT,
    SharedState,
)
from fedrouter.router.state.synchronizer import Synchronizer
from fedrouter.router.state.table_hold import TableHold
from fedrouter.supervision import StepSupervisor

_POLL_WAIT_SECONDS = 10.0
_RETRY_SECONDS = 1.0
_MAINTENANCE_INTERVAL_SECONDS = 0.25
# After this many intervals without a heartbeat, another process follows too. A pause of all processes counts as one.
_TAKEOVER_INTERVAL_COUNT = 32

_logger = logging.getLogger(__name__)


class _StoppedError(BaseException):
    """Ends a thread of a follower that was stopped."""


class TableFollower:
    """Any number of processes may run a follower for one data directory. The holder of a slot's locks does the work.

    There is one such process, unless it was paused or its disk blocked. It may go on afterwards, so every step of a
    follower is safe beside another's.
    """

    def __init__(
        self,
        settings: NodeSettings,
        state: SharedState,
        prepare_table: Callable[[RoutingTable], None],
        maintain_table: Callable[[int], None] = lambda version: None,
        hold: TableHold | None = None,
        announce_embedder: Callable[[EmbedderSpec | None], None] = lambda spec: None,
    ) -> None:
        """`prepare_table` is called with each stored table before it becomes active, and may refuse it.

        `maintain_table` is called with the active version several times a second, never during `prepare_table`.
        `announce_embedder` is called once a node without a table has fetched the federation's embedder.
        """
        self._maintain_table = maintain_table
        self._settings = settings
        self._state = state
        self._firm = StoreFollower(settings, state) if settings.store.is_shared else None
        self._synchronizer = Synchronizer(
            settings, state, prepare_table, self._lock_changes, self._firm, hold, announce_embedder
        )
        self._erasures = ErasureFollower(settings)
        self._lock_files: dict[Path, FileIO] = {}
        self._heartbeat = self._silent_interval_count = 0
        self._interval_counter = itertools.count()
        self._threads: dict[str, threading.Thread] = {}
        self._stop_event = threading.Event()
        self._mutex = threading.Lock()
        self._retention = DirectoryRetention(settings, state, self._synchronizer.store)
        self._try_step = StepSupervisor(_logger, "table sync failed", self._record_failure, logging.WARNING).try_step
        self.last_error: FedRouterError | OSError | None = None
        if self._firm is None:
            with suppress(OSError):
                get_marker_copy_path(settings).unlink()

    def run(self) -> None:
        """Work until `stop` is called."""
        with suppress(_StoppedError):
            while True:
                self._try_step(self._maintain_node)
                self._stop_event.wait(_MAINTENANCE_INTERVAL_SECONDS)
        for thread in self._threads.values():
            thread.join()
        self._synchronizer.connection.close()

    def stop(self) -> None:
        """Release the locks at once. A poll in progress ends in the background, and its reply is discarded."""
        with self._mutex:
            self._stop_event.set()
            if self._firm is not None:
                self._firm.stop()
            for file in self._lock_files.values():
                fcntl.flock(file, fcntl.LOCK_UN)  # A child that was forked while the file was opened has a copy.
            self.close_lock_files()

    def close_lock_files(self) -> None:
        """Close this process's copies of the lock files, as a forked child must do with its parent's."""
        while self._lock_files:
            self._lock_files.popitem()[1].close()

    def _try_slots(self) -> bool:
        previous_heartbeat, self._heartbeat = self._heartbeat, self._state.get_word(HEARTBEAT)
        self._silent_interval_count = self._silent_interval_count + 1 if self._heartbeat == previous_heartbeat else 0
        for slot in range(FOLLOWER_SLOT_COUNT if self._silent_interval_count > _TAKEOVER_INTERVAL_COUNT else 1):
            if self._try_locks(self._state.list_follower_locks(slot)):
                self._state.follower_slot = slot
                if slot:
                    _logger.warning("the node's follower is silent, so this process follows the coordinator too")
                return True
        return False

    def _try_locks(self, paths: list[Path]) -> bool:
        """Take both locks, or neither."""
        self._lock_files |= {path: open_private_file(path) for path in paths if path not in self._lock_files}
        if all(try_lock_file(self._lock_files[path]) for path in paths):
            return True
        fcntl.flock(self._lock_files[paths[0]], fcntl.LOCK_UN)
        return False

    @contextmanager
    def _lock_changes(self) -> Iterator[None]:
        """Guard each change of the directory or the shared words, so that none happens after `stop` returns."""
        with self._mutex:
            if self._stop_event.is_set():
                raise _StoppedError
            yield

    def _maintain_node(self) -> None:
        with self._lock_changes():
            self._state.repair_words()
            if self._threads or self._try_slots():
                if next(self._interval_counter) % max(_TAKEOVER_INTERVAL_COUNT // 4, 1) == 0:
                    self._state.set_word(HEARTBEAT, self._state.get_word(HEARTBEAT) + 1)
                for name, loop in self._firm.loops.items() if self._firm else ():
                    self._ensure_thread(name, loop)
                self._ensure_thread("poll", self._follow_coordinator)
                try:
                    self._erasures.merge_copies()
                    if self._erasures.needs_finish:
                        self._ensure_thread("erasures", self._erasures.finish_entries)
                    self._retention.delete_old_files(self._firm.uploaded_segments if self._firm else None)
                    if not self._synchronizer.block_list.update_copies() and self._firm is None:
                        self._ensure_thread("blocks", self._back_up_blocks)
                finally:  # An error above must not keep an erased blend in force.
                    if version := self._state.get_word(ACTIVE_VERSION):
                        self._maintain_table(version)

    def _ensure_thread(self, name: str, target: Callable[[], None]) -> None:
        def run_until_stopped() -> None:
            with suppress(_StoppedError):
                self._try_step(target, name)

        if name not in self._threads or not self._threads[name].is_alive():
            self._threads[name] = threading.Thread(target=run_until_stopped, name=f"fedrouter-{name}", daemon=True)
            self._threads[name].start()

    def _follow_coordinator(self) -> None:
        if self._firm is not None:
            self._firm.wait_for_first_poll()
        self._synchronizer.load_stored_state()
        wait_seconds, has_poll_failed = 0.0, False
        while not self._stop_event.is_set():
            self._try_step(functools.partial(self._synchronizer.follow_firm_store, has_poll_failed), "firm_store")
            if self._try_step(functools.partial(self._synchronizer.poll_coordinator, wait_seconds), "coordinator"):
                wait_seconds, has_poll_failed, self.last_error = _POLL_WAIT_SECONDS, False, None
            else:
                if has_poll_failed or self._firm is None:
                    self._stop_event.wait(random.uniform(0.25, 1) * _RETRY_SECONDS)
                wait_seconds, has_poll_failed = 0.0, True

    def _back_up_blocks(self) -> None:
        if not self._try_step(self._synchronizer.back_up_blocks):
            self._stop_event.wait(_RETRY_SECONDS)

    def _record_failure(self, error: Exception) -> None:
        with self._lock_changes():
            self._state.set_word(SYNC_FAILURE_COUNT, self._state.get_word(SYNC_FAILURE_COUNT) + 1)
            if isinstance(error, AuthenticationError | AuthorizationError | SignatureError):
                self._state.set_word(REFUSED_MS, max(get_time_ms(), self._state.get_word(LAST_CONTACT_MS) + 1))
            if isinstance(error, FedRouterError | OSError):
                self.last_error = error
