"""Records one process's calls, and admits them under the monthly budgets."""

import asyncio
import atexit
import contextlib
import functools
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.firm_store import leases, usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import FIRM_SCOPE, Caller, Turn, UsageRecord, get_month
from fedrouter.integrations.usage.budget import BudgetState, update_budget_state
from fedrouter.integrations.usage.call_log import open_logs
from fedrouter.integrations.usage.clock import UsageClock
from fedrouter.integrations.usage.joining import has_lone_usage, move_lone_totals
from fedrouter.integrations.usage.leases import Reservation, Verdict
from fedrouter.integrations.usage.migration import has_earlier_files, migrate_spend
from fedrouter.integrations.usage.reading import move_earlier_usage
from fedrouter.integrations.usage.shipping import ship_log
from fedrouter.integrations.usage.writer import Writer
from fedrouter.policy.decision import MAX_COST_WEIGHT
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.shared_store.sent_usage import has_missing_usage
from fedrouter.router.state.retention_clock import get_retention_time
from fedrouter.supervision import StepSupervisor

SYNC_INTERVAL_SECONDS = 1.0
_EXPIRY_INTERVAL_SECONDS, _MIGRATION_RETRY_SECONDS = 60.0, 5.0
# The plan also changes while no request arrives.
_MAX_BUDGET_AGE_SECONDS = 600
_FIRST_SYNC_TIMEOUT_SECONDS = 2.0
_ADMISSION_INTERVAL_SECONDS = 0.05
_ADMISSION_TIMEOUT_SECONDS = 60.0
_CONTENTION_CAUSE = "calls in progress may spend the rest; a call with an output limit reserves less"

_process_id = os.getpid()  # Reading it for each call would cost 7 system calls a request.
_logger = logging.getLogger(__name__)


class BudgetExhaustedError(FedRouterError):
    """A monthly budget that is a ceiling has too little left for the call. See Reservation for the attributes."""

    code = "budget_spent"
    http_status = 402
    max_amount, max_output_tokens = 0.0, 0


class LostLeaseError(BudgetExhaustedError):
    """The rest of the budget is leased to a worker that the store does not hear, and which may have spent it."""

    code = "budget_reserved"
    http_status = 503


