"""Budget leases, in the last columns of `usage_spend`. See journal/budget-leases.md.

A lease is a `cap`: the total that its writer may have spent in one scope and month. A writer claims the higher of its
cap and its cost. Caps change under this topic's lock, for which the commits of usage records do not wait.
`open_count` and `waiting_count` are the writer's calls in progress, and its requests that wait for the scope.
`known_cost` is its own count of its cost, which is the higher one after a restore of the store.
"""

import functools
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

from sqlalchemy import ColumnElement, Connection, Select, bindparam, case, func, select

from fedrouter.firm_store import bulk, usage
from fedrouter.firm_store.topic import Topic
from fedrouter.firm_store.usage import IS_LIVE, spend, writers
from fedrouter.formats.usage import FIRM_SCOPE, get_month

TOPIC = Topic("leases", dependencies=(usage.TOPIC,))
_CONTROLLER_TOPIC = Topic("budget", dependencies=(usage.TOPIC,))
SIGNAL_SECONDS = 6
_MONTH_DOCUMENT_NAME = "confirmed month"

AccountKey = tuple[str, str]  # The month and the scope.


class ScopeState(NamedTuple):
    """What the store has for one scope and month. The `other_` fields cover the other writers.

    `other_held` is the unspent part of the live writers' claims, and `other_lost` that of the silent writers', which
    they may have spent.
    """

    own_cost: float = 0.0
    highest_cost: float = 0.0
    other_claims: float = 0.0
    other_held: float = 0.0
    other_open_count: int = 0
    other_waiting_count: int = 0
    max_output_tokens: int = 0
    other_lost: float = 0.0


class Signal(NamedTuple):
    """Some writer's requests wait for this scope, or its dearest call there is recent."""

    month: str
    scope: str
    waiting_count: int
    highest_cost: float


class LeaseRow(NamedTuple):
    month: str
    scope: str
    cap: float
    open_count: int
    waiting_count: int
    known_cost: float


_SET_LEASES = bulk.format_upsert(spend, bulk.format_replacements(LeaseRow._fields[2:]))
_SPEND_BY_WRITER = spend.outerjoin(writers, spend.c.writer_id == writers.c.writer_id)
_SIGNALS = select(*(spend.c[name] for name in Signal._fields)).select_from(_SPEND_BY_WRITER)
_SIGNALS = _SIGNALS.where(((spend.c.waiting_count > 0) & IS_LIVE) | (spend.c.peak_time > bindparam("start_time")))
_LIVE_WRITER_COUNT = select(func.count()).select_from(writers).where(IS_LIVE)


@TOPIC.procedure("exclusive")
def renew_leases(
    connection: Connection, writer_id: str, list_due_keys: Callable[[Collection[Signal]], Collection[AccountKey]],
    decide_leases: Callable[[Mapping[AccountKey, ScopeState], int], Sequence[LeaseRow]],
) -> None:  # fmt: skip
    """`decide_leases` also gets the number of writers."""
    signals = bulk.select_rows(connection, _SIGNALS.params(start_time=int(time.time()) - SIGNAL_SECONDS))
    keys = list_due_keys([Signal(*row) for row in signals])
    states = _read_states(connection, writer_id, keys) if keys else {}
    if rows := decide_leases(states, connection.execute(_LIVE_WRITER_COUNT).scalar() or 1):
        names = (*LeaseRow._fields, "writer_id")
        bulk.insert_rows(connection, spend, sorted((*row, writer_id) for row in rows), _SET_LEASES, names)


@_CONTROLLER_TOPIC.procedure("exclusive")
def update_controller(connection: Connection, month: str, update_state: Callable[[str, int, float], str]) -> None:
    """Call `update_state` with the budget controller's state as JSON, and the firm's call count and cost.

    Each month has its own state, because two writers can be in different months for a moment.
    """
    sums = select(func.sum(spend.c.call_count), func.sum(spend.c.cost))
    call_count, cost = connection.execute(sums.where((spend.c.month == month) & (spend.c.scope == FIRM_SCOPE))).one()
    content = usage.get_budget_state(connection, month) or "{}"
    if (new_content := update_state(content, int(call_count or 0), cost or 0.0)) != content:
        usage.set_document(connection, f"{usage.BUDGET_DOCUMENT_NAME} {month}", new_content)


@TOPIC.procedure("exclusive")
def confirm_month(connection: Connection, month: str, is_confirmed: bool) -> dict[str, float] | None:
    """Return None if `month` is confirmed or not after the last confirmed one, and else that one's spend by scope."""
    last_month = stored_month = usage.get_document(connection, _MONTH_DOCUMENT_NAME)
    if last_month is None:
        record_time = usage.get_latest_record_time(connection)
        last_month = get_month(record_time) if record_time else month
    if (last_month := month if is_confirmed else last_month) != stored_month:
        usage.set_document(connection, _MONTH_DOCUMENT_NAME, last_month)
    return None if month <= last_month else usage.get_spend(connection, last_month)


def _read_states(connection: Connection, writer_id: str, keys: Collection[AccountKey]) -> dict[AccountKey, ScopeState]:
    months, scopes = map(set, zip(*keys, strict=True))
    is_selected = spend.c.month.in_(months) & bulk.is_in(connection, spend.c.scope, scopes)
    statement = _create_states_statement(writer_id).where(is_selected)
    states = {(row[0], row[1]): ScopeState(*row[2:]) for row in bulk.select_rows(connection, statement)}
    return {key: states.get(key, ScopeState()) for key in keys}


@functools.lru_cache(maxsize=1)
def _create_states_statement(writer_id: str) -> Select[*tuple[Any, ...]]:
    """A process has one writer, which would otherwise build this under the lock for each renewal."""

    def sum_where(condition: ColumnElement[bool], value: ColumnElement[float]) -> ColumnElement[float]:
        return func.sum(case((condition, value), else_=0))

    def compute_rest(cost: ColumnElement[float]) -> ColumnElement[float]:
        return case((spend.c.cap > cost, spend.c.cap - cost), else_=0)

    is_other = spend.c.writer_id != writer_id
    held = compute_rest(case((spend.c.known_cost > spend.c.cost, spend.c.known_cost), else_=spend.c.cost))
    statement = select(
        spend.c.month, spend.c.scope, sum_where(~is_other, spend.c.cost), func.max(spend.c.highest_cost),
        sum_where(is_other, spend.c.cost + compute_rest(spend.c.cost)),
        *(sum_where(is_other & IS_LIVE, value) for value in (held, spend.c.open_count, spend.c.waiting_count)),
        func.max(spend.c.max_output_tokens), sum_where(is_other & ~IS_LIVE, held),
    )  # fmt: skip
    return statement.select_from(_SPEND_BY_WRITER).group_by(spend.c.month, spend.c.scope)
