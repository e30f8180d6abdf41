"""One process's writer of the usage record, and its view of the budget."""

import asyncio
import atexit
import contextlib
import functools
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.files import create_private_directory
from fedrouter.formats.pricing import Prices
from fedrouter.integrations.disk_timeout import write_with_timeout
from fedrouter.integrations.shared_call import SharedCall
from fedrouter.integrations.usage.erasure import list_erasable_stores
from fedrouter.integrations.usage.spool import CallEnd, CallStart, SpoolEntry, SpoolFile, UsageRecord
from fedrouter.integrations.usage.store import (
    DIRECTORY_NAME,
    LOCK_TIMEOUT_SECONDS,
    OVERHEAD_SUFFIX,
    Spend,
    list_spool_directories,
    open_usage_store,
    read_spend,
    remove_erased_labels,
)
from fedrouter.policy.decision import MAX_COST_WEIGHT
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.state.retention_clock import get_retention_time

_Result = TypeVar("_Result")

SYNC_INTERVAL_SECONDS = 1.0
# A longer wait for the database's lock would delay a worker's start and the weight of a spent budget.
_SYNC_TIMEOUT_SECONDS = 1.0
# If no spool file can be written, this many records wait in memory.
_MAX_UNWRITTEN_COUNT = 500_000
_EXPIRY_INTERVAL_SECONDS = 600.0
_ADMISSION_INTERVAL_SECONDS = 0.1
_ADMISSION_TIMEOUT_SECONDS = 60.0
# While the spend is unreadable, each process may use this share of the budget that remained at its last read.
_UNCHECKED_BUDGET_SHARE = 1 / 128

_logger = logging.getLogger(__name__)


