"""Recognizes a request whose reply a restore has lost, and whose commands have returned with the change log."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from sqlalchemy import select

from fedrouter.coordinator.store.federation import get_status
from fedrouter.coordinator.store.schema import changes
from fedrouter.coordinator.store.tables import find_table_record
from fedrouter.coordinator.store.transactions import REQUEST_RETENTION_MS, Procedure, Transaction
from fedrouter.formats.admin_messages import FederationReport, PoolChange, Request, TableRecord
from fedrouter.formats.signatures import compute_digest


def _get_latest_table(transaction: Transaction) -> TableRecord | None:
    transaction.state.check_alarm()
    return find_table_record(transaction)


def _get_pool(transaction: Transaction) -> PoolChange:
    table = None if transaction.state.restore_alarm else find_table_record(transaction)
    return PoolChange(transaction.state.models, table.version if table else None)


# The commands of these operations return whole from any member. A change of a member may not, so it runs again.
_STATE_READERS: dict[type, Callable[[Transaction], object]] = {
    PoolChange: _get_pool,
    FederationReport: lambda transaction: get_status(transaction, Request()),
    TableRecord: _get_latest_table,
}


def skip_if_adopted(target: Procedure[[Any], Any], reply_type: type, request_id: str) -> Procedure[[Any], Any]:
    """Return `target`, which logs `request_id` with its commands, or only reports the state if the log has it."""
    if (read_state := _STATE_READERS.get(reply_type)) is None:
        return target
    digest = compute_digest(request_id.encode())[:32]

    def run_or_report(transaction: Transaction, request: Any) -> object:
        query = select(changes.c.version).where(
            changes.c.version > transaction.now_ms - REQUEST_RETENTION_MS,
            changes.c.adopted_ms.is_not(None),
            changes.c.value.contains(digest),
        )
        if transaction.execute(query.limit(1)).first():
            return read_state(transaction)
        transaction.request_digest = digest
        return target(transaction, request)

    return replace(target, function=run_or_report)
