"""Follows the store with one read at a time, which all requests of a coordinator share.

See journal/table-distribution.md.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import ParamSpec, TypeVar

from fedrouter.coordinator.catch_up import CATCH_UP_SECONDS, CatchUp
from fedrouter.coordinator.clocks import ReferenceClocks
from fedrouter.coordinator.rounds.rules import is_unfinished
from fedrouter.coordinator.settings import Settings, finish_key_rotation, open_store
from fedrouter.coordinator.store.federation import Snapshot, read_snapshot, start_coordinator
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.recovery import adopt_changes, check_proof, find_lost_receipts, raise_alarm
from fedrouter.coordinator.store.state import RestoreDetectedError
from fedrouter.coordinator.store.transactions import Procedure
from fedrouter.database.interface import StoreUnavailableError
from fedrouter.errors import AuthenticationError, RetryLaterError
from fedrouter.formats.files import create_volatile_directory, lock_directory
from fedrouter.formats.floors import open_second_floor
from fedrouter.formats.messages import Progress, ProgressPoll
from fedrouter.formats.proofs import Receipt, TableProof
from fedrouter.formats.signatures import derive_public_key

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

READ_INTERVAL_SECONDS = 0.2
# Bounds the transactions that a flood of requests, such as ones with unknown tokens, can cause.
MIN_READ_INTERVAL_SECONDS = 0.01
MAX_SNAPSHOT_AGE_SECONDS = 1.0
# In a longer gap, another coordinator may have published a table, and a restore may have undone that.
MAX_READ_GAP_SECONDS = 2.0
RECEIPT_CHECK_INTERVAL_SECONDS = 1.0
STORE_THREAD_COUNT = 8
WARNING_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


class StoreFollower:
    """The event loop's access to the store. `run` must be running.

    `report_progress` is called when a read shows a new table, a round's new state, or the last upload of a round.
    """

    def __init__(self, directory: Path, settings: Settings, report_progress: Callable[[], None] = lambda: None) -> None:
        self._report_progress = report_progress
        self._reported_progress: object = None
        self.store = open_store(directory, settings)
        # The latest table at the start or after a gap in the reads, if a restore may have brought it back.
        self.unconfirmed_version: int | None = None
        self._directory, self._settings = directory, settings
        public_key = derive_public_key(self.store.private_key)
        self._floor = open_second_floor(create_volatile_directory(), directory, public_key)
        self._latest_proof = self._floor.read_proof()
        self.reference_clocks = ReferenceClocks(self._floor.path.with_suffix(".boot-time"))
        self.first_read_time = self._catch_up_time = math.inf
        self._catch_up = CatchUp(self.store, self._floor, is_local=settings.database_url is None)
        self._is_caught_up = False
        self._receipts: set[Receipt] = set()
        self._next_receipt_check_time = 0.0
        self.snapshot: Snapshot | None = None
        self.read_count = self.failed_transaction_count = 0
        self._snapshot_time = 0.0
        self._next_warning_time = 0.0
        self._failure: StoreUnavailableError | None = None
        self._is_read_requested = asyncio.Event()
        self._is_next_read_done = asyncio.Event()
        self._has_changed = asyncio.Event()
        self._progress, self._has_progressed = Progress(), asyncio.Event()
        # Reads have their own thread, so that queued uploads cannot delay them.
        self._read_executor = ThreadPoolExecutor(1, "store-follower")
        self._executor = ThreadPoolExecutor(STORE_THREAD_COUNT, "store")

    @property
    def is_current(self) -> bool:
        return self._failure is None and time.monotonic() - self._snapshot_time < MAX_SNAPSHOT_AGE_SECONDS

    async def get_recent_snapshot(self) -> Snapshot:
        """Return a snapshot at most MAX_SNAPSHOT_AGE_SECONDS old."""
        return self._require_snapshot() if self.is_current else await self.wait_for_read()

    async def wait_for_read(self, *, is_urgent: bool = True) -> Snapshot:
        """Return a snapshot whose read began after this call. Unless `is_urgent`, the call causes no extra read."""
        if is_urgent:
            self.request_read()
        await self._is_next_read_done.wait()
        return self._require_snapshot()

    async def wait_for_change(self, snapshot: Snapshot, timeout_seconds: float) -> bool:
        """Wait for `wake_polls`, or for another table or change log than in `snapshot`. Return False on a timeout."""
        current = self.snapshot or snapshot
        if current.latest_table == snapshot.latest_table and current.change_log is snapshot.change_log:
            try:
                async with asyncio.timeout(timeout_seconds):
                    await self._has_changed.wait()
            except TimeoutError:
                return False
        return True

    async def wait_for_progress(self, poll: ProgressPoll) -> Progress:
        """Nodes do not share this event, because an opened round would end all their polls."""
        if self._progress == poll.known:
            with suppress(TimeoutError):
                async with asyncio.timeout(poll.wait_seconds):
                    await self._has_progressed.wait()
        return self._progress

    async def wait_for_catch_up(self) -> None:
        """Return once running nodes have had the time to prove a restore that preceded this coordinator's start."""
        await self.get_recent_snapshot()
        await asyncio.sleep(max(0.0, self._catch_up_time - time.monotonic()))

    def extend_catch_up(self) -> None:
        """Give the nodes whose tokens have just returned the time to report."""
        self._catch_up_time = time.monotonic() + CATCH_UP_SECONDS

    async def confirm_caller(self, caller: Caller) -> Snapshot:
        """Return a new snapshot, unless another process has revoked the token since the one that authenticated it."""
        snapshot = await self.wait_for_read()
        if caller.token_digest not in snapshot.callers:
            raise AuthenticationError("the token is revoked")
        return snapshot

    def check_caught_up(self) -> None:
        """Refuse a request whose answer could be wrong if the machine has rebooted on an old disk."""
        if not self._is_caught_up:
            self._require_snapshot().state.check_alarm()
            raise RetryLaterError(
                "the coordinator has just started, and routing nodes have yet to confirm its store", "catching_up"
            )

    def record_receipt(self, receipt: Receipt) -> None:
        """Check `receipt` repeatedly until its round ends. Only PostgreSQL can be rolled back under this process."""
        if self._settings.database_url is not None:
            self._receipts.add(receipt)

    def request_read(self) -> None:
        self._is_read_requested.set()

    def wake_polls(self) -> None:
        self._has_changed.set()
        self._has_changed = asyncio.Event()
        self._wake_progress_polls()

    def _wake_progress_polls(self) -> None:
        self._has_progressed.set()
        self._has_progressed = asyncio.Event()

    async def call(self, function: Callable[[], ResultT]) -> ResultT:
        """Run a blocking function that uses the store."""

        def call_if_available() -> ResultT:
            # During an outage, each queued call would otherwise hold a thread for its full timeout.
            self._require_snapshot()
            return function()

        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, call_if_available)
        except StoreUnavailableError as error:
            # On a full disk only writes fail, so the snapshot's reads report nothing.
            self.failed_transaction_count += self._failure is None
            if self._failure is None and time.monotonic() >= self._next_warning_time:
                self._next_warning_time = time.monotonic() + WARNING_INTERVAL_SECONDS
                logger.warning("transaction_failed", extra={"error": str(error)})
            raise

    async def run_procedure(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        return await self.call(partial(self.store.run, target, *args, **kwargs))

    async def run(self) -> None:
        """Read until cancelled. Raises if the store belongs to another federation or release."""
        while True:
            self._is_read_requested.clear()
            is_done, self._is_next_read_done = self._is_next_read_done, asyncio.Event()
            await self._refresh_snapshot()
            is_done.set()
            await asyncio.sleep(MIN_READ_INTERVAL_SECONDS)
            with suppress(TimeoutError):
                async with asyncio.timeout(READ_INTERVAL_SECONDS - MIN_READ_INTERVAL_SECONDS):
                    await self._is_read_requested.wait()

    async def _refresh_snapshot(self) -> None:
        self.read_count += 1
        previous = self.snapshot
        try:
            snapshot = await asyncio.get_running_loop().run_in_executor(self._read_executor, self._read_snapshot)
        except StoreUnavailableError as error:
            if self._failure is None:
                logger.warning("store_unavailable", extra={"error": str(error)})
                self.wake_polls()
            self._failure = error
            return
        if self._failure is not None:
            logger.info("store_available")
        has_gap = self._failure is not None or time.monotonic() - self._snapshot_time > MAX_READ_GAP_SECONDS
        if has_gap and self._settings.database_url is not None and snapshot.latest_table is not None:
            self.unconfirmed_version = snapshot.latest_table.version
            self.extend_catch_up()
        self.snapshot, self._snapshot_time, self._failure = snapshot, time.monotonic(), None
        self._is_caught_up = self._catch_up.is_finished
        latest_round, table = snapshot.progress, snapshot.latest_table
        progress = Progress(latest_round.round_id if latest_round else 0, table.version if table else 0)
        if progress != self._progress:
            self._progress = progress
            self._wake_progress_polls()
        if (key := (progress, latest_round and (latest_round.state, latest_round.has_pending_firm))) != (
            self._reported_progress
        ):
            self._reported_progress = key
            self._report_progress()
        if previous is None:
            self.first_read_time = time.monotonic()
            self.extend_catch_up()
        elif previous.latest_table != snapshot.latest_table or previous.change_log is not snapshot.change_log:
            self.wake_polls()

    def _read_snapshot(self) -> Snapshot:
        """Read the store, and show it what this coordinator has seen before, as a member would."""
        previous, store, is_local = self.snapshot, self.store, self._settings.database_url is None
        store.reload_private_key()
        if self._failure is not None:
            finish_key_rotation(self._directory, store)
        if previous is None:
            store.run(start_coordinator)
        snapshot = store.run(read_snapshot, previous)
        if previous is None:
            snapshot = self._catch_up.start(snapshot)
        if previous is not None and next(reversed(previous.change_counts)) not in snapshot.change_counts:
            store.run(adopt_changes, previous.change_log.changes)
            snapshot = store.run(read_snapshot, snapshot)
        snapshot = self._catch_up.check_progress(self._check_receipts(snapshot))
        self._catch_up.save_changes(snapshot.change_log)
        if previous is not None and previous.latest_table == snapshot.latest_table:
            return snapshot
        try:
            if self._latest_proof is not None:
                check_proof(store, self._latest_proof)
        except RestoreDetectedError:
            return store.run(read_snapshot, snapshot)
        if (table := snapshot.latest_table) is not None:
            proof = TableProof(table.version, table.digest).sign(store.private_key)
            # Coordinators on other machines may have published above this machine's floor.
            if previous is None and not (is_local and proof == self._latest_proof):
                self.unconfirmed_version = table.version
            self._latest_proof = proof
            if is_local and table.version == self.unconfirmed_version:
                # The next process to start on this store would take a floor at this table as a confirmation.
                self._floor.path.unlink(missing_ok=True)
            else:
                self._raise_floor(proof)
        return snapshot

    def _check_receipts(self, snapshot: Snapshot) -> Snapshot:
        """Raise the alarm if the store has lost an upload that this process acknowledged."""
        has_progressed = self.snapshot is not None and self.snapshot.progress != snapshot.progress
        if not self._receipts or not (has_progressed or time.monotonic() >= self._next_receipt_check_time):
            return snapshot
        receipts, self._next_receipt_check_time = (
            self._receipts.copy(),
            time.monotonic() + RECEIPT_CHECK_INTERVAL_SECONDS,
        )
        if lost_receipts := self.store.run(find_lost_receipts, receipts):
            raise_alarm(self.store, max(lost_receipts, key=lambda receipt: receipt.round_id))
            self._receipts.difference_update(lost_receipts)
            return self.store.run(read_snapshot, snapshot)
        if (progress := snapshot.progress) is not None:
            max_finished_id = progress.round_id - is_unfinished(progress.state)
            self._receipts.difference_update([receipt for receipt in receipts if receipt.round_id <= max_finished_id])
        return snapshot

    def _raise_floor(self, proof: TableProof) -> None:
        try:
            with lock_directory(create_volatile_directory()):
                self._floor.raise_to(proof)
        except OSError:
            self._floor.path.unlink(missing_ok=True)  # A missing floor is safe, and one that is too low is not.

    def _require_snapshot(self) -> Snapshot:
        failure, snapshot = self._failure, self.snapshot
        if failure is not None or snapshot is None:
            raise StoreUnavailableError(f"the coordinator cannot reach its store: {failure}")
        return snapshot

    def close(self) -> None:
        self._read_executor.shutdown(cancel_futures=True)
        self._executor.shutdown(cancel_futures=True)
