"""The store queries that only the console needs."""

from sqlalchemy import select

from fedrouter.coordinator.store.schema import rounds, routing_tables
from fedrouter.coordinator.store.transactions import Transaction, procedure


@procedure("read")
def get_round_times(transaction: Transaction) -> dict[int, int]:
    """Return the time at which each round opened, by round ID."""
    return {row.round_id: row.opened_ms for row in transaction.execute(select(rounds.c.round_id, rounds.c.opened_ms))}


@procedure("read")
def find_version_at(transaction: Transaction, time_ms: int) -> int | None:
    """Return the version of the table that was in force at `time_ms`."""
    query = select(routing_tables.c.version).where(routing_tables.c.published_ms <= time_ms)
    return transaction.execute(query.order_by(routing_tables.c.version.desc()).limit(1)).scalar()
