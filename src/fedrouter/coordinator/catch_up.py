"""What a starting coordinator does before it trusts its store, which may be on an old disk.

After a restart, its copy of the change log in memory-backed storage returns what the store has lost. After a reboot
that copy is gone, and on PostgreSQL it may be outdated, so it waits for the routing nodes that were polling.
See journal/bug-reboot-on-old-disk.md.
"""

import math
import time
from pathlib import Path

from fedrouter.coordinator.store.federation import Snapshot, read_snapshot
from fedrouter.coordinator.store.nodes import begin_catch_up, list_recent_polls
from fedrouter.coordinator.store.recovery import adopt_changes
from fedrouter.coordinator.store.transactions import Store
from fedrouter.formats.changes import ChangeLog, load_change_log
from fedrouter.formats.files import lock_directory
from fedrouter.formats.floors import VersionFloor

# Running nodes retry at least once a second, so they show what they hold within this time of a start.
CATCH_UP_SECONDS = 2.5
# A poll whose connection was not closed fails after 20 s.
MAX_NODE_WAIT_SECONDS = 25.0
# A running node polls at least twice in this time.
_RECENT_POLL_AGE_MS = 30_000


def get_change_copy_path(floor: VersionFloor) -> Path:
    return floor.path.with_suffix(".changes.json")


class CatchUp:
    """Only the thread that reads the store may call the methods."""

    def __init__(self, store: Store, floor: VersionFloor, *, is_local: bool) -> None:
        self._store, self._path = store, get_change_copy_path(floor)
        self._is_local = is_local
        self._saved_log: ChangeLog | None = None
        self._awaited_polls: set[tuple[str, str, int]] = set()
        self._min_end_time = self._max_end_time = -math.inf
        self._recovered_identifier = 0
        self.is_finished = False

    def start(self, snapshot: Snapshot) -> Snapshot:
        """Return the store's first `snapshot`, with the changes that only the copy holds."""
        if lost_changes := set(load_change_log(self._path).changes).difference(snapshot.change_log.changes):
            self._store.run(adopt_changes, sorted(lost_changes))
            snapshot = self._store.run(read_snapshot, snapshot)
        # Coordinators on other machines may have changed a shared store while this one was down.
        if snapshot.progress is not None and not (self._is_local and self._path.exists()):
            last_poll_ms = self._store.run(begin_catch_up, 1000 * MAX_NODE_WAIT_SECONDS)
            self._awaited_polls = self._store.run(list_recent_polls, last_poll_ms - _RECENT_POLL_AGE_MS)
            self._min_end_time = time.monotonic() + CATCH_UP_SECONDS
            self._max_end_time = time.monotonic() + MAX_NODE_WAIT_SECONDS
            self._recovered_identifier = snapshot.state.recovered_identifier
        return snapshot

    def check_progress(self, snapshot: Snapshot) -> Snapshot:
        """Finish once each awaited node has polled again, `admin recover` has run, or the time is up.

        A poll is recorded only after the store has taken what the node holds, so the returned snapshot includes that.
        """
        if self.is_finished:
            return snapshot
        if time.monotonic() < self._max_end_time and snapshot.state.recovered_identifier == self._recovered_identifier:
            if time.monotonic() < self._min_end_time:
                return snapshot
            if self._awaited_polls & self._store.run(list_recent_polls, 0):
                return snapshot
        snapshot = self._store.run(read_snapshot, snapshot)
        self.is_finished = True
        return snapshot

    def save_changes(self, log: ChangeLog) -> None:
        """Add `log` to the copy, which other processes on this directory write too."""
        if self.is_finished and log is not self._saved_log:
            self._saved_log = log
            try:
                with lock_directory(self._path.parent):
                    ChangeLog(tuple(sorted({*load_change_log(self._path).changes, *log.changes}))).save(self._path)
            except OSError:
                self._path.unlink(missing_ok=True)  # A missing copy is safe, and an outdated one is not.
