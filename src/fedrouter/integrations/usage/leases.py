"""One writer's leases on the monthly budgets: what it asks of `firm_store/leases.py`, and what it admits.

This module does no I/O, and its caller serializes all calls. See journal/budget-leases.md.
"""

import enum
import math
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

import msgspec

from fedrouter.firm_store.leases import SIGNAL_SECONDS, AccountKey, LeaseRow, ScopeState, Signal

# Beside their open calls, all writers together hold this share of what remains. They spend it while the store is down.
_MIN_HEADROOM_SHARE = 0.01
# A writer also holds two of the dearest calls, or what it spent in about this time, up to its part of the larger share.
_DEMAND_SECONDS, _MAX_HEADROOM_SHARE = 60.0, 0.1
# A budget's last call is admitted if its likely cost exceeds the budget by at most this share.
_TOLERANCE_SHARE = 0.01
_ROUNDING_SHARE = 1e-9
_IDLE_RENEWAL_SECONDS = 30.0
_REFUSAL_SECONDS = 1.0
_MAX_CACHED_CALLER_COUNT = 16_384


class Verdict(enum.IntEnum):
    """A request gets the highest of its scopes' verdicts."""

    GRANTED = 0
    WAITING = 1
    SPENT = 2


class _Account(msgspec.Struct, eq=False, gc=False):
    """`spent` includes the records that the store lacks. `is_contended` means that some request waits for the scope."""

    limit: float
    cap: float = 0.0
    spent: float = 0.0
    reserved: float = 0.0
    open_count: int = 0
    highest_cost: float = 0.0
    demand: float = 0.0
    is_changed: bool = True
    is_contended: bool = False
    renewal_time: float = -math.inf
    next_renewal_time: float = math.inf
    refusal_end_time: float = -math.inf
    # The silent writers' unspent claims, and what the budget has left if they were returned.
    lost_amount: float = 0.0
    unspent_amount: float = 0.0
    # The one call, admitted without the store, for which the lease covers only `highest_cost`.
    overdraft: "Reservation | None" = None


class Reservation(msgspec.Struct, eq=False, gc=False):
    """`amount` is what the budgets hold for a call of up to `max_cost`. `scope` has caused the `verdict`.

    `likely_amount` replaces the scope's dearest call as the estimate of a last call, if it is lower. A refusal sets
    `max_amount`, below which a call may still be admitted, and `max_output_tokens` to the scopes' longest answer.
    `min_amount` is the cost of the estimated input and the output limit, and `input_amount` that of the input alone.
    With `is_unknown`, nothing bounds the cost, so `amount` rises to the dearest call of any writer.
    Any thread may call `wake_waiter`, once a renewal has set the `verdict` or this has become the first waiting one.
    """

    accounts: dict[AccountKey, _Account]
    max_cost: float
    amount: float
    verdict: Verdict = Verdict.WAITING
    scope: str = ""
    is_held: bool = False
    is_unknown: bool = False
    min_amount: float = math.inf
    input_amount: float = 0.0
    likely_amount: float = math.inf
    max_amount: float = 0.0
    max_output_tokens: int = 0
    wake_waiter: Callable[[], None] = lambda: None

    def is_refused_for_lost_leases(self) -> bool:
        """Return whether the leases of silent writers would have been enough for each of its scopes."""
        accounts = self.accounts.values()
        return any(account.lost_amount for account in accounts) and all(
            _compute_needed_room(account, self) < account.unspent_amount for account in accounts
        )


class Renewal(NamedTuple):
    rows: list[LeaseRow]
    granted: list[Reservation]
    limits: Mapping[str, float]


