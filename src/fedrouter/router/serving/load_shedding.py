"""Decides which requests a worker refuses under overload. journal/routing-overload.md explains the limits."""

import time

# The work of one event-loop iteration, in pipelined queries, above which requests wait too long: 10 to 15 ms.
MAX_ITERATION_LOAD = 2048
# Part of a backlog waits in the senders' buffers, so only an iteration this small shows that it has drained.
_DRAINED_ITERATION_LOAD = MAX_ITERATION_LOAD // 4
# The backlog after a burst or a pause is served in full, so shedding starts only after this many such iterations.
_GRACE_ITERATION_COUNT = 2
# A refusal costs a third of a decision, so this limit on shedding time per serving time protects the goodput.
_SHEDDING_RATIO = 2.0


class LoadShedder:
    """Under lasting overload, alternates between serving MAX_ITERATION_LOAD and shedding until the backlog drains."""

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
        if self._served_load >= MAX_ITERATION_LOAD and self._shedding_end_time is None and self._is_overloaded():
            now = time.perf_counter()
            self._shedding_end_time = now + _SHEDDING_RATIO * (now - self._serving_start_time)

    def end_iteration(self) -> None:
        if self._iteration_load > MAX_ITERATION_LOAD:
            self._overloaded_iteration_count += 1
        elif self._iteration_load <= _DRAINED_ITERATION_LOAD or not self._is_overloaded():
            self._overloaded_iteration_count, self._served_load, self._shedding_end_time = 0, 0, None
        self._iteration_load = 0

    def _is_overloaded(self) -> bool:
        return self._overloaded_iteration_count >= _GRACE_ITERATION_COUNT
