"""The time by which calls are dated, budgets choose their month, and conversations age. See journal/usage-clock.md."""

import contextlib
import functools
import time
from pathlib import Path

from fedrouter.errors import FedRouterError
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import get_month
from fedrouter.integrations.usage.call_log import list_marker_paths
from fedrouter.router.shared_store.sent_usage import read_recent_record_time
from fedrouter.router.state.shared_state import COORDINATOR_TIME_MS, LAST_CONTACT_MS, read_stored_word

_TOLERANCE_SECONDS = 1.0
_get_uptime = functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME)
# Read at import, so that a replacement worker inherits the supervisor's.
_INITIAL_OFFSET = time.time() - (_INITIAL_UPTIME := _get_uptime())


class UsageClock:
    """The wall clock or a reference. If they differ, the one that is nearer to the coordinator's clock applies.

    The reference is a shared store's clock, or else this one's earlier reading. So no single clock's step changes it.
    Until a shared store has answered, the rules of a lone node apply. A node that has never heard the coordinator
    follows a shared store.
    """

    def __init__(self, store: FirmStore, data_directory: Path) -> None:
        self._store, self._data_directory = store, data_directory
        # Each offset is a clock's Unix time less the uptime.
        self._reference_offset, self._coordinator_offset, self._coordinator_time_ms = _INITIAL_OFFSET, 0.0, 0
        self._has_store_time = self._has_contact = self._has_checked_start = False
        self._record_offset: float | None = None  # Of the latest record at the start.
        self._record_time = 0

    def get_time(self) -> float:
        offset = (now := time.time()) - _get_uptime()
        if abs(offset - self._reference_offset) < _TOLERANCE_SECONDS:
            return now
        if not self._coordinator_time_ms:
            return now - offset + self._reference_offset if self._has_store_time else now
        return now - offset + min(offset, self._reference_offset, key=lambda own: abs(own - self._coordinator_offset))

    def get_coordinator_month(self) -> str:
        """Return that of its last reply, which can precede this process."""
        return get_month(self._coordinator_time_ms / 1000)

    def read_other_clocks(self) -> None:
        """Call this about once a second, in a thread that may block."""
        with contextlib.suppress(OSError):
            contact_ms = read_stored_word(self._data_directory, LAST_CONTACT_MS) or 0
            self._has_contact = contact_ms / 1000 >= _INITIAL_OFFSET + _INITIAL_UPTIME
            time_ms = read_stored_word(self._data_directory, COORDINATOR_TIME_MS)
            if time_ms and time_ms != self._coordinator_time_ms:
                self._coordinator_offset, self._coordinator_time_ms = time_ms / 1000 - _get_uptime(), time_ms
        with contextlib.suppress(FedRouterError):
            if not self._has_store_time:
                self._update_lone_reference()
            if self._store.is_shared:
                self._update_store_reference()

    def _update_store_reference(self) -> None:
        """The store has read its clock at some time during the call, so a slow call gives only bounds."""
        start_uptime, store_time = _get_uptime(), self._store.run(usage.get_store_time)
        offset = store_time - (uptime := _get_uptime())
        if uptime - start_uptime >= _TOLERANCE_SECONDS:
            offset = min(max(self._reference_offset, offset), store_time - start_uptime)
        self._reference_offset, self._has_store_time = offset, True

    def _read_record_time(self) -> int:
        """A shared store may be down. Without a sent record, a writer's marker has the time of its registration."""
        if not self._store.is_shared:
            return self._store.run(usage.get_latest_record_time)
        with contextlib.suppress(OSError):
            if record_time := read_recent_record_time(self._data_directory):
                return record_time
        record_time = 0
        for path in list_marker_paths(self._data_directory):
            with contextlib.suppress(OSError):
                record_time = max(record_time, int(path.stat().st_mtime))
        return record_time

    def _update_lone_reference(self) -> None:
        """A clock that is behind both the coordinator's and an earlier record was set back before the start.

        If it starts in a later month than the coordinator states, either may be wrong. The earlier one cannot renew a
        budget, so that applies unless a record is later still.
        """
        self._reference_offset = offset = self.get_time() - _get_uptime()
        if self._record_offset is None:
            self._record_time = self._read_record_time()
            self._record_offset = self._record_time - _get_uptime()
        if self._has_contact and not self._has_checked_start:
            self._has_checked_start, stated_time = True, self._coordinator_offset + _get_uptime()
            is_possible = 0 < self._record_time <= stated_time + _TOLERANCE_SECONDS
            if is_possible and get_month(stated_time) < get_month(self.get_time()):
                self._reference_offset = self._coordinator_offset
        if offset + _TOLERANCE_SECONDS < min(self._record_offset, self._coordinator_offset):
            self._reference_offset = self._coordinator_offset