class Leases:
    def __init__(self) -> None:
        self.limits: Mapping[str, float] = {}
        self._accounts: dict[AccountKey, _Account] = {}
        self._accounts_by_scopes: dict[tuple[str, tuple[str, ...]], dict[AccountKey, _Account]] = {}
        self._waiting: dict[Reservation, None] = {}
        self._month, self._poll_time = "", -math.inf
        self.is_urgent = False  # Some request waits for the next renewal.

    def set_limits(self, limits: Mapping[str, float]) -> None:
        self.limits, self._month = dict(limits), ""
        self._accounts_by_scopes.clear()
        for (_, scope), account in self._accounts.items():
            if (limit := limits.get(scope, math.inf)) != account.limit:
                account.cap = account.cap if limit > account.limit else 0.0
                account.limit, account.is_changed, account.refusal_end_time = limit, True, -math.inf

    def has_accounts(self) -> bool:
        return bool(self.limits or self._accounts)

    def create_reservation(self, month: str, scopes: tuple[str, ...], amount: float) -> Reservation:
        if (accounts := self._accounts_by_scopes.get((month, scopes))) is None:
            if len(self._accounts_by_scopes) >= _MAX_CACHED_CALLER_COUNT:
                self._accounts_by_scopes.clear()
            accounts = self._accounts_by_scopes[month, scopes] = self._find_accounts(month, scopes)
        return Reservation(accounts, amount, amount)

    def request_reservation(self, reservation: Reservation, now: float, is_offline: bool) -> Verdict:
        """Hold `reservation` if the leases cover it. Otherwise it waits for a renewal, until it is released.

        Without the store no lease can grow, so one call at a time may be an overdraft.
        """
        if reservation.verdict is not Verdict.WAITING or reservation.is_held:
            return reservation.verdict
        verdict, reservation.amount = Verdict.GRANTED, _compute_held_amount(reservation, reservation.max_cost)
        for (_, scope), account in reservation.accounts.items():
            if (is_offline and account.refusal_end_time > -math.inf) or now < account.refusal_end_time:
                verdict, reservation.scope = Verdict.SPENT, scope
                break
            amount = _compute_offline_claim(account, reservation) if is_offline else reservation.amount
            if account.spent + account.reserved + amount >= account.cap and account.limit < math.inf:
                verdict, reservation.scope = Verdict.WAITING, scope
        reservation.verdict = verdict
        if verdict is Verdict.WAITING:
            self.is_urgent |= reservation not in self._waiting or self.is_first_waiting(reservation)
            self._waiting[reservation] = None
        else:
            self._remove_waiting(reservation)
            if is_offline and verdict is Verdict.GRANTED:
                _record_overdraft(reservation)
            self._set_held(reservation, verdict is Verdict.GRANTED)
        return verdict

    def is_first_waiting(self, reservation: Reservation) -> bool:
        """A renewal examines all waiting reservations, so only the first one polls the store."""
        return next(iter(self._waiting), None) is reservation

    def resize_reservation(self, reservation: Reservation, amount: float) -> None:
        if amount > reservation.amount:
            amount = _compute_held_amount(reservation, amount)
        for account in reservation.accounts.values():
            account.reserved += amount - reservation.amount
        reservation.amount = amount

    def release_reservation(self, reservation: Reservation) -> None:
        self._remove_waiting(reservation)
        self._set_held(reservation, False)
        for account in reservation.accounts.values():
            self.is_urgent |= account.is_contended
            if account.overdraft is reservation:
                account.overdraft = None

    def add_cost(self, month: str, scopes: tuple[str, ...], cost: float) -> None:
        for account in self.create_reservation(month, scopes, cost).accounts.values():
            account.spent, account.demand = account.spent + cost, account.demand + cost
            account.highest_cost, account.is_changed = max(account.highest_cost, cost), True

    def list_due_keys(self, month: str, now: float, signals: Collection[Signal]) -> list[AccountKey]:
        """An idle lease stays as it is until another writer waits for its scope, or has had a dearer call there."""
        if month != self._month:
            self._accounts = {
                key: entry for key, entry in self._accounts.items() if key[0] >= month or entry.open_count
            }
            self._month = month
            self._accounts_by_scopes.clear()
            self._find_accounts(month, self.limits)
        for signal in signals:
            if account := self._accounts.get((signal.month, signal.scope)):
                account.is_changed |= bool(signal.waiting_count) or signal.highest_cost > account.highest_cost
        # After a pause or an outage, some signals have passed.
        if now > self._poll_time + SIGNAL_SECONDS - 1:
            for account in self._accounts.values():
                account.is_changed = True
        self._poll_time = now
        waiting_keys = {key for reservation in self._waiting for key in reservation.accounts}
        return [
            key
            for key, account in self._accounts.items()
            if account.is_changed or account.is_contended or now >= account.next_renewal_time or key in waiting_keys
        ]

    def start_renewal(self, states: Mapping[AccountKey, ScopeState], writer_count: int, now: float) -> Renewal:
        """Call this under the store's lock. A lower cap applies at once, and the rest after `finish_renewal`."""
        self.is_urgent, granted, waiting_counts = False, [], dict.fromkeys(states, 0)
        for key, state in states.items():
            account = self._accounts[key]
            account.spent = max(account.spent, state.own_cost)
            account.highest_cost, account.lost_amount = max(account.highest_cost, state.highest_cost), state.other_lost
            account.unspent_amount = _compute_room(account, state) + state.other_held + state.other_lost
        for reservation in list(self._waiting):
            if not reservation.accounts.keys() <= states.keys():
                continue
            reservation.amount = _compute_held_amount(reservation, reservation.max_cost)
            verdicts = {
                key: _decide_admission(account, states[key], reservation)
                for key, account in reservation.accounts.items()
            }
            key = max(verdicts, key=verdicts.__getitem__)
            reservation.scope = key[1]
            if verdicts[key] is Verdict.WAITING:
                waiting_counts[key] += 1
                continue
            self._remove_waiting(reservation)
            if verdicts[key] is Verdict.SPENT:
                reservation.max_output_tokens = max(states[key].max_output_tokens for key in verdicts)
                reservation.max_amount = min(
                    _compute_max_amount(account, states[key])
                    for key, account in reservation.accounts.items()
                    if verdicts[key] is Verdict.SPENT
                )
                reservation.verdict = Verdict.SPENT  # Last, because the waiter reads a refusal without the mutex.
                reservation.wake_waiter()
            else:
                self._set_held(reservation, True)
                granted.append(reservation)
        rows = []
        for key, state in states.items():
            account = self._accounts[key]
            cap = _renew_account(account, state, bool(waiting_counts[key]), writer_count, now)
            rows.append(LeaseRow(*key, cap, account.open_count, waiting_counts[key], account.spent))
        return Renewal(rows, granted, self.limits)

    def finish_renewal(self, renewal: Renewal, is_committed: bool) -> None:
        for row in renewal.rows:
            account = self._accounts[row.month, row.scope]
            if not is_committed:
                account.is_changed = True
            elif account.limit >= renewal.limits.get(row.scope, math.inf):
                account.cap, account.overdraft = row.cap, None
        for reservation in renewal.granted:
            if reservation.is_held and is_committed:
                reservation.verdict = Verdict.GRANTED
            elif reservation.is_held:
                self._set_held(reservation, False)
                self._waiting[reservation] = None
            reservation.wake_waiter()

    def _remove_waiting(self, reservation: Reservation) -> None:
        if reservation in self._waiting:
            was_first = self.is_first_waiting(reservation)
            del self._waiting[reservation]
            if was_first and self._waiting:
                next(iter(self._waiting)).wake_waiter()

    def _find_accounts(self, month: str, scopes: Collection[str]) -> dict[AccountKey, _Account]:
        keys = [(month, scope) for scope in scopes if scope in self.limits]
        return {key: self._accounts.get(key) or self._add_account(key) for key in keys}

    def _add_account(self, key: AccountKey) -> _Account:
        account = self._accounts[key] = _Account(self.limits[key[1]])
        return account

    def _set_held(self, reservation: Reservation, is_held: bool) -> None:
        if reservation.is_held != is_held:
            reservation.is_held, sign = is_held, 1 if is_held else -1
            for account in reservation.accounts.values():
                account.open_count, account.is_changed = account.open_count + sign, True
                account.reserved = account.reserved + sign * reservation.amount if account.open_count else 0.0
                account.demand = max(account.demand, 2 * reservation.amount)


