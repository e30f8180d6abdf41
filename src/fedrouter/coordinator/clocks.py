"""Times that a step of the wall clock must not change. See journal/coordinator-clocks.md."""

import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fedrouter.errors import ConflictError
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import write_file_atomically

UPTIME_INTERVAL_MS = 60_000
MAX_CLOCK_DIFFERENCE_MS = 300_000


class UptimeTimer:
    """Measures on the monotonic clock for how long the store's `uptime_ms` has had one value."""

    def __init__(self) -> None:
        self._uptime_ms, self._start_time = -1, 0.0

    def measure_uptime_ms(self, stored_ms: int, monotonic_time: float) -> int | None:
        """Return the value to record now, if any. Another coordinator's write restarts the measurement."""
        if stored_ms != self._uptime_ms:
            self._uptime_ms, self._start_time = stored_ms, monotonic_time
        elapsed_ms = int(1000 * (monotonic_time - self._start_time))
        return stored_ms + elapsed_ms if elapsed_ms >= UPTIME_INTERVAL_MS else None


@dataclass(frozen=True)
class ClockOffsets:
    """How far other clocks are ahead of this machine's wall clock. The defaults agree with it."""

    operator_ms: int = 0
    references_ms: tuple[int, ...] = (0,)

    def find_correction_ms(self) -> int:
        """Return what to add to the wall clock. Raise unless a reference confirms the operator's time."""
        if all(abs(self.operator_ms - offset_ms) > MAX_CLOCK_DIFFERENCE_MS for offset_ms in self.references_ms):
            raise ConflictError(
                f"the present time is uncertain: the operator's clock differs from the coordinator's by "
                f"{self.operator_ms / 1000:+.0f} s, and that has stepped by {-self.references_ms[0] / 1000:+.0f} s "
                "since its start; give `set-price` the time with --since, or correct the clocks and restart the "
                "coordinator",
                "ambiguous_time",
            )
        return self.operator_ms if abs(self.operator_ms) > MAX_CLOCK_DIFFERENCE_MS else 0


class ReferenceClocks:
    """The wall clock as it would be without any step since this process, or the first since the boot, started.

    `path` is in memory-backed storage.
    """

    def __init__(self, path: Path) -> None:
        self._boot_times_ms = [_measure_boot_time_ms()]
        with suppress(OSError, ValueError):
            if path.exists():
                self._boot_times_ms.append(int(path.read_bytes()))
            else:
                write_file_atomically(path, b"%d" % self._boot_times_ms[0])

    def measure_offsets(self, operator_time_ms: int | None) -> ClockOffsets:
        boot_time_ms = _measure_boot_time_ms()
        return ClockOffsets(
            0 if operator_time_ms is None else operator_time_ms - get_time_ms(),
            tuple(time_ms - boot_time_ms for time_ms in self._boot_times_ms),
        )


def _measure_boot_time_ms() -> int:
    """Unlike the monotonic clock, CLOCK_BOOTTIME runs while the machine is suspended."""
    return get_time_ms() - time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000
