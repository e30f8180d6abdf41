"""The operators' actions on rounds, for `admin history`. Like rounds, they are not in the members' change log."""

from sqlalchemy import func, insert, select

from fedrouter.coordinator.store.schema import round_actions
from fedrouter.coordinator.store.transactions import LOCAL_OPERATOR, Transaction
from fedrouter.formats.admin_messages import HistoryEntry

_columns = round_actions.c


def record_action(transaction: Transaction, command: str) -> None:
    """Record `command` after every version so far, unless the schedule has caused it. Requires the exclusive lock."""
    if transaction.operator != LOCAL_OPERATOR:
        sequence = 1 + (transaction.execute(select(func.max(_columns.sequence))).scalar() or 0)
        row = sequence, transaction.state.identifier_floor, transaction.now_ms, transaction.operator, command
        transaction.execute(insert(round_actions).values(row))


def list_actions(transaction: Transaction, limit: int) -> list[HistoryEntry]:
    """Return the latest actions, latest first."""
    query = select(*(_columns[name] for name in HistoryEntry.__struct_fields__)).order_by(_columns.sequence.desc())
    return [HistoryEntry(*row) for row in transaction.execute(query.limit(limit))]