def _compute_held_amount(reservation: Reservation, max_cost: float) -> float:
    """A loose bound must not keep other calls out, so it takes at most half of any of its budgets' rests.

    The amount never falls below `min_amount` or the dearest call so far.
    """
    rest, highest_cost = math.inf, 0.0
    for account in reservation.accounts.values():
        highest_cost = max(highest_cost, account.highest_cost)
        rest = min(rest, account.unspent_amount - account.lost_amount)
    max_amount = max(rest / 2, reservation.min_amount, highest_cost)
    return max(min(max_cost, max_amount), highest_cost * reservation.is_unknown)


def _get_likely_cost(account: _Account, reservation: Reservation) -> float:
    return max(account.highest_cost, reservation.input_amount)


def _compute_offline_claim(account: _Account, reservation: Reservation) -> float:
    """Return what the lease must cover beyond `account.reserved`. An overdraft counts as the scope's dearest call."""
    if account.overdraft is None:
        return min(reservation.amount, _get_likely_cost(account, reservation) if account.highest_cost else math.inf)
    return reservation.amount - max(account.overdraft.amount - _get_likely_cost(account, account.overdraft), 0.0)


def _record_overdraft(reservation: Reservation) -> None:
    """A reservation that would take half of a lease's rest must not keep other calls out."""
    for account in reservation.accounts.values():
        is_large = account.spent + account.reserved + 2 * reservation.amount >= account.cap
        if is_large and account.highest_cost and account.overdraft is None:
            account.overdraft = reservation


