"""Decides which requests a worker refuses under overload. journal/routing-overload.md explains the limits."""

import time

# The work of one event-loop iteration, in single queries, above which requests wait too long: 15 to 40 ms.
MAX_ITERATION_LOAD = 2048
# The backlog after a burst or a pause is served in full, so shedding starts only after this many such iterations.
_GRACE_ITERATION_COUNT = 2
# A refusal also costs CPU time. This limit on shedding time per serving time keeps goodput from collapsing.
_MAX_SHEDDING_RATIO = 1.0


class LoadShedder:
    """Under lasting overload, an iteration alternates between serving MAX_ITERATION_LOAD and shedding."""

    def __init__(self) -> None:
        self._overloaded_iteration_count = 0
        self._iteration_load = 0
        self._served_load = 0
        self._serving_start_time = 0.0
        self._shedding_end_time: float | None = None

    def shed_load(self, load: int) -> bool:
        """Return whether to refuse work worth `load` single queries now."""
        if self._shedding_end_time is None:
            return False
        if time.perf_counter() < self._shedding_end_time:
            self._iteration_load += load
            return True
        self._shedding_end_time, self._served_load = None, 0
        return False

    def count_served_load(self, load: int, start_time: float) -> None:
        """Call this after work that began at `start_time`, a value of `time.perf_counter`."""
        if not self._served_load:
            self._serving_start_time = start_time
        self._iteration_load += load
        self._served_load += load
        if self._served_load >= MAX_ITERATION_LOAD and self._overloaded_iteration_count >= _GRACE_ITERATION_COUNT:
            now = time.perf_counter()
            self._shedding_end_time = now + _MAX_SHEDDING_RATIO * (now - self._serving_start_time)

    def end_iteration(self) -> None:
        is_overloaded = self._iteration_load > MAX_ITERATION_LOAD
        self._overloaded_iteration_count = self._overloaded_iteration_count + 1 if is_overloaded else 0
        self._iteration_load, self._served_load, self._shedding_end_time = 0, 0, None
