"""Decides which batches a worker refuses under overload. journal/lasting-overload.md explains the limits."""

import asyncio
import math
import time

from fedrouter.router.messages import MAX_WAITING_BATCH_SIZE

# A pipelined backlog waits in the senders' buffers, where MAX_WAITING_BATCH_SIZE cannot count it. So this limit
# applies to a batch with another request behind it, once more than _MAX_BURST_SIZE has arrived since no batch was
# unfinished.
_MAX_PIPELINED_WAITING_SIZE = 2 << 20
_MAX_BURST_SIZE = 32 << 20
# A batch is refused behind a backlog of this share of its caller's timeout. An AsyncRouterClient aims at a third.
_MAX_TIMEOUT_SHARE = 0.4
# That of a pipelined batch whose caller states none.
_PIPELINED_TIMEOUT_SECONDS = 10.0
# With fewer batches or a shorter wait, the rate of answers says too little about that time.
_MIN_MEASURED_BATCH_COUNT, _MIN_MEASURED_SECONDS = 16, 1.0


class BatchBacklog:
    """A worker's unfinished batches. All sizes are those of request bodies."""

    def __init__(self) -> None:
        self._sizes_by_task: dict[asyncio.Task[bytes], int] = {}
        # The time and `_answered_size` at each batch's arrival, the oldest first.
        self._arrivals_by_task: dict[asyncio.Task[bytes], tuple[float, int]] = {}
        self._burst_size = self._answered_size = 0

    def is_full(self, timeout_seconds: float) -> bool:
        """Return whether to refuse a new batch whose caller waits for `timeout_seconds`."""
        if (waiting_size := self._get_waiting_size()) > MAX_WAITING_BATCH_SIZE:
            return True
        if len(self._sizes_by_task) < _MIN_MEASURED_BATCH_COUNT or timeout_seconds == math.inf:
            return False
        arrival_time, earlier_size = next(iter(self._arrivals_by_task.values()))
        seconds, answered_size = time.perf_counter() - arrival_time, self._answered_size - earlier_size
        max_seconds = _MAX_TIMEOUT_SHARE * timeout_seconds
        return seconds > _MIN_MEASURED_SECONDS and waiting_size > max_seconds * answered_size / seconds

    def is_overloaded(self, size: int) -> bool:
        """Return whether to refuse a new batch of `size` if it is pipelined."""
        is_lasting = self._burst_size + size > _MAX_BURST_SIZE
        has_backlog = is_lasting and self._get_waiting_size() > _MAX_PIPELINED_WAITING_SIZE
        return has_backlog or self.is_full(_PIPELINED_TIMEOUT_SECONDS)

    def add_task(self, task: "asyncio.Task[bytes]", size: int) -> None:
        self._burst_size = size + (self._burst_size if self._sizes_by_task else 0)
        self._sizes_by_task[task], self._arrivals_by_task[task] = size, (time.perf_counter(), self._answered_size)
        task.add_done_callback(self._remove_task)

    def count_answered_size(self, size: int) -> None:
        self._answered_size += size

    def _get_waiting_size(self) -> int:
        sizes = self._sizes_by_task.values()
        return sum(sizes) - max(sizes, default=0)

    def _remove_task(self, task: "asyncio.Task[bytes]") -> None:
        del self._sizes_by_task[task], self._arrivals_by_task[task]
