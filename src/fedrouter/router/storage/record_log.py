"""Group commit: one thread writes and flushes what any number of threads and event loops append.

Every system call on the files is that thread's, because any of them can block on a stalled disk. Records have
increasing *positions*. A caller appends, and then waits for its position: a thread with `flush_records`, and an event
loop, which is never blocked, with `flush_records_async` or `add_callback`.
"""

import asyncio
import collections
import contextlib
import logging
import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from fedrouter.errors import RetryLaterError
from fedrouter.router.storage.waiters import ThreadWaiters

RecordT = TypeVar("RecordT")

# A disk that takes longer for a flush counts as stalled.
FLUSH_TIMEOUT_SECONDS = 2.0
# Counting ticks, not reading a clock, keeps a pause of this process from passing for a stalled disk.
TIMEOUT_TICK_COUNT = 20
# A caller waits 8 s for a stalled disk, which is below a client's default timeout.
REFUSAL_TICK_COUNT = 4 * TIMEOUT_TICK_COUNT
_CLOSE_TIMEOUT_SECONDS = 30.0
_SLOW_FLUSH_SECONDS, _MAX_COMMIT_DELAY_SECONDS = 0.003, 0.002
_FILL_INTERVAL_SECONDS, _MAX_FILL_INTERVAL_COUNT = 0.002, 12

_logger = logging.getLogger(__name__)


class RecordLog(Generic[RecordT]):
    """It is thread-safe, and survives an exception from a signal handler in any caller. A forked child needs a new one.

    `write_group` makes its records durable in their order, or raises. `name` is "audit" for the error code
    `audit_failed`. `close_files` runs after the last group. `report_stall` is told when the log starts and stops
    refusing records. With `full_group_size`, a group has at most twice that size, and while callers overlap it waits
    to fill for as long as records keep arriving, up to 24 ms; this is for groups with a high fixed cost.
    """

    def __init__(
        self, name: str, write_group: Callable[[list[RecordT]], None], *,
        close_files: Callable[[], None] = lambda: None, report_stall: Callable[[bool], None] = lambda _: None,
        refusal_tick_count: int = REFUSAL_TICK_COUNT, full_group_size: int | None = None,
    ) -> None:  # fmt: skip
        self._name, self._write_group, self._close_files = name, write_group, close_files
        self._report_stall, self._full_group_size = report_stall, full_group_size
        self.refusal_tick_count = refusal_tick_count
        self._queue: list[tuple[RecordT, int]] = []  # Each record with its end position.
        # The ends of the records that were queued, that the thread has finished, that have failed, and that were
        # queued at the latest timeout.
        self.queued_end = self._finished_end = self._failed_end = self._refused_end = 0
        self._has_failed = self._is_closed = False
        self._thread: threading.Thread | None = None
        self._waiters_by_loop: dict[asyncio.AbstractEventLoop, _LoopWaiter] = {}
        self._mutex = threading.RLock()  # The garbage collector can call `close` in a thread that holds it.
        self._queue_condition = threading.Condition(self._mutex)
        self._flush_waiters = ThreadWaiters()

    def append_record(self, record: RecordT, end_position: int | None = None) -> int:
        """Queue `record`, which takes the positions up to `end_position`, by default one. Return the last of them.

        Between a timeout and the disk's recovery, raise RetryLaterError and queue nothing.
        """
        with self._mutex:
            self.check_disk()
            if self._thread is None:
                thread = threading.Thread(target=self._write_queue, name=f"fedrouter-{self._name}", daemon=True)
                thread.start()
                self._thread = thread
            # Python runs a signal handler after a call, so the only call that changes the queue comes last.
            # An interrupted notification leaves a stale waiter, at which `notify` would stop.
            if len(self._queue) + 1 in (1, self._full_group_size):
                self._queue_condition.notify_all()
            self.queued_end = end_position or self.queued_end + 1
            self._queue.append((record, self.queued_end))
            return self.queued_end - 1

    def check_disk(self) -> None:
        """Raise RetryLaterError between a timeout and the disk's recovery."""
        if self._finished_end < self._refused_end:
            raise self._create_stall_error()

    def get_pending_count(self) -> int:
        return self.queued_end - self._finished_end

    def is_refused(self, position: int) -> bool:
        """Return whether the record's caller gets RetryLaterError. The record is still written if the disk recovers."""
        return position < self._refused_end

    def is_finished(self, position: int) -> bool:
        return position < self._finished_end or position < self._refused_end or position >= self.queued_end

    def flush_records(self, position: int) -> bool:
        """Wait until the records up to `position` are durable. Return False if the write has failed.

        A timeout raises RetryLaterError, for all records that are queued by then.
        """
        if not self.is_finished(position):
            for _ in range(self.refusal_tick_count):
                if self._flush_waiters.wait_until(lambda: self.is_finished(position), _get_tick_seconds()):
                    break
            else:
                self.refuse_queued_records()
        if position < self._refused_end:
            raise self._create_stall_error()
        return position >= self._failed_end

    async def flush_records_async(self, position: int) -> bool:
        await self.wait_until_finished(position)
        return self.flush_records(position)

    async def wait_until_finished(self, position: int) -> None:
        """Afterwards, `flush_records(position)` does not wait."""
        if not self.is_finished(position):
            future = asyncio.get_running_loop().create_future()
            self.add_callback(position, lambda: future.done() or future.set_result(None))  # type: ignore[func-returns-value]
            await future

    def add_callback(self, position: int, callback: Callable[[], object]) -> None:
        """Call `callback` later in the running event loop, once `flush_records(position)` would not wait.

        One loop's callbacks run in the order in which they were added.
        """
        loop = asyncio.get_running_loop()
        if (waiter := self._waiters_by_loop.get(loop)) is None:
            waiter = self._waiters_by_loop[loop] = _LoopWaiter(self, loop, lambda: self._waiters_by_loop.pop(loop))
        waiter.add_callback(position, callback)

    def refuse_queued_records(self) -> None:
        with self._mutex:
            if self._finished_end < self.queued_end:
                self._refused_end = self.queued_end
                self._report_stall(True)
        self._wake_waiters()

    def close(self) -> None:
        """Wait for the queued records. If the disk is stalled, the thread writes them later, or they are lost."""
        with self._mutex:
            self._is_closed, thread = True, self._thread
            self._queue_condition.notify_all()
        if thread not in (None, threading.current_thread()):
            assert thread is not None
            thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _write_queue(self) -> None:
        with self._mutex:
            if self._thread is not threading.current_thread():
                return  # Its start was interrupted, and the next record starts another.
        has_overlap = False
        while group := self._take_group(has_overlap):
            start_time, end_position, size = time.monotonic(), group[-1][1], len(group)
            try:
                self._write_group([record for record, _ in group])
                self._has_failed = False
            except Exception as error:  # Any uncaught error would end the thread, and with it the log.
                if not self._has_failed:
                    _logger.error(f"{self._name} log cannot be written", extra={"error": str(error)})
                self._failed_end, self._has_failed = end_position, True
            group.clear()
            with self._mutex:
                has_recovered = self._finished_end < self._refused_end <= end_position
                self._finished_end, has_overlap = end_position, size + len(self._queue) > 1
                if has_recovered:
                    self._report_stall(False)
            if (seconds := time.monotonic() - start_time) >= self.refusal_tick_count * _get_tick_seconds():
                _logger.error(f"{self._name} log was stalled", extra={"duration_seconds": round(seconds, 1)})
            self._wake_waiters()
            if has_overlap and seconds >= _SLOW_FLUSH_SECONDS:
                # Otherwise the callers just answered miss the next group, and each call waits for two flushes.
                time.sleep(min(seconds / 4, _MAX_COMMIT_DELAY_SECONDS))
        self._close_files()

    def _take_group(self, has_overlap: bool) -> list[tuple[RecordT, int]]:
        """Return nothing once the log is closed and empty. A later record starts another thread."""
        with self._mutex:
            self._queue_condition.wait_for(lambda: self._queue or self._is_closed)
            full_size, previous_size = self._full_group_size or 0, 0
            for _ in range(_MAX_FILL_INTERVAL_COUNT * has_overlap):
                if not previous_size < (size := len(self._queue)) < full_size:
                    break
                previous_size = size
                self._queue_condition.wait(_FILL_INTERVAL_SECONDS)
            group = self._queue[: 2 * full_size or None]
            del self._queue[: len(group)]
            if not group:
                self._thread = None
            return group

    def _wake_waiters(self) -> None:
        self._flush_waiters.wake_all()
        for loop, waiter in self._waiters_by_loop.copy().items():
            if loop.is_closed():
                self._waiters_by_loop.pop(loop, None)
            else:
                waiter.wake_loop()

    def _create_stall_error(self) -> RetryLaterError:
        message = f"the {self._name} log cannot be written, because its disk has stalled"
        return RetryLaterError(message, f"{self._name}_failed")