class UsageRecorder:
    """It is thread-safe. `budget_cost_weight` is the lowest weight that keeps `monthly_budget`, or 0 without one."""

    _thread: threading.Thread | None

    def __init__(self, data_directory: Path, monthly_budget: float | None) -> None:
        self._data_directory, self._monthly_budget = data_directory, monthly_budget
        self._erasure_log = open_erasure_log(data_directory)
        self._applied_erasures: ErasedSet | None = None
        self.budget_cost_weight = 0.0
        self.prices: Mapping[str, Prices] = {}
        self.highest_costs: dict[str, float] = {}
        self.periodic_callback: Callable[[], object] = lambda: None  # Called by the syncing thread.
        self._reset_process_state()
        self._sync_store()

    def start_syncing(self) -> None:
        """Call this with each request, because a forked worker has none of its parent's threads."""
        if self._process_id != os.getpid():
            for spool in (*self._spools, *self._rotated_spools):
                spool.close()
            self._reset_process_state()
        with self._start_mutex:
            if self._thread is None or not self._thread.is_alive():
                if self._monthly_budget is not None:
                    self._sync_store()  # Other processes may have spent the budget since the constructor ran.
                self._thread = threading.Thread(target=self._sync_periodically, name="fedrouter-usage", daemon=True)
                self._thread.start()
                atexit.register(self.close)

    def start_call(self, estimate: UsageRecord, reserved_cost: float = 0.0) -> None:
        """Call this before the request is sent. If this process dies meanwhile, `estimate` counts as overhead."""
        with self._mutex:
            self._added_cost += estimate.cost
            self._reserved_cost += (reserved_cost := max(reserved_cost, estimate.cost))
            self._open_call(CallStart(_convert_to_overhead(estimate), reserved_cost))

    def start_answer(self, estimate: UsageRecord) -> None:
        """Call this before a stream's first content is forwarded. From then on, `estimate` counts as a request."""
        with self._mutex:
            if (start := self._open_calls.get(estimate.decision_id)) is not None:
                self._open_call(replace(start, estimate=estimate))

    def end_call(self, decision_id: str, may_be_billed: bool, reported: UsageRecord | None = None) -> None:
        """End a call without an answer, unless it has already ended. `reported` replaces its estimate."""
        with self._mutex:
            if (start := self._open_calls.pop(decision_id, None)) is None:
                return
            record = replace(_convert_to_overhead(reported or start.estimate), time=int(time.time()))
            self._write_entry(record if may_be_billed else CallEnd(decision_id))

    def append_record(self, record: UsageRecord) -> None:
        """The record survives the death of this process at once, and a power loss after `flush_records`."""
        with self._mutex:
            start = self._open_calls.pop(record.decision_id, None)
            self._added_cost += max(record.cost - (start.estimate.cost if start else 0.0), 0.0)
            self._reserved_cost += max(record.cost - (start.reserved_cost if start else 0.0), 0.0)
            self.highest_costs[record.model] = max(record.cost, self.highest_costs.get(record.model, 0.0))
            self._write_entry(record)

    def flush_records(self) -> None:
        with self._mutex:
            spools = [*self._rotated_spools, *self._spools]
        for spool in spools:
            spool.flush()

    async def wait_for_budget(self) -> bool:
        """Return whether any budget is left. Wait while the calls in progress can spend it.

        The caller must call `start_call` before it yields to the event loop.
        """
        deadline = time.monotonic() + _ADMISSION_TIMEOUT_SECONDS
        while (budget := self._monthly_budget) is not None:
            spend, reserved_cost = await self._spend_call.get_result()
            if spend is None:
                if self._added_cost < self._max_unchecked_cost:
                    break
            elif spend.recorded_cost >= budget:
                return False
            elif spend.recorded_cost + spend.open_cost + self._reserved_cost - reserved_cost < budget:
                break
            if time.monotonic() >= deadline:
                cause = "calls in progress may spend the rest" if spend else "the usage record is locked or unreadable"
                raise RetryLaterError(
                    f"monthly_budget={budget} admitted no request within {_ADMISSION_TIMEOUT_SECONDS:g} s: {cause}",
                    "budget_reserved" if spend else "usage_failed",
                )
            await asyncio.sleep(_ADMISSION_INTERVAL_SECONDS)
        return True

    def close(self) -> None:
        self._stop_event.set()
        if self._thread is not None and self._process_id == os.getpid():
            self._thread.join()

    def _reset_process_state(self) -> None:
        self._process_id = os.getpid()
        # The last of `_spools` is being written. `_rotated_spools` are deleted once the database has their records.
        self._spools: list[SpoolFile] = []
        self._rotated_spools: list[SpoolFile] = []
        self._open_calls: dict[str, CallStart] = {}
        # The sum of the estimates of this process's calls, and of the costs beyond them. Likewise for reservations.
        self._added_cost = self._reserved_cost = 0.0
        self._max_unchecked_cost = 0.0  # The limit of `_added_cost` while the spend is unreadable.
        self._unwritten_records: deque[UsageRecord] = deque(maxlen=_MAX_UNWRITTEN_COUNT)
        self._mutex, self._start_mutex, self._stop_event = threading.Lock(), threading.Lock(), threading.Event()
        self._thread, self._expiry_time = None, 0.0
        self._error_log_time = time.monotonic() + LOCK_TIMEOUT_SECONDS  # A shorter lock is no error.
        self._spend_call = SharedCall(self._read_spend)

    def _read_spend(self) -> tuple[Spend | None, float]:
        """Return the month's spend, or None if it is unreadable, and `_reserved_cost` before the read."""
        with self._mutex:  # Otherwise it could include a call that is not yet in a spool file.
            added_cost, reserved_cost = self._added_cost, self._reserved_cost
        with contextlib.suppress(FedRouterError):
            spend = read_spend(self._data_directory, time.time())
            remaining_budget = (self._monthly_budget or 0.0) - sum(spend)
            self._max_unchecked_cost = added_cost + _UNCHECKED_BUDGET_SHARE * remaining_budget
            return spend, reserved_cost
        return None, reserved_cost

    def _open_call(self, start: CallStart) -> None:
        self._open_calls[start.estimate.decision_id] = start
        self._write_entry(start)

    def _write_entry(self, entry: SpoolEntry) -> None:
        if self._spools and self._append_entry(entry):
            return
        for directory in list_spool_directories(self._data_directory):
            if all(spool.directory != directory for spool in self._spools):
                with contextlib.suppress(OSError):
                    self._spools.append(self._run_write(directory, functools.partial(SpoolFile, directory)))
                    if self._append_entry(entry):
                        return
        if isinstance(entry, UsageRecord):
            self._unwritten_records.append(entry)

    def _append_entry(self, entry: SpoolEntry) -> bool:
        spool = self._spools[-1]
        with contextlib.suppress(TimeoutError):
            return self._run_write(spool.directory, functools.partial(spool.append_entry, entry))
        return False

    def _run_write(self, directory: Path, write: Callable[[], _Result]) -> _Result:
        """Memory-backed storage cannot stall, and takes the entries while the disk does."""
        return write_with_timeout(write) if directory.name == DIRECTORY_NAME else write()

    def _sync_periodically(self) -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = self._stop_event.wait(SYNC_INTERVAL_SECONDS)
            self.periodic_callback()
            if not is_stopped:
                self._finish_erasures()
            has_entries = self._spools or self._rotated_spools or self._unwritten_records
            if has_entries or self._monthly_budget is not None or time.monotonic() >= self._expiry_time:
                self._sync_store(LOCK_TIMEOUT_SECONDS if is_stopped else _SYNC_TIMEOUT_SECONDS)

    def _finish_erasures(self) -> None:
        """Apply what a killed command has left, or a client has delivered. The node logs a damaged erasure log."""
        with contextlib.suppress(FedRouterError, OSError):
            if (erased_set := self._erasure_log.get_erased_set()) and erased_set is not self._applied_erasures:
                self._erasure_log.finish_entries(list_erasable_stores(self._data_directory))
                self._applied_erasures = erased_set

    def _rotate_spools(self) -> None:
        """The new file starts with the open calls."""
        erased_set = self._erasure_log.get_erased_set()
        with self._mutex:
            if not self._rotated_spools:
                self._rotated_spools, self._spools = self._spools, []
                for start in self._open_calls.values():
                    self._write_entry(replace(start, estimate=remove_erased_labels(start.estimate, erased_set)))

    def _sync_store(self, timeout_seconds: float = _SYNC_TIMEOUT_SECONDS) -> None:
        with self._mutex:
            records = list(self._unwritten_records)
            self._unwritten_records.clear()
        budget = self._monthly_budget
        try:
            create_private_directory(self._data_directory / DIRECTORY_NAME)
            self._rotate_spools()
            with open_usage_store(self._data_directory, timeout_seconds=timeout_seconds) as store:
                if records:
                    store.insert_records(records)
                store.update_prices(self.prices)
                if time.monotonic() >= self._expiry_time:
                    is_complete = not store.delete_expired_requests(get_retention_time(self._data_directory))
                    self._expiry_time = time.monotonic() + is_complete * _EXPIRY_INTERVAL_SECONDS
                if budget is not None:
                    self.budget_cost_weight = store.update_budget(budget, time.time()).get_cost_weight(budget)
            for spool in list(self._spools):
                spool.flush()
            for spool in self._rotated_spools:
                spool.delete()
            self._rotated_spools, self._error_log_time = [], time.monotonic() + LOCK_TIMEOUT_SECONDS
            if budget is not None:
                self._read_spend()  # Keeps `_max_unchecked_cost` current in an idle process.
        except (FedRouterError, OSError) as error:
            self._unwritten_records += records
            is_locked = getattr(error.__cause__, "sqlite_errorname", None) == "SQLITE_BUSY"
            if not is_locked or time.monotonic() >= self._error_log_time:
                self._error_log_time = time.monotonic() + LOCK_TIMEOUT_SECONDS
                _logger.error("usage cannot be recorded", extra={"error": str(error)})
            if budget is not None and (spend := self._read_spend()[0]) is not None:
                weight = self.budget_cost_weight if self.budget_cost_weight < MAX_COST_WEIGHT else 0.0
                self.budget_cost_weight = MAX_COST_WEIGHT if spend.recorded_cost >= budget else weight


def _convert_to_overhead(record: UsageRecord) -> UsageRecord:
    return replace(record, model=record.model.removesuffix(OVERHEAD_SUFFIX) + OVERHEAD_SUFFIX)
