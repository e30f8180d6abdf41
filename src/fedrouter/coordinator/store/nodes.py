"""The routing nodes that polled recently, and the version that each serves."""

from collections.abc import Mapping
from typing import Literal

from sqlalchemy import delete, select, text

from fedrouter.coordinator.store.schema import nodes, routing_tables
from fedrouter.coordinator.store.tables import find_table_record
from fedrouter.coordinator.store.transactions import Transaction, procedure
from fedrouter.formats.admin_messages import NodeRecord, Request

NODE_RETENTION_MS = 7 * 86_400_000
SILENCE_MS = 180_000

# (member name, node name) -> (served version, poll time in milliseconds).
NodePolls = Mapping[tuple[str, str], tuple[int | None, int]]

# SQLite and PostgreSQL share this syntax, for which SQLAlchemy has only dialect-specific constructs.
_UPSERT_NODE = text(
    "INSERT INTO nodes (member_name, node_name, table_version, last_poll_ms) VALUES (:member, :node, :version, :time) "
    "ON CONFLICT (member_name, node_name) DO UPDATE "
    "SET table_version = excluded.table_version, last_poll_ms = excluded.last_poll_ms "
    "WHERE nodes.last_poll_ms <= excluded.last_poll_ms"
)


@procedure("shared")
def record_polls(transaction: Transaction, polls: NodePolls) -> None:
    # Sorted keys make concurrent coordinators lock rows in the same order.
    rows = [
        {"member": member_name, "node": node_name, "version": version, "time": time_ms}
        for (member_name, node_name), (version, time_ms) in sorted(polls.items())
    ]
    transaction.execute(_UPSERT_NODE, rows)


@procedure("shared")
def delete_expired_nodes(transaction: Transaction) -> None:
    transaction.execute(delete(nodes).where(nodes.c.last_poll_ms < transaction.now_ms - NODE_RETENTION_MS))


@procedure("read")
def list_nodes(transaction: Transaction, request: Request) -> list[NodeRecord]:
    """List the routing nodes that polled in the last 7 days."""
    latest, now_ms = find_table_record(transaction), transaction.now_ms
    latest_version = None if latest is None else latest.version
    query = select(nodes, routing_tables.c.published_ms).outerjoin(
        routing_tables, routing_tables.c.version == nodes.c.table_version
    )
    records = [
        NodeRecord(
            member_name=row.member_name,
            node_name=row.node_name,
            table_version=row.table_version,
            state=_classify_node(now_ms - row.last_poll_ms, row.table_version, latest_version),
            table_age_seconds=None if row.published_ms is None else (now_ms - row.published_ms) / 1000,
            poll_age_seconds=(now_ms - row.last_poll_ms) / 1000,
        )
        for row in transaction.execute(query)
    ]
    return sorted(records, key=lambda record: (record.member_name, record.node_name))


def _classify_node(
    poll_age_ms: int, version: int | None, latest_version: int | None
) -> Literal["current", "lagging", "silent"]:
    if poll_age_ms > SILENCE_MS:
        return "silent"
    return "current" if version == latest_version else "lagging"
