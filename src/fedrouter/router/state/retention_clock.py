"""The time by which stored rows expire."""

import os
import time
from contextlib import suppress
from pathlib import Path

from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.router.state.shared_state import COORDINATOR_TIME_MS, read_stored_word

_MAX_STEP_SECONDS = 3600
_STEP_CONFIRMATION_SECONDS = 86400
# Such a file holds the seconds by which the coordinator's clock was ahead. The name ends with the format version.
_OFFSET_DIRECTORY_NAME, _OFFSET_SUFFIX = "clock-offsets", ".1"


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


def record_clock_offset(data_directory: Path, name: str) -> None:
    """Call this before a write to the file `name`, whose modification time will be that of the node's clock.

    If the coordinator's clock is ahead, either may be the wrong one, so the file gets a second time.
    """
    offset_seconds = (read_stored_word(data_directory, COORDINATOR_TIME_MS) or 0) / 1000 - time.time()
    if offset_seconds <= _MAX_STEP_SECONDS:
        # Every write passes here, and a Path costs several times as much as the system call.
        if os.access(f"{data_directory}/{_OFFSET_DIRECTORY_NAME}", os.F_OK):
            delete_clock_offset(data_directory, name)
    elif abs(offset_seconds - read_clock_offset(data_directory, name)) > _MAX_STEP_SECONDS / 2:
        create_private_directory((path := _get_offset_path(data_directory, name)).parent)
        write_file_atomically(path, b"%d" % offset_seconds)


def is_file_expired(data_directory: Path, name: str, write_time: float, retention_seconds: float) -> bool:
    """Return whether each of the two clocks has advanced by `retention_seconds` since the file's last write."""
    time_ms, now = read_stored_word(data_directory, COORDINATOR_TIME_MS), RETENTION_CLOCK.get_time()
    coordinator_now = now if time_ms is None else time_ms / 1000
    coordinator_write_time = write_time + read_clock_offset(data_directory, name)
    if _is_corrected(coordinator_write_time, coordinator_now):
        coordinator_write_time = write_time
    return min(now - write_time, coordinator_now - coordinator_write_time) > retention_seconds


def discard_clock_offsets(data_directory: Path, previous_time: float, coordinator_time: float) -> None:
    """Call this with each time that the coordinator states, and with the one before."""
    if _is_corrected(previous_time, coordinator_time):
        for path in (data_directory / _OFFSET_DIRECTORY_NAME).glob(f"*{_OFFSET_SUFFIX}"):
            with suppress(OSError):
                path.unlink()


def delete_clock_offset(data_directory: Path, name: str) -> None:
    _get_offset_path(data_directory, name).unlink(missing_ok=True)


def _is_corrected(earlier_time: float, coordinator_time: float) -> bool:
    """Return whether the coordinator's clock has been set back to the node's, and so was the wrong one."""
    return (
        earlier_time - _MAX_STEP_SECONDS > coordinator_time and abs(coordinator_time - time.time()) <= _MAX_STEP_SECONDS
    )


def read_clock_offset(data_directory: Path, name: str) -> int:
    """Return the seconds by which the coordinator's clock was ahead at the file's last write, or 0."""
    try:
        return int(_get_offset_path(data_directory, name).read_bytes())
    except (FileNotFoundError, ValueError):
        return 0


def _get_offset_path(data_directory: Path, name: str) -> Path:
    return data_directory / _OFFSET_DIRECTORY_NAME / f"{name}{_OFFSET_SUFFIX}"
