"""Lets the events of many streams gather, because a wake-up costs more than one. See journal/gateway-profile.md."""

import asyncio
import time
from collections.abc import Callable

# With fewer streams, a period would hold too few events to gain anything.
MIN_STREAM_COUNT = 64
_PERIOD_SECONDS = 0.005
_MIN_RUN_SECONDS = 0.001


class LoopPacer:
    """Suspends the event loop for the rest of each period, so that it then reads all sockets in one iteration.

    It never sleeps while `has_urgent_work` returns True, or once the work of a period fills it.
    """

    def __init__(self, count_streams: Callable[[], int], has_urgent_work: Callable[[], bool]) -> None:
        self._count_streams, self._has_urgent_work = count_streams, has_urgent_work
        self._loop, self._is_running, self._wake_time = asyncio.get_running_loop(), False, 0.0

    def start_if_needed(self) -> None:
        if not self._is_running:
            self._finish_period()

    def _finish_period(self) -> None:
        self._is_running = self._count_streams() >= MIN_STREAM_COUNT
        if self._is_running:
            if not self._has_urgent_work():
                time.sleep(max(self._wake_time + _PERIOD_SECONDS - time.monotonic(), 0.0))
                self._wake_time = time.monotonic()
            self._loop.call_soon(self._loop.call_later, _MIN_RUN_SECONDS, self._finish_period)
