"""The store queries that only the console needs."""

from sqlalchemy import func, select

from fedrouter.coordinator.store.schema import rounds, routing_tables
from fedrouter.coordinator.store.tables import find_table_record
from fedrouter.coordinator.store.transactions import Transaction, procedure
from fedrouter.formats.admin_messages import TableRecord


@procedure("read")
def get_round_times(transaction: Transaction) -> dict[int, int]:
    """Return the time at which each round opened, by round ID."""
    return {row.round_id: row.opened_ms for row in transaction.execute(select(rounds.c.round_id, rounds.c.opened_ms))}


@procedure("read")
def find_table_at(transaction: Transaction, time_ms: int) -> TableRecord | None:
    """Return the table that was in force at `time_ms`."""
    query = select(func.max(routing_tables.c.version)).where(routing_tables.c.published_ms <= time_ms)
    version = transaction.execute(query).scalar()
    return None if version is None else find_table_record(transaction, version)
