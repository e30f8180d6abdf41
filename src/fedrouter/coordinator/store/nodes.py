"""The routing nodes that polled recently, the version that each serves, and the copies of their blocks."""

from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import msgspec
from sqlalchemy import ColumnElement, delete, func, insert, select, text, update

from fedrouter.coordinator.store.members import list_callers
from fedrouter.coordinator.store.schema import members, node_blocks, nodes, routing_tables
from fedrouter.coordinator.store.tables import find_table_record
from fedrouter.coordinator.store.transactions import (
    MAX_CLOCK_SKEW_MS,
    Transaction,
    encode_json,
    generate_revision,
    procedure,
)
from fedrouter.errors import InputTooLargeError
from fedrouter.formats.admin_messages import NodeRecord, NodeStatus, Request
from fedrouter.formats.messages import MAX_BLOCK_COUNT, PROTOCOL_VERSION, Blocks, merge_blocks

NODE_RETENTION_MS = 7 * 86_400_000
SILENCE_MS = 180_000
# Per credential. Every coordinator holds all blocks in memory.
MAX_BLOCKING_NODE_COUNT = 10_000

# The time of the latest refused poll, by token digest and node ID.
RefusalTimes = Mapping[tuple[str, str], int]

# SQLite and PostgreSQL share this syntax, for which SQLAlchemy has only dialect-specific constructs.
_UPSERT_NODE = text(
    "INSERT INTO node_polls "
    "(member_name, node_name, node_id, token_digest, table_version, last_poll_ms, protocol_version, poll_uptime_ms, "
    "node_time_ms) "
    "VALUES (:member_name, :node_name, :node_id, :token_digest, :table_version, :last_poll_ms, :protocol_version, "
    ":uptime_ms, :node_time_ms) "
    "ON CONFLICT (member_name, node_name, node_id) DO UPDATE SET token_digest = excluded.token_digest, "
    "table_version = excluded.table_version, last_poll_ms = excluded.last_poll_ms, "
    "protocol_version = excluded.protocol_version, poll_uptime_ms = excluded.poll_uptime_ms, "
    "node_time_ms = excluded.node_time_ms "
    "WHERE node_polls.last_poll_ms <= excluded.last_poll_ms OR node_polls.last_poll_ms > :max_poll_ms"
)


class NodePoll(NamedTuple):
    member_name: str
    node_name: str
    node_id: str
    token_digest: str
    table_version: int | None
    last_poll_ms: int
    protocol_version: int = PROTOCOL_VERSION
    node_time_ms: int | None = None


@procedure("shared")
def record_polls(
    transaction: Transaction, polls: Collection[NodePoll], refusal_times_ms: RefusalTimes | None = None
) -> None:
    refused_polls = _attribute_refusals(transaction, refusal_times_ms) if refusal_times_ms else []
    if polls_by_node := {poll[:3]: poll for poll in (*refused_polls, *polls)}:
        # A poll after `max_poll_ms` comes from a wrong clock.
        times = {"max_poll_ms": transaction.now_ms + MAX_CLOCK_SKEW_MS, "uptime_ms": transaction.state.uptime_ms}
        # Sorted keys make concurrent coordinators lock rows in the same order.
        transaction.execute(_UPSERT_NODE, [poll._asdict() | times for poll in sorted(polls_by_node.values())])


@procedure("shared")
def record_clients(transaction: Transaction, protocol_versions: Mapping[str, int]) -> None:
    """Store the protocol version of each firm's latest request."""
    for version in sorted(set(protocol_versions.values())):
        names = [name for name, value in protocol_versions.items() if value == version]
        is_changed = members.c.name.in_(names) & (members.c.protocol_version != version)
        # The order is that in which ledger advances lock these rows.
        query = select(members.c.name).filter_by(role="firm").where(is_changed).order_by(members.c.name)
        if names := list(transaction.execute(query.with_for_update()).scalars()):
            change = update(members).filter_by(role="firm").where(members.c.name.in_(names))
            transaction.execute(change.values(protocol_version=version))


def _attribute_refusals(transaction: Transaction, times_ms: RefusalTimes) -> list[NodePoll]:
    return [
        poll._replace(last_poll_ms=time_ms, node_time_ms=None)
        for poll in _select_polls(transaction, nodes.c.token_digest.in_({digest for digest, _ in times_ms}))
        if (time_ms := times_ms.get((poll.token_digest, poll.node_id)))
    ]


def _select_polls(transaction: Transaction, *conditions: ColumnElement[bool]) -> list[NodePoll]:
    query = select(*(nodes.c[name] for name in NodePoll._fields)).where(*conditions)
    return [NodePoll(*row) for row in transaction.execute(query)]


def match_polls_since(transaction: Transaction, start_ms: int) -> ColumnElement[bool]:
    """A poll that is dated far in the future may precede `start_ms`."""
    return nodes.c.last_poll_ms.between(start_ms, max(start_ms, transaction.now_ms) + SILENCE_MS)