class UsageRecorder:
    """It is thread-safe. `budget_cost_weight` is the lowest weight that keeps the firm's budget, or 0 without one.

    `highest_costs` has the dearest answer of each model in this process.
    """

    def __init__(self, store: FirmStore, data_directory: Path, node_name: str = "") -> None:
        self._store, self._data_directory, self._node_name = store, data_directory, node_name
        self._erasure_log = open_erasure_log(data_directory)
        self._clock = UsageClock(store, data_directory)
        self.get_time = self._clock.get_time
        self._firm_budget: float | None = None
        self._firm_limits: Mapping[str, float] = {}
        self._other_limits: Mapping[str, float] = {}
        self._confirmed_month = ""
        self._carried_spend: Mapping[str, float] = {}
        self._active_writer: Writer | None = None
        self._process_id, self._start_mutex = _process_id, threading.Lock()
        self.budget_cost_weight, self.has_budget = 0.0, False
        self.prices: Mapping[str, Prices] = {}
        self.highest_costs: dict[str, float] = {}
        self.periodic_callback: Callable[[bool], object] = lambda is_offline: None  # Called by the syncing thread.

    def set_firm_budget(self, monthly_budget: float | None, is_ceiling: bool = True) -> None:
        self._firm_budget = monthly_budget
        self._firm_limits = {FIRM_SCOPE: monthly_budget} if monthly_budget is not None and is_ceiling else {}
        self.set_budgets(self._other_limits)

    def set_budgets(self, limits: Mapping[str, float]) -> None:
        """Replace the ceilings of the scopes other than the firm's, in USD for each month."""
        self._other_limits, self.has_budget = dict(limits), bool(limits or self._firm_limits)
        if (writer := self._active_writer) is not None and self._process_id == _process_id:
            with writer.mutex:
                writer.leases.set_limits(self._compute_limits())

    def has_budget_for(self, caller: Caller) -> bool:
        """A firm's budget that is no ceiling counts too."""
        return self._firm_budget is not None or not self._other_limits.keys().isdisjoint(caller.list_scopes())

    def start_syncing(self) -> Writer:
        """Every method calls this, because a forked worker has none of its parent's threads."""
        if self._process_id != _process_id:
            self._leave_parent()
        return self._active_writer or self._start_writer()

    async def wait_until_started(self) -> None:
        """`start_syncing` for an event loop. The first call of a process waits for the store."""
        self._leave_parent()
        if self._active_writer is None:
            await asyncio.to_thread(self.start_syncing)

    async def wait_until_registered(self) -> None:
        """Raise RetryLaterError unless the report would list a gap for calls that the store lacks."""
        if not (writer := self.start_syncing()).may_call and not writer.is_offline:
            await writer.wait_for_commit(writer.start_commit())
        _check_registration(writer)

    def check_readiness(self) -> None:
        """Raise RetryLaterError if the worker has started without the store, and so would refuse every call."""
        _check_registration(writer := self.start_syncing())
        if self._firm_limits and not (writer.has_renewed or writer.can_renew()):
            raise RetryLaterError(
                "this worker has no lease on monthly_budget until it reaches the firm store", "usage_failed"
            )

    async def reserve_budget(
        self, caller: Caller, amount: float, likely_amount: float = math.inf, is_unknown: bool = False,
        min_amount: float = math.inf, input_amount: float = 0.0,
    ) -> Reservation | None:  # fmt: skip
        """Return once the caller's budgets cover `amount`, or raise BudgetExhaustedError.

        This waits while calls in progress can spend the rest. Pass the result to `start_call` or `release_budget`.
        """
        if not self.has_budget:
            return None
        writer, start_time = self.start_syncing(), time.monotonic()
        reservation, month, attempt_index = None, "", 0
        try:
            while True:
                with writer.mutex:
                    # The leases of a month that ends during the wait are no longer renewed.
                    if month != (month := get_month(self.get_time())) or reservation is None:
                        if reservation is not None:
                            writer.leases.release_reservation(reservation)
                        reservation = writer.leases.create_reservation(month, caller.list_scopes(), amount)
                        reservation.likely_amount, reservation.is_unknown = likely_amount, is_unknown
                        reservation.min_amount, reservation.input_amount = min_amount, input_amount
                    verdict = writer.leases.request_reservation(reservation, time.monotonic(), not writer.can_renew())
                    if verdict is Verdict.GRANTED:
                        break
                    is_first, wake_event = writer.leases.is_first_waiting(reservation), asyncio.Event()
                    reservation.wake_waiter = functools.partial(_set_event, asyncio.get_running_loop(), wake_event)
                self._check_admission(writer, reservation, attempt_index > 0, time.monotonic() - start_time)
                if not writer.can_renew():
                    await asyncio.sleep(_ADMISSION_INTERVAL_SECONDS)
                elif attempt_index == 0 or (is_first and attempt_index % 2 == 0):
                    if not await _wait_for_event(wake_event, writer.get_backoff_seconds()):
                        await writer.wait_for_commit(writer.start_commit())
                else:
                    await _wait_for_event(
                        wake_event, _ADMISSION_INTERVAL_SECONDS if is_first else SYNC_INTERVAL_SECONDS
                    )
                attempt_index += 1
        except BaseException:
            self.release_budget(reservation)
            raise
        return reservation

    def release_budget(self, reservation: Reservation | None) -> None:
        if reservation is not None:
            with (writer := self.start_syncing()).mutex:
                writer.leases.release_reservation(reservation)

    def start_call(self, estimate: UsageRecord, reservation: Reservation | None = None, amount: float = 0.0) -> None:
        """Call this and `wait_until_logged` before the request is sent. `amount` replaces that of `reservation`.

        If this process dies meanwhile, `estimate` counts as an unanswered call.
        """
        with (writer := self.start_syncing()).mutex:
            if reservation is not None:
                writer.leases.resize_reservation(reservation, max(amount, estimate.cost))
                self._reservations[estimate.decision_id] = reservation
            writer.append_record(estimate.mark_unanswered(), is_open=True)

    def start_answer(self, estimate: UsageRecord) -> None:
        """Call this before a stream's first content is forwarded. From then on, `estimate` counts as a request."""
        with (writer := self.start_syncing()).mutex:
            if estimate.decision_id in writer.open_entries:
                writer.append_record(estimate, is_open=True)

    def end_call(
        self, decision_id: str, may_be_billed: bool, reported: UsageRecord | None = None, is_sent: bool = False
    ) -> UsageRecord | None:
        """End a call without an answer, unless it has already ended. `reported` replaces its estimate."""
        if (entry := self.start_syncing().open_entries.get(decision_id)) is not None and entry.record is not None:
            record = replace(reported or entry.record, time=int(self.get_time()))
            self.append_record(record := record.mark_unanswered() if may_be_billed else record.mark_unbilled(is_sent))
            return record
        return None

    def append_record(self, record: UsageRecord) -> None:
        """The record is durable after `flush_records`."""
        with (writer := self.start_syncing()).mutex:
            record = writer.append_record(record)
            self._recorded_cost += record.cost
            if record.outcome == "answer" and record.cost > self.highest_costs.get(record.model, 0.0):
                self.highest_costs[record.model] = record.cost
            if writer.leases.limits:
                writer.leases.add_cost(get_month(record.time), record.get_caller().list_scopes(), record.cost)
            if (reservation := self._reservations.pop(record.decision_id, None)) is not None:
                writer.leases.release_reservation(reservation)
        if writer.leases.is_urgent and writer.can_renew():
            writer.start_commit()

    def append_grade(self, record: UsageRecord, quality: float, grader: str | None) -> None:
        """Add a grade to the totals of the answer that `record` describes. Each grader's first one counts."""
        if record.quality != quality:  # Up to release 0.4.0, the answer's record held a grade, without its grader.
            with (writer := self.start_syncing()).mutex:
                writer.append_record(record.create_grade(quality, grader))

    def append_turns(self, logged_turns: Sequence[Turn], other_turns: Sequence[Turn]) -> None:
        with (writer := self.start_syncing()).mutex:
            writer.append_turns(logged_turns, other_turns)

    def start_logging(self) -> None:
        """Start what `wait_until_logged` waits for, so that another flush can overlap it."""
        self.start_syncing().start_logging()

    async def wait_until_logged(self) -> None:
        await self.start_syncing().wait_until_logged()

    async def flush_records(self) -> None:
        """Wait until a shared store has all entries so far, or else the local log. No failure of either raises."""
        await self.start_syncing().flushes.add_item(None)

    def close(self) -> None:
        """A later call starts another writer."""
        if self._process_id == _process_id:
            with self._start_mutex:
                if (writer := self._active_writer) is not None:
                    self._stop_event.set()
                    self._thread.join()
                    writer.close()
                    self._active_writer = None
                    atexit.unregister(self.close)

    def _leave_parent(self) -> None:
        if self._process_id != _process_id:
            if self._active_writer is not None:
                self._active_writer.abandon_files()
            self._active_writer, self._process_id, self._start_mutex = None, _process_id, threading.Lock()

    def _start_writer(self) -> Writer:
        with self._start_mutex:
            if self._active_writer is None:
                writer = Writer(self._store, self._data_directory, self._node_name, self.get_time)
                writer.leases.set_limits(self._compute_limits())
                self._reservations: dict[str, Reservation] = {}
                # The cost of this process's records, and that at which the firm's budget is spent in a given month.
                self._recorded_cost, self._spent_point = 0.0, ("", math.inf)
                self._stop_event, first_sync_event = threading.Event(), threading.Event()
                self._thread = threading.Thread(
                    target=self._sync_periodically, args=(writer, first_sync_event), name="fedrouter-usage", daemon=True
                )
                self._thread.start()
                atexit.register(self.close)
                # The first request needs the budget's weight, and the conversations in a dead writer's log.
                first_sync_event.wait(_FIRST_SYNC_TIMEOUT_SECONDS)
                self._active_writer = writer
            return self._active_writer

    def _compute_limits(self) -> dict[str, float]:
        limits = {**self._other_limits, **self._firm_limits}
        return {scope: max(limit - self._carried_spend.get(scope, 0.0), 0.0) for scope, limit in limits.items()}

    def _confirm_month(self, writer: Writer) -> None:
        """A lone gateway cannot tell a fast clock at its start from a downtime, so only the coordinator renews budgets.

        Until then, the last confirmed month's spend counts too. After that, the uptime confirms each later month.
        """
        if self._store.is_shared or (month := get_month(self.get_time())) == self._confirmed_month:
            return
        is_confirmed = bool(self._confirmed_month) or month <= self._clock.get_coordinator_month()
        spend = self._store.run(leases.confirm_month, month, is_confirmed)
        self._confirmed_month = month if spend is None else ""
        if (spend or {}) != self._carried_spend:
            with writer.mutex:
                self._carried_spend = spend or {}
                writer.leases.set_limits(self._compute_limits())

    def _check_admission(self, writer: Writer, reservation: Reservation, has_asked: bool, seconds: float) -> None:
        scope = reservation.scope
        limit = self._firm_limits.get(scope, self._other_limits.get(scope))
        budget = f"monthly_budget={limit}" + f" of scope={scope!r}" * (scope != FIRM_SCOPE)
        if scope in self._carried_spend:
            budget += ", less an earlier month's spend until the coordinator confirms this machine's clock,"
        if reservation.verdict is Verdict.SPENT:
            error = BudgetExhaustedError(f"{budget} is spent")
            if reservation.is_refused_for_lost_leases():
                error = LostLeaseError(f"the rest of {budget} is leased to a worker that the report lists as a gap")
            error.max_amount, error.max_output_tokens = reservation.max_amount, reservation.max_output_tokens
            raise error
        if has_asked and seconds >= _ADMISSION_TIMEOUT_SECONDS:
            is_offline = not (writer.can_renew() and writer.may_lease)
            cause = "the firm store cannot renew its lease" if is_offline else _CONTENTION_CAUSE
            raise RetryLaterError(
                f"{budget} admitted no request within {_ADMISSION_TIMEOUT_SECONDS:g} s: {cause}",
                "usage_failed" if is_offline else "budget_reserved",
            )

    def _sync_periodically(self, writer: Writer, first_sync_event: threading.Event) -> None:
        stored_prices, expiry_time, supervisor = None, 0.0, StepSupervisor(_logger, "usage cannot be recorded")
        while True:
            is_synced = False
            with supervisor.guard_step("sync"):
                self._check_spent_point()
                self._clock.read_other_clocks()
                with supervisor.guard_step("confirm_month"):
                    self._confirm_month(writer)
                self._recover_logs(writer)
                writer.commit_now()
                self._update_weight()
                if (prices := self.prices) != stored_prices:
                    self._store.run(usage.update_prices, prices)
                    stored_prices = prices
                if time.monotonic() >= expiry_time:
                    has_more = self._store.run(usage.delete_expired_rows, get_retention_time(self._data_directory))
                    expiry_time = time.monotonic() + (not has_more) * _EXPIRY_INTERVAL_SECONDS
                is_synced = True
            with supervisor.guard_step("compact_log"):
                if not is_synced:
                    writer.start_commit(should_renew=True)
                writer.compact_log(self._erasure_log.get_erased_set())
            with supervisor.guard_step("periodic_callback"):
                self.periodic_callback(writer.is_offline)
            first_sync_event.set()
            if self._stop_event.is_set():
                return
            self._stop_event.wait(SYNC_INTERVAL_SECONDS)

    def _recover_logs(self, writer: Writer) -> None:
        store, directory = self._store, self._data_directory
        if not writer.may_lease:
            for move_totals in (migrate_spend, move_lone_totals):
                for _ in move_totals(store, directory, self._node_name):
                    writer.start_commit()  # For its heartbeat.
                    if self._stop_event.is_set():
                        return
        with open_logs(directory) as logs:
            for files in logs:
                if files.is_dead:
                    ship_log(store, files)
        if not writer.may_lease and writer.may_await_resend() and has_missing_usage(store, directory):
            return  # The store is from a backup, and would lease what this node's earlier workers have spent.
        if not writer.may_lease and (has_earlier_files(directory) or has_lone_usage(store, directory)):
            move_records = functools.partial(self._move_records, self._stop_event)
            threading.Thread(target=move_records, name="fedrouter-migration", daemon=True).start()
        writer.may_lease = True

    def _move_records(self, stop_event: threading.Event) -> None:
        """The next start continues after a stop."""
        supervisor = StepSupervisor(_logger, "usage records cannot be migrated")
        while not stop_event.is_set():
            with supervisor.guard_step("move_records"):
                for _ in move_earlier_usage(self._store, self._data_directory):
                    if stop_event.is_set():
                        break
                return
            stop_event.wait(_MIGRATION_RETRY_SECONDS)

    def _check_spent_point(self) -> None:
        """Without the store, the weight only follows whether this process has spent what remained."""
        if self._spent_point[0] == get_month(self.get_time()) and self._recorded_cost >= self._spent_point[1]:
            self.budget_cost_weight = MAX_COST_WEIGHT
        elif self.budget_cost_weight == MAX_COST_WEIGHT:
            self.budget_cost_weight = 0.0

    def _update_weight(self) -> None:
        """Advance the controller, whose state all processes share."""
        budget, now, recorded_cost, state = self._firm_budget, self.get_time(), self._recorded_cost, BudgetState()
        if budget is None:
            self.budget_cost_weight, self._spent_point = 0.0, ("", math.inf)
            return

        def update_state(content: str, call_count: int, spend: float) -> str:
            nonlocal state
            state = msgspec.json.decode(content, type=BudgetState)
            is_changed = (get_month(now), call_count, budget) != (state.month, state.request_count, state.budget)
            if is_changed or now > state.update_time + _MAX_BUDGET_AGE_SECONDS:
                state = update_budget_state(state, budget, now, call_count, spend)
            return msgspec.json.encode(state).decode()

        self._store.run(leases.update_controller, get_month(now), update_state)
        self.budget_cost_weight = state.get_cost_weight(budget)
        self._spent_point = state.month, recorded_cost + budget - state.spend


async def _wait_for_event(event: asyncio.Event, timeout_seconds: float) -> bool:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), timeout_seconds)
    return event.is_set()


def _set_event(loop: asyncio.AbstractEventLoop, event: asyncio.Event) -> None:
    with contextlib.suppress(RuntimeError):  # The loop has been closed.
        loop.call_soon_threadsafe(event.set)


def _check_registration(writer: Writer) -> None:
    if not writer.may_call:
        raise RetryLaterError(
            "this worker has not reached the firm store since an orderly stop, so its calls would be missing from "
            "the report without a gap",
            "usage_failed",
        )


def _update_process_id() -> None:
    global _process_id
    _process_id = os.getpid()


os.register_at_fork(after_in_child=_update_process_id)
