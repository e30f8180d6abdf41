"""Shares a worker's CPU time between open streams and requests. See journal/gateway-stream-scheduling.md.

A request needs about 18 iterations of the event loop, so the streams are read in short slices. Events that accumulate
in a socket share one read and one write, and requests that start or end together share their flushes.
"""

import asyncio
import math
import time
from collections.abc import Callable

from fedrouter.http.client import SocketPoller

# With fewer streams, each event is read as it arrives and no request waits.
MIN_STREAM_COUNT = 64
# A worker is busy while it exceeds this share of a core. The balance of its CPU time is clamped to the second value.
_MAX_CPU_SHARE, _MAX_BALANCE_SECONDS = 0.85, 0.01
# A busy worker reads each stream at least once in the first interval, and resumes its requests once in the second.
_ROUND_SECONDS, _BATCH_SECONDS = 0.07, 0.015
# A slice ends after this time, or after as long as the loop's other work has taken since the previous one.
_MAX_SLICE_SECONDS = 0.0015
# The pause after a slice that has left no readable socket, and after any other. The loop's timers count milliseconds.
_IDLE_PAUSE_SECONDS, _MIN_PAUSE_SECONDS = 0.003, 0.001
_READS_PER_WRITE = 16


class StreamPacer(SocketPoller):
    """Decides when its sockets are read. It calls `write_output` after each few reads."""

    def __init__(self, write_output: Callable[[], None]) -> None:
        super().__init__()
        self._write_output, self._loop = write_output, asyncio.get_running_loop()
        # Of the latest slice.
        self._start_time = self._end_time = self._cpu_time = 0.0
        self._balance_seconds, self._batch_time = _MAX_BALANCE_SECONDS, -math.inf
        self._waiters: list[asyncio.Future[None]] = []
        self._loop.add_reader(self, self._read_without_delay)

    async def wait_for_batch(self) -> None:
        """Return at once, or in a busy worker together with the other callers of this interval."""
        # The streams use up any balance, so that of a busy worker stays near 0.
        if self._balance_seconds < _MAX_BALANCE_SECONDS / 2:
            if not self._waiters:
                self._loop.call_later(self._batch_time + _BATCH_SECONDS - time.monotonic(), self._start_batch)
            self._waiters.append(future := self._loop.create_future())
            await future

    def _start_batch(self) -> None:
        self._batch_time, waiters, self._waiters = time.monotonic(), self._waiters, []
        for future in waiters:
            if not future.done():
                future.set_result(None)

    def _read_without_delay(self) -> None:
        if len(self) >= MIN_STREAM_COUNT:
            self._loop.remove_reader(self)
            self._start_time = self._end_time = time.monotonic()
            self._cpu_time = time.process_time()
            self._read_slice()
        else:
            self.read_sockets(MIN_STREAM_COUNT)
            self._write_output()

    def _read_slice(self) -> None:
        now, cpu_time, is_idle = time.monotonic(), time.process_time(), False
        seconds, deadline = now - self._start_time, now + max(now - self._end_time, _MAX_SLICE_SECONDS)
        balance_seconds = self._balance_seconds + _MAX_CPU_SHARE * seconds - (cpu_time - self._cpu_time)
        self._balance_seconds = max(-_MAX_BALANCE_SECONDS, min(balance_seconds, _MAX_BALANCE_SECONDS))
        self._start_time, self._cpu_time = now, cpu_time
        remaining_count = math.ceil(len(self) * seconds / _ROUND_SECONDS) if balance_seconds < 0 else len(self)
        try:
            while remaining_count and not is_idle and now < deadline:
                max_count = min(remaining_count, _READS_PER_WRITE)
                is_idle = self.read_sockets(max_count) < max_count
                self._write_output()
                now, remaining_count = time.monotonic(), remaining_count - max_count
        finally:
            self._end_time = now
            if len(self) < MIN_STREAM_COUNT:
                self._balance_seconds = _MAX_BALANCE_SECONDS
                self._loop.add_reader(self, self._read_without_delay)
            else:
                self._loop.call_later(_IDLE_PAUSE_SECONDS if is_idle else _MIN_PAUSE_SECONDS, self._read_slice)