def list_accepted_polls(transaction: Transaction, *conditions: ColumnElement[bool]) -> list[NodePoll]:
    """Return the last poll of each node that can return lost changes: it has a valid token and is not outdated."""
    callers, is_current = list_callers(transaction), nodes.c.protocol_version == PROTOCOL_VERSION
    return [poll for poll in _select_polls(transaction, is_current, *conditions) if poll.token_digest in callers]


@procedure("exclusive")
def begin_catch_up(transaction: Transaction, duration_ms: float) -> int:
    """Return the time of the last poll before the wait for the nodes, which an earlier process may have begun."""
    if abs(transaction.now_ms - transaction.state.catch_up_ms) > duration_ms:
        query = select(func.max(nodes.c.last_poll_ms)).where(match_polls_since(transaction, 0))
        poll_ms = transaction.execute(query).scalar() or 0
        transaction.update_state(catch_up_ms=transaction.now_ms, catch_up_poll_ms=poll_ms)
    return transaction.state.catch_up_poll_ms


@procedure("read")
def list_recent_polls(transaction: Transaction, min_time_ms: int) -> set[tuple[str, str, int]]:
    """Return the member name, node ID and time of each node's last poll, if it is at or after `min_time_ms`."""
    polls = list_accepted_polls(transaction, nodes.c.last_poll_ms >= min_time_ms)
    return {(poll.member_name, poll.node_id, poll.last_poll_ms) for poll in polls}


def read_blocks(transaction: Transaction) -> dict[tuple[str, str], Blocks]:
    """Return the blocks by member name and node ID."""
    rows = transaction.execute(select(node_blocks))
    return {(row.member_name, row.node_id): msgspec.json.decode(row.blocks, type=Blocks) for row in rows}


@procedure("exclusive")
def store_blocks(transaction: Transaction, member_name: str, node_id: str, blocks: Blocks) -> Blocks:
    """Merge a node's blocks into the stored copy, and return the result."""
    is_member = node_blocks.c.member_name == member_name
    is_node = is_member & (node_blocks.c.node_id == node_id)
    stored = transaction.execute(select(node_blocks.c.blocks).where(is_node)).scalar() or "{}"
    blocks = merge_blocks(msgspec.json.decode(stored, type=Blocks), blocks)
    transaction.execute(delete(node_blocks).where(is_node))
    node_count = 1 + transaction.execute(select(func.count()).where(is_member)).scalar_one()
    if len(blocks) > MAX_BLOCK_COUNT or node_count > MAX_BLOCKING_NODE_COUNT:
        raise InputTooLargeError(
            f"blocks of model_count={len(blocks)} on node_count={node_count}, "
            f"expected <= {MAX_BLOCK_COUNT} and <= {MAX_BLOCKING_NODE_COUNT}"
        )
    transaction.execute(
        insert(node_blocks).values(member_name=member_name, node_id=node_id, blocks=encode_json(blocks))
    )
    transaction.update_state(block_revision=generate_revision())
    return blocks


@procedure("shared")
def delete_expired_nodes(transaction: Transaction) -> None:
    transaction.execute(delete(nodes).where(nodes.c.poll_uptime_ms < transaction.state.uptime_ms - NODE_RETENTION_MS))


@procedure("read")
def list_nodes(transaction: Transaction, request: Request) -> list[NodeRecord]:
    """List the routing nodes that polled in the last 7 days."""
    latest, now_ms = find_table_record(transaction), transaction.now_ms
    latest_version = None if latest is None else latest.version
    query = select(nodes, routing_tables.c.published_ms).outerjoin(
        routing_tables, routing_tables.c.version == nodes.c.table_version
    )
    rows, callers = transaction.execute(query).all(), list_callers(transaction)
    holders = transaction.execute(select(members.c.role, members.c.name, members.c.firm))
    firms = {row.name: row.firm or row.name for row in holders if row.role == "firm" or row.firm}
    # An outdated node may have stated no ID, and gets a second row once it does.
    identified_nodes = {(row.member_name, row.node_name) for row in rows if row.node_id}
    records = [
        NodeRecord(
            member_name=row.member_name,
            node_name=row.node_name,
            table_version=row.table_version,
            state=_classify_node(row, row.token_digest in callers, latest_version, now_ms),
            table_age_seconds=None if row.published_ms is None else (now_ms - row.published_ms) / 1000,
            poll_age_seconds=(now_ms - row.last_poll_ms) / 1000,
            firm=firms.get(row.member_name),
            node_id=row.node_id,
            token_expires_ms=callers[row.token_digest].expires_ms if row.token_digest in callers else None,
        )
        for row in rows
        if row.node_id or row[:2] not in identified_nodes
    ]
    return sorted(records, key=lambda record: (record.member_name, record.node_name, record.node_id))


def _classify_node(row: Any, has_valid_token: bool, latest_version: int | None, now_ms: int) -> NodeStatus:
    if abs(now_ms - row.last_poll_ms) > SILENCE_MS:
        return "silent"
    if not has_valid_token:
        return "refused"
    if row.protocol_version != PROTOCOL_VERSION:
        return "outdated"
    if row.table_version != latest_version:
        return "lagging"
    return "waiting" if latest_version is None else "current"
