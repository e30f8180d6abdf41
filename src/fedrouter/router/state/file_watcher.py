"""Reads a node's control files in a thread, so that a disk that blocks reads stops no decision."""

import queue
import threading
import time
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

from fedrouter.errors import RetryLaterError
from fedrouter.router.storage.record_log import FLUSH_TIMEOUT_SECONDS, REFUSAL_TICK_COUNT, TIMEOUT_TICK_COUNT
from fedrouter.router.storage.waiters import ThreadWaiters

ValueT = TypeVar("ValueT")

_TICK_SECONDS = FLUSH_TIMEOUT_SECONDS / TIMEOUT_TICK_COUNT
_STALL_TICK_COUNT = TIMEOUT_TICK_COUNT // 2


class Snapshot(NamedTuple, Generic[ValueT]):
    """`start_time` and `change_marker` are from before the read."""

    start_time: float
    change_marker: object
    value: ValueT | Exception


class FileWatcher(Generic[ValueT]):
    """One thread at a time may call `get_snapshot`.

    A snapshot is at most `max_age_seconds` old. While the disk is stalled, the last one stays valid until
    `get_change_marker`, which reads no file, returns another value. Whoever changes the files changes that.
    """

    def __init__(
        self, read_files: Callable[[], ValueT], get_change_marker: Callable[[], object], max_age_seconds: float
    ) -> None:
        self._read_files, self._get_change_marker, self._max_age_seconds = (
            read_files,
            get_change_marker,
            max_age_seconds,
        )
        self._snapshot: Snapshot[ValueT] | None = None
        self._is_reading = False
        self._waited_tick_count = 0  # For the read in progress.
        self._requests: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._waiters, self._is_closed, self._close_mutex = ThreadWaiters(), False, threading.RLock()
        threading.Thread(target=self._serve_reads, name="fedrouter-files", daemon=True).start()

    def get_snapshot(self) -> Snapshot[ValueT]:
        """Raise RetryLaterError if the files have changed, and the disk does not return them."""
        now, snapshot = time.monotonic(), self._snapshot
        if snapshot is not None and now - snapshot.start_time < self._max_age_seconds / 2:
            return snapshot
        while True:
            # Under traffic, the next snapshot is ready before this one expires.
            if not self._is_reading and not self._is_younger(now, self._max_age_seconds / 2):
                # No call comes between these statements, so no signal handler can.
                self._is_reading, self._waited_tick_count = True, 0
                self._requests.put(None)
            if (snapshot := self._snapshot) is not None and (
                now - snapshot.start_time <= self._max_age_seconds
                or (
                    self._waited_tick_count >= _STALL_TICK_COUNT and snapshot.change_marker == self._get_change_marker()
                )
            ):
                return snapshot
            if self._waited_tick_count >= REFUSAL_TICK_COUNT:
                raise RetryLaterError("the blocked models cannot be read: the disk has stalled", "invalid_block_list")
            self._waited_tick_count += not self._waiters.wait_until(lambda: not self._is_reading, _TICK_SECONDS)

    def close(self) -> None:
        """Afterwards, the thread does not call `get_change_marker`."""
        with self._close_mutex:
            self._is_closed = True
        self._requests.put(None)

    def _is_younger(self, now: float, age_seconds: float) -> bool:
        return self._snapshot is not None and now - self._snapshot.start_time <= age_seconds

    def _serve_reads(self) -> None:
        while True:
            self._requests.get()
            with self._close_mutex:
                if self._is_closed:
                    return
                start_time, change_marker = time.monotonic(), self._get_change_marker()
            try:
                self._snapshot = Snapshot(start_time, change_marker, self._read_files())
            except Exception as error:
                self._snapshot = Snapshot(start_time, change_marker, error)
            self._waited_tick_count, self._is_reading = 0, False
            self._waiters.wake_all()
