"""One process's writer of the usage record, and its view of the budget."""

import atexit
import fcntl
import logging
import threading
import time
import uuid
from collections import deque
from collections.abc import Mapping
from io import FileIO
from pathlib import Path

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.formats.files import create_private_directory
from fedrouter.integrations.usage.store import DIRECTORY_NAME, SPOOL_SUFFIX, Prices, UsageRecord, open_usage_store
from fedrouter.router.state.locks import open_private_file

SYNC_INTERVAL_SECONDS = 1.0
# While the disk is full, this many records wait in memory.
_MAX_UNWRITTEN_COUNT = 500_000

_logger = logging.getLogger(__name__)


class UsageRecorder:
    """It is thread-safe. `budget_cost_weight` is the lowest weight that keeps `monthly_budget`, or 0 without one."""

    def __init__(self, data_directory: Path, monthly_budget: float | None) -> None:
        self._data_directory, self._monthly_budget = data_directory, monthly_budget
        self.budget_cost_weight = 0.0
        self.prices: Mapping[str, Prices] = {}
        self._spool: FileIO | None = None
        self._unwritten_records: deque[UsageRecord] = deque(maxlen=_MAX_UNWRITTEN_COUNT)
        self._mutex, self._stop_event = threading.Lock(), threading.Event()
        self._thread: threading.Thread | None = None
        self._sync_store()

    def start_syncing(self) -> None:
        """Call this with each request, because a forked worker has none of its parent's threads."""
        if self._thread is None or not self._thread.is_alive():
            if self._monthly_budget is not None:
                self._sync_store()  # Other processes may have spent the budget since the constructor ran.
            self._thread = threading.Thread(target=self._sync_periodically, name="fedrouter-usage", daemon=True)
            self._thread.start()
            atexit.register(self.close)

    def append_record(self, record: UsageRecord) -> None:
        """The record survives the death of this process at once, and a power loss after the next sync."""
        # The first newline ends a line that a full disk cut short.
        line = b"\n%b" % msgspec.json.encode(record)
        with self._mutex:
            try:
                self._spool = self._spool or self._create_spool()
                if self._spool.write(line) == len(line):
                    return
            except OSError:
                pass
            self._unwritten_records.append(record)

    def close(self) -> None:
        self._stop_event.set()
        if self._thread is not None:
            self._thread.join()

    def _create_spool(self) -> FileIO:
        """The file gets its suffix only once it is locked, because a reader deletes an unlocked one."""
        path = self._data_directory / DIRECTORY_NAME / uuid.uuid4().hex
        file = open_private_file(path)
        fcntl.flock(file, fcntl.LOCK_EX)
        path.rename(path.with_suffix(SPOOL_SUFFIX))
        return file

    def _sync_periodically(self) -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = self._stop_event.wait(SYNC_INTERVAL_SECONDS)
            if self._spool is not None or self._unwritten_records or self._monthly_budget is not None:
                self._sync_store()

    def _sync_store(self) -> None:
        with self._mutex:
            if self._spool is not None:
                self._spool.close()
            self._spool, records = None, list(self._unwritten_records)
            self._unwritten_records.clear()
        try:
            create_private_directory(self._data_directory / DIRECTORY_NAME)
            with open_usage_store(self._data_directory) as store:
                if records:
                    store.insert_records(records)
                store.update_prices(self.prices)
                if (budget := self._monthly_budget) is not None:
                    self.budget_cost_weight = store.update_budget(budget, time.time()).get_cost_weight(budget)
        except (FedRouterError, OSError) as error:
            self._unwritten_records += records
            _logger.error("usage cannot be recorded", extra={"error": str(error)})
