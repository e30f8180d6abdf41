"""The clock by which providers are timed."""

import math
import time


class LoopClock:
    """Stands still while a tick of the event loop is overdue, because answers may then be waiting in its sockets.

    Without ticks, it is the monotonic clock.
    """

    def __init__(self) -> None:
        self._due_time, self._lag_seconds = math.inf, 0.0

    def get_time(self) -> float:
        return min(time.monotonic(), self._due_time) - self._lag_seconds

    def record_tick(self, interval_seconds: float) -> float:
        """Return how late this tick is. The next one is due after `interval_seconds`."""
        lag_seconds = max((now := time.monotonic()) - self._due_time, 0.0)
        self._due_time, self._lag_seconds = now + interval_seconds, self._lag_seconds + lag_seconds
        return lag_seconds
