"""Lets a firm's busy nodes switch to a new table together. See journal/table-hold.md.

A client accepts no version below one that it has returned. So the first node with a new table would get all traffic
until the others have downloaded and blended it. Instead a busy node prepares the table and waits, and the first node's
timeout releases the others through their clients' `min_table_version`.
"""

import math
import time

from fedrouter.numerics.arrays import Array
from fedrouter.router.state.counters import DECISION_COUNT, REQUESTED_VERSION

# From a table's arrival, and at least half of it from the end of its preparation. With the rounding below, the wait
# stays shorter than the silence that replaces a follower.
HOLD_SECONDS = 4.0
# Decisions per second and worker. Below this, one node can carry the traffic of twenty.
MIN_BUSY_RATE = 1000
_POLL_SECONDS = 0.002


class TableHold:
    """`counters` has a row for each worker."""

    def __init__(self, counters: Array) -> None:
        self._counters = counters
        self.start_timeout()

    def start_timeout(self) -> None:
        """Call this when a table arrives."""
        self._start_time, self._first_count = time.monotonic(), self._count_decisions()

    def wait_for_release(self, active_version: int) -> None:
        """Wait while the node is busy, and the highest version that its clients require is `active_version`."""
        now = time.monotonic()
        end_time, offset = max(self._start_time + HOLD_SECONDS, now + HOLD_SECONDS / 2), time.time() - now
        # Nodes with synchronized clocks mostly reach the same whole second, and then need no client to release them.
        end_time = math.ceil(end_time + offset) - offset
        while active_version == self._counters[:, REQUESTED_VERSION].max() > 0 and (now := time.monotonic()) < end_time:
            count = (self._count_decisions() - self._first_count) / len(self._counters)
            if count <= MIN_BUSY_RATE * (now - self._start_time):
                return
            time.sleep(_POLL_SECONDS)

    def _count_decisions(self) -> int:
        return int(self._counters[:, DECISION_COUNT].sum())
