"""The time by which stored rows expire."""

import os
import time
from contextlib import suppress
from io import FileIO
from pathlib import Path

from fedrouter.router.state.shared_state import COORDINATOR_TIME_MS, read_stored_word

_MAX_STEP_SECONDS = 3600
_STEP_CONFIRMATION_SECONDS = 86400


class RetentionClock:
    """The wall clock, less any large forward step that has not yet lasted for a day."""

    def __init__(self) -> None:
        self.trust_wall_clock()

    def trust_wall_clock(self) -> None:
        self._boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        self._step_uptime: float | None = None

    def get_time(self) -> float:
        now, uptime = time.time(), time.clock_gettime(time.CLOCK_BOOTTIME)
        if now - uptime > self._boot_time + _MAX_STEP_SECONDS:
            self._step_uptime = step_uptime = self._step_uptime or uptime
            if uptime < step_uptime + _STEP_CONFIRMATION_SECONDS:
                return self._boot_time + uptime
        self._boot_time, self._step_uptime = now - uptime, None
        return now


# Created at import, so that a replacement worker inherits the supervisor's reading.
RETENTION_CLOCK = RetentionClock()


def get_retention_time(data_directory: Path) -> float:
    """At a start, only a second clock can tell a clock that is ahead from downtime."""
    time_ms, now = read_stored_word(data_directory, COORDINATOR_TIME_MS), RETENTION_CLOCK.get_time()
    return now if time_ms is None else min(now, time_ms / 1000)


def raise_modification_time(file: FileIO, data_directory: Path) -> None:
    """Call this after a write. Otherwise `file` would expire early once a clock that is behind is corrected."""
    with suppress(OSError):
        seconds = (read_stored_word(data_directory, COORDINATOR_TIME_MS) or 0) / 1000
        if seconds > os.fstat(file.fileno()).st_mtime + _MAX_STEP_SECONDS:
            os.utime(file.fileno(), (seconds, seconds))
            os.fsync(file.fileno())