def _compute_room(account: _Account, state: ScopeState) -> float:
    """Return how much this writer may hold beyond its spend."""
    return account.limit * (1 - _ROUNDING_SHARE) - state.other_claims - account.spent


def _compute_max_amount(account: _Account, state: ScopeState) -> float:
    rest = _compute_room(account, state) + state.other_held
    return rest + _TOLERANCE_SHARE * account.limit if rest > 0 else 0.0


def _compute_needed_room(account: _Account, reservation: Reservation) -> float:
    """Return the least room in which the call is admitted, if it runs alone."""
    likely_amount = min(reservation.amount, _get_likely_cost(account, reservation), reservation.likely_amount)
    return max(likely_amount - _TOLERANCE_SHARE * account.limit, 0.0) if account.limit < math.inf else 0.0


def _decide_admission(account: _Account, state: ScopeState, reservation: Reservation) -> Verdict:
    """A call that no lease can cover runs alone, so at most one call of the whole firm ends above the budget."""
    room, amount = _compute_room(account, state), reservation.amount
    if account.reserved + amount < room:
        return Verdict.GRANTED
    if room + state.other_held <= 0:
        return Verdict.SPENT
    if account.open_count or state.other_open_count:
        return Verdict.WAITING
    if (needed_room := _compute_needed_room(account, reservation)) < room:
        return Verdict.GRANTED
    return Verdict.WAITING if needed_room < room + state.other_held else Verdict.SPENT


def _renew_account(account: _Account, state: ScopeState, is_waiting: bool, writer_count: int, now: float) -> float:
    """Return the new cap."""
    room = _compute_room(account, state)
    share = max(room + state.other_held, 0.0) / writer_count
    account.demand *= math.exp((account.renewal_time - now) / _DEMAND_SECONDS) if account.renewal_time > 0 else 1.0
    account.is_contended = is_waiting or bool(state.other_waiting_count) or account.reserved > max(room, 0.0)
    idle_headroom = max(_MIN_HEADROOM_SHARE * share, 2 * account.highest_cost)
    headroom = min(max(account.demand, idle_headroom), _MAX_HEADROOM_SHARE * share)
    is_settled = account.demand <= idle_headroom or not share
    account.renewal_time, account.is_changed = now, False
    account.next_renewal_time = math.inf if is_settled else now + _IDLE_RENEWAL_SECONDS
    account.refusal_end_time = -math.inf if share else now + _REFUSAL_SECONDS
    held = min(account.reserved + (0.0 if account.is_contended else headroom), max(room, 0.0))
    cap = account.spent + held if account.limit < math.inf else 0.0
    account.cap = min(account.cap, cap)
    return cap
