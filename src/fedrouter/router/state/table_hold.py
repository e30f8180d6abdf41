"""Lets a firm's nodes switch to a new table together. See journal/table-hold.md.

A client accepts no version below one that it has returned. So the first node with a new table would get all traffic
until the others have downloaded and blended it. Instead a node's replies state the version that it has prepared, and a
client with several nodes states the version that all of them have prepared. A node activates that version.
"""

import time

from fedrouter.numerics.arrays import Array
from fedrouter.router.state.counters import DECISION_COUNT, PREPARED_VERSION, REQUESTED_VERSION

# The client may have stopped, or another node may be unable to get the table.
HOLD_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.002


class TableHold:
    """`counters` has a row for each worker."""

    def __init__(self, counters: Array) -> None:
        self._counters = counters
        self.note_arrival()

    def note_arrival(self) -> None:
        """Call this before a table is prepared."""
        self._arrival_decision_count = self._count_decisions()

    def wait_for_release(self, active_version: int, prepared_version: int) -> None:
        """Wait while the highest version that clients have stated is `active_version`.

        Without a decision since `note_arrival`, no caller would read `prepared_version`, and there is no wait.
        """
        if self._count_decisions() == self._arrival_decision_count:
            return
        self._counters[:, PREPARED_VERSION] = prepared_version
        end_time = time.monotonic() + HOLD_TIMEOUT_SECONDS
        while active_version == self._counters[:, REQUESTED_VERSION].max() > 0 and time.monotonic() < end_time:
            time.sleep(_POLL_SECONDS)

    def _count_decisions(self) -> int:
        return int(self._counters[:, DECISION_COUNT].sum())