class _LoopWaiter:
    """One event loop's callbacks. They share one wake-up for each group, and one timer."""

    def __init__(self, log: RecordLog[RecordT], loop: asyncio.AbstractEventLoop, detach: Callable[[], object]) -> None:
        self._is_finished, self._refuse_records = log.is_finished, log.refuse_queued_records
        self._loop, self._detach, self._refusal_tick_count = loop, detach, log.refusal_tick_count
        # The position, the tick at which the wait began, and the callback.
        self._entries: collections.deque[tuple[int, int, Callable[[], object]]] = collections.deque()
        self._tick_count = 0
        loop.call_later(_get_tick_seconds(), self._count_tick)

    def add_callback(self, position: int, callback: Callable[[], object]) -> None:
        self._entries.append((position, self._tick_count, callback))
        if len(self._entries) == 1 and self._is_finished(position):
            self._loop.call_soon(self._run_callbacks)

    def wake_loop(self) -> None:
        """Any thread may call this."""
        if self._entries:
            with contextlib.suppress(RuntimeError):  # The loop has just been closed.
                self._loop.call_soon_threadsafe(self._run_callbacks)

    def _run_callbacks(self) -> None:
        entries = self._entries
        while entries and self._is_finished(entries[0][0]):
            entries.popleft()[2]()

    def _count_tick(self) -> None:
        if not self._entries:
            self._detach()
            return
        self._tick_count += 1
        self._loop.call_later(_get_tick_seconds(), self._count_tick)
        self._run_callbacks()
        if self._entries and self._tick_count - self._entries[0][1] >= self._refusal_tick_count:
            self._refuse_records()


def _get_tick_seconds() -> float:
    return FLUSH_TIMEOUT_SECONDS / TIMEOUT_TICK_COUNT
