"""Follows the store with one read at a time, which all requests of a coordinator share.

See journal/table-distribution.md.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import ParamSpec, TypeVar

from fedrouter.coordinator.store.database import StoreUnavailableError
from fedrouter.coordinator.store.federation import Snapshot, open_federation, read_snapshot
from fedrouter.coordinator.store.recovery import check_proof
from fedrouter.coordinator.store.transactions import Procedure, RestoreDetectedError, Store
from fedrouter.formats.proofs import TableProof

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

READ_INTERVAL_SECONDS = 0.2
# Bounds the transactions that a flood of requests, such as ones with unknown tokens, can cause.
MIN_READ_INTERVAL_SECONDS = 0.01
MAX_SNAPSHOT_AGE_SECONDS = 1.0
STORE_THREAD_COUNT = 8
WARNING_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


class StoreFollower:
    """The event loop's access to the store. `run` must be running."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self.snapshot: Snapshot | None = None
        self.read_count = 0
        self._snapshot_time = 0.0
        self._next_warning_time = 0.0
        self._failure: StoreUnavailableError | None = None
        self._is_read_requested = asyncio.Event()
        self._is_next_read_done = asyncio.Event()
        self._has_table_changed = asyncio.Event()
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

    async def wait_for_table_change(self, timeout_seconds: float) -> Snapshot:
        """Return the snapshot once the latest table changes, `wake_polls` is called or the timeout passes."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._has_table_changed.wait()
        return self._require_snapshot()

    def request_read(self) -> None:
        self._is_read_requested.set()

    def wake_polls(self) -> None:
        self._has_table_changed.set()
        self._has_table_changed = asyncio.Event()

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
        self.snapshot, self._snapshot_time, self._failure = snapshot, time.monotonic(), None
        if previous is None or previous.latest_table != snapshot.latest_table:
            self.wake_polls()

    def _read_snapshot(self) -> Snapshot:
        previous = self.snapshot
        if previous is None:
            self.store.run(open_federation)
        snapshot = self.store.run(read_snapshot, previous)
        if previous is not None and previous.latest_table not in (None, snapshot.latest_table):
            # The database may have been restored under this running process.
            assert previous.latest_table is not None
            try:
                check_proof(self.store, TableProof(previous.latest_table.version, previous.latest_table.digest))
            except RestoreDetectedError:
                return self.store.run(read_snapshot, snapshot)
        return snapshot

    def _require_snapshot(self) -> Snapshot:
        failure, snapshot = self._failure, self.snapshot
        if failure is not None or snapshot is None:
            raise StoreUnavailableError(f"the coordinator cannot reach its store: {failure}")
        return snapshot

    def close(self) -> None:
        self._read_executor.shutdown(cancel_futures=True)
        self._executor.shutdown(cancel_futures=True)
