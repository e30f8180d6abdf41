"""Follows the coordinator and decides which table version the node serves.

Invariants:

- A version becomes active only after its table and both floors are durable.
- The active version never falls, and is at or above every floor that can be found.
- The first version becomes active only after the second floor was found or the coordinator has answered.
"""

import fcntl
import logging
import random
import threading
from collections.abc import Callable
from io import FileIO

from fedrouter.errors import FedRouterError, InvalidInputError, InvalidTableError
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.messages import TablePoll
from fedrouter.formats.proofs import TableProof
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.durability import SegmentFlusher
from fedrouter.router.audit.segments import delete_old_segments
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.block_list import BlockList
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.state.shared_state import ACTIVE_VERSION, LAST_CONTACT_MS, SYNC_FAILURE_COUNT, SharedState
from fedrouter.router.state.table_store import SignedTable, TableStore
from fedrouter.router.state.version_floor import open_floors

_POLL_WAIT_SECONDS = 10.0
_POLL_TIMEOUT_MARGIN_SECONDS = 4.0
_RETRY_SECONDS = 1.0
_MAINTENANCE_INTERVAL_SECONDS = 0.25

_logger = logging.getLogger(__name__)


class TableFollower:
    """Any number of processes may run a follower for one data directory. The holder of the locks does the work."""

    def __init__(
        self, settings: NodeSettings, state: SharedState, prepare_table: Callable[[RoutingTable], None]
    ) -> None:
        """`prepare_table` is called with each stored table before it becomes active, and may refuse it."""
        self._prepare_table = prepare_table
        self._settings = settings
        self._state = state
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)
        self._floors = open_floors(settings)
        self._block_list = BlockList(settings)
        self._connection = CoordinatorConnection(settings.credentials, retry_seconds=0)
        self._lock_files: list[FileIO] = []
        self._stop_event = threading.Event()
        # Held while the directory or the shared words change, so that nothing changes after `stop` returns.
        self._mutex = threading.Lock()
        self._table: SignedTable | None = None
        self._floor_proof: TableProof | None = None
        self._directory_change_times: list[int] = []
        self._min_version = 0
        self._is_confirmed = False
        self.last_error: FedRouterError | OSError | None = None

    def run(self) -> None:
        """Work until `stop` is called."""
        poll_thread: threading.Thread | None = None
        while True:
            with self._mutex:
                if self._stop_event.is_set():
                    break
                if poll_thread is not None or self._try_locks():
                    if poll_thread is None:
                        run_flusher = SegmentFlusher(self._settings.data_directory).run
                        threading.Thread(target=run_flusher, args=[self._stop_event], daemon=True).start()
                    if poll_thread is None or not poll_thread.is_alive():
                        poll_thread = threading.Thread(target=self._follow, name="fedrouter-poll", daemon=True)
                        poll_thread.start()
                    self._delete_old_files()
                    self._copy_block_list()
            self._stop_event.wait(_MAINTENANCE_INTERVAL_SECONDS)
        if poll_thread is None:
            self._connection.close()

    def stop(self) -> None:
        """Release the locks at once. A poll in progress ends in the background, and its reply is discarded."""
        with self._mutex:
            self._stop_event.set()
            self.close_lock_files()

    def close_lock_files(self) -> None:
        """Close this process's copies of the lock files, as a forked child must do with its parent's."""
        while self._lock_files:
            self._lock_files.pop().close()

    def _try_locks(self) -> bool:
        """Take both follower locks, or neither."""
        self._lock_files = self._lock_files or list(map(open_private_file, self._state.follower_lock_paths))
        if all(map(try_lock_file, self._lock_files)):
            return True
        fcntl.flock(self._lock_files[0], fcntl.LOCK_UN)
        return False

    def _follow(self) -> None:
        with self._mutex:
            if not self._stop_event.is_set():
                self._recover_table()
        wait_seconds = 0.0
        while not self._stop_event.is_set():
            try:
                self._poll_table(wait_seconds)
                wait_seconds, self.last_error = _POLL_WAIT_SECONDS, None
            except (FedRouterError, OSError) as error:
                self._report_failure(error)
                wait_seconds = 0.0
                self._stop_event.wait(random.uniform(0.25, 1) * _RETRY_SECONDS)
        self._connection.close()

    def _recover_table(self) -> None:
        """Read the floors, and take the newest intact table that is at or above them."""
        first_proof, second_proof = (floor.read_proof() for floor in self._floors)
        proofs = [proof for proof in (first_proof, second_proof) if proof is not None]
        versions = self._store.list_versions()
        self._floor_proof = max(proofs, key=lambda proof: proof.version, default=None)
        # Without the first floor, any stored table may have been served, even one that is now damaged.
        floor_versions = [proof.version for proof in proofs] + (versions if first_proof is None else [])
        self._min_version = max([self._state.get_word(ACTIVE_VERSION), *floor_versions])
        self._is_confirmed = second_proof is not None or self._state.get_word(ACTIVE_VERSION) > 0
        for version in (version for version in versions if version >= self._min_version):
            try:
                table = self._store.load_table(version)
                if self._is_confirmed:
                    self._activate_table(table)
                self._table = table
                return
            except (InvalidInputError, OSError) as error:
                _logger.error("stored table is unusable", extra={"table_version": version, "error": str(error)})

    def _poll_table(self, wait_seconds: float) -> None:
        with self._mutex:
            if self._table is not None and self._is_confirmed and not self._stop_event.is_set():
                # Restores files that were deleted or damaged, which a restarted worker would need.
                self._activate_table(self._table)
        content = self._send_poll(self._table.proof if self._table else None, wait_seconds)
        table = self._table
        if content:
            table = self._store.verify_table(content)
        if table is None:
            self._check_missing_table(0)
        else:
            self._check_missing_table(table.proof.version)
            if content and self._table is not None and table.proof.version <= self._table.proof.version:
                raise InvalidTableError(
                    f"coordinator sent version={table.proof.version}, expected > {self._table.proof.version}"
                )
        with self._mutex:
            if self._stop_event.is_set():
                return
            self._state.set_word(LAST_CONTACT_MS, get_time_ms())
            if table is not None:
                self._activate_table(table)
                self._table, self._is_confirmed = table, True

    def _check_missing_table(self, latest_version: int) -> None:
        """Raise InvalidTableError if the coordinator's latest table is below a floor."""
        if latest_version < self._min_version:
            if self._table is None and self._floor_proof is not None:
                # A signed table that the coordinator does not know tells it that its store was restored.
                self._send_poll(self._floor_proof, 0.0)
            raise InvalidTableError(f"coordinator has version={latest_version}, expected >= {self._min_version}")

    def _send_poll(self, served_table: TableProof | None, wait_seconds: float) -> bytes:
        poll = TablePoll(self._settings.name, served_table, wait_seconds)
        timeout_seconds = wait_seconds + _POLL_TIMEOUT_MARGIN_SECONDS
        return self._connection.send_request("POST", "/v1/tables/poll", poll, timeout_seconds=timeout_seconds).content

    def _activate_table(self, table: SignedTable) -> None:
        version = table.proof.version
        # Persist first: otherwise a restart could load a version below one already served.
        self._store.save_table(version, table.table.to_bytes())
        if table is not self._table or not self._is_confirmed:
            self._prepare_table(table.table)
        for floor in self._floors:
            floor.raise_to(table.proof)
        self._min_version = version
        if version > self._state.get_word(ACTIVE_VERSION):
            self._state.set_word(ACTIVE_VERSION, version)
            _logger.info("table activated", extra={"table_version": version})

    def _delete_old_files(self) -> None:
        directories = [self._settings.data_directory / name for name in ("audit", "tables")]
        try:
            # Listing and examining every segment takes about a millisecond, and is needed only after a new file.
            change_times = [path.stat().st_mtime_ns for path in directories if path.exists()]
            if change_times == self._directory_change_times:
                return
            self._directory_change_times = change_times
            segments = delete_old_segments(self._settings.data_directory, self._settings.audit_size_mib << 20)
            self._store.delete_old_tables(
                {self._state.get_word(ACTIVE_VERSION), *(entry.table_version for entry in segments)}
            )
        except OSError as error:
            self._count_failure(error)

    def _copy_block_list(self) -> None:
        try:
            self._block_list.update_copies()
        except (FedRouterError, OSError) as error:
            self._count_failure(error)

    def _report_failure(self, error: FedRouterError | OSError) -> None:
        with self._mutex:
            if not self._stop_event.is_set():
                self._count_failure(error)

    def _count_failure(self, error: FedRouterError | OSError) -> None:
        self._state.set_word(SYNC_FAILURE_COUNT, self._state.get_word(SYNC_FAILURE_COUNT) + 1)
        if type(error) is not type(self.last_error):
            _logger.warning("table sync failed", extra={"error": str(error)})
        self.last_error = error
