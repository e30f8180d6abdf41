"""The firm's blocked models, and the poll with which each node follows the store and reports what it has applied."""

import time
from collections.abc import Collection
from typing import Literal, NamedTuple

import msgspec
from sqlalchemy import BigInteger, Boolean, Column, Connection, Table, Text, delete, false, insert, select, true, update

from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.firm_store import blend, erasures, files
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.schema import get_store_id
from fedrouter.firm_store.topic import Topic, create_insert, get_store_time_ms
from fedrouter.formats.messages import Block, Blocks, change_blocks

TOPIC = Topic("controls", dependencies=(blend.TOPIC, erasures.TOPIC, files.TOPIC))

# For this long after it began a successful poll, a node may take its erasure log to be current.
LEASE_SECONDS = 3.0
_SILENCE_SECONDS = LEASE_SECONDS + 1
# A command does not wait for a node that has been silent for longer, but lists it until it is retired.
_STOPPED_MS = 60_000
_WAIT_INTERVAL_SECONDS = 0.1

Step = Literal["controls_revision", "erasure_revision", "audit_revision"]

_blocks = Table(
    "blocks",
    TOPIC.metadata,
    Column("model", Text, primary_key=True),
    Column("change_time_ms", BigInteger, nullable=False),
    Column("is_blocked", Boolean, nullable=False),
)
# At most one row. A command raises it, and then waits until the nodes report it.
_revision = Table("revision", TOPIC.metadata, Column("revision", BigInteger, primary_key=True, autoincrement=False))
_nodes = Table(
    "nodes",
    TOPIC.metadata,
    Column("follower_id", Text, primary_key=True),
    Column("node_key", Text, nullable=False),
    Column("poll_time_ms", BigInteger, nullable=False),
    Column("report", Text, nullable=False),
    # A process of the node has sent its last audit records since the last poll.
    Column("is_stopped", Boolean, nullable=False, server_default=false()),
)
# The followers that ended without an orderly stop, and whose successors had another disk.
_lost_disks = Table(
    "lost_disks",
    TOPIC.metadata,
    Column("follower_id", Text, primary_key=True),
    Column("name", Text, nullable=False),
    Column("time_ms", BigInteger, nullable=False),
)


class NodeTimeoutError(RetryLaterError):
    """A node that reaches the store has not applied a change in time."""


class NodeReport(msgspec.Struct, kw_only=True):
    """`follower_id` is new at each start of a process, and `node_key` is not.

    As of `controls_revision`, the node applies the blocks and the erasures, and has the keys. As of `erasure_revision`,
    it also has the blend, and has redacted its files. As of `audit_revision`, the store has its audit records.
    `disk_signature` differs on an empty or restored disk.
    """

    follower_id: str
    node_key: str
    name: str
    judge_model: str | None = None
    controls_revision: int = 0
    erasure_revision: int = 0
    audit_revision: int = 0
    disk_signature: str | None = None


class FirmState(NamedTuple):
    revision: int
    blocks: Blocks
    erasure_count: int
    incomplete_erasure_count: int
    blend_version: blend.BlendVersion
    table_version: int
    store_id: str
    time_ms: int


class Confirmation(NamedTuple):
    """The IDs of the followers that have reported a revision, and the names of the nodes that are silent."""

    follower_ids: set[str]
    silent_nodes: list[str]


@TOPIC.procedure("shared")
def poll_store(connection: Connection, report: NodeReport, start_time_ms: int | None) -> FirmState:
    """`start_time_ms` is the `time_ms` of this follower's first poll, or None in that poll."""
    now_ms = get_store_time_ms(connection)
    if connection.scalar(select(_nodes.c.node_key).where(_nodes.c.follower_id == report.follower_id)) is None:
        # The earlier followers of this node, also in a restored store. One that still runs adds its row again.
        is_earlier = true() if start_time_ms is None else _nodes.c.poll_time_ms <= start_time_ms
        statement = delete(_nodes).where(_nodes.c.node_key == report.node_key, is_earlier).returning(_nodes)
        for row in connection.execute(statement).all():
            disk_signature = msgspec.json.decode(row.report, type=NodeReport).disk_signature
            if not row.is_stopped and disk_signature not in (None, report.disk_signature):
                values = row.follower_id, report.name, now_ms
                connection.execute(create_insert(connection, _lost_disks).values(values).on_conflict_do_nothing())
    fields = {"node_key": report.node_key, "poll_time_ms": now_ms, "report": msgspec.json.encode(report).decode()}
    fields["is_stopped"] = False
    upsert = create_insert(connection, _nodes).values(follower_id=report.follower_id, **fields)
    connection.execute(upsert.on_conflict_do_update(index_elements=["follower_id"], set_=fields))
    return FirmState(
        connection.scalar(select(_revision)) or 0, read_blocks(connection), erasures.count_erasures(connection),
        erasures.count_incomplete_erasures(connection), blend.get_blend_version(connection),
        files.get_latest_version(connection), get_store_id(connection), now_ms,
    )  # fmt: skip


@TOPIC.procedure("shared")
def record_orderly_stop(connection: Connection, node_key: str) -> None:
    connection.execute(update(_nodes).where(_nodes.c.node_key == node_key).values(is_stopped=True))


@TOPIC.procedure("read")
def list_lost_disks(connection: Connection) -> list[str]:
    """Return the names of their nodes, which may have had audit streams that the store never got."""
    return sorted(set(connection.scalars(select(_lost_disks.c.name))))


@TOPIC.procedure("shared")
def delete_lost_disks(connection: Connection, end_time_ms: int) -> None:
    connection.execute(delete(_lost_disks).where(_lost_disks.c.time_ms < end_time_ms))


@TOPIC.procedure("read")
def read_blocks(connection: Connection) -> Blocks:
    return {row.model: Block(row.change_time_ms, row.is_blocked) for row in connection.execute(select(_blocks))}


@TOPIC.procedure("exclusive")
def change_firm_blocks(
    connection: Connection, added_models: Collection[str], removed_models: Collection[str]
) -> Blocks:
    """A repeated unblock succeeds, because its first attempt may have committed and then failed to reach the nodes."""
    blocks = read_blocks(connection)
    removed_models = [model for model in removed_models if model not in blocks or blocks[model].is_blocked]
    _write_blocks(connection, blocks := change_blocks(blocks, added_models, removed_models))
    return blocks


@TOPIC.procedure("exclusive")
def adopt_node_blocks(connection: Connection, node_blocks: Blocks, is_joining: bool = False) -> Blocks:
    """Add the blocks that a node has and the store lacks, as after a migration, an outage or a restore of the store.

    A node lifts no block: its entry may be from a time when each node had its own list. No earlier unblock of
    the firm has named a node that `is_joining`, so none lifts its blocks.
    """
    blocks = read_blocks(connection)
    for model, entry in node_blocks.items():
        if is_joining and entry.is_blocked and model in blocks:
            blocks[model] = max(entry, Block(blocks[model].change_time_ms, is_blocked=True))
        elif model not in blocks or entry > blocks[model]:
            if entry.is_blocked:
                blocks[model] = entry
            elif model in blocks:
                blocks[model] = Block(entry.change_time_ms, blocks[model].is_blocked)
    _write_blocks(connection, blocks)
    return blocks


@TOPIC.procedure("read")
def list_nodes(connection: Connection) -> list[tuple[NodeReport, int, bool]]:
    """Return each node's last report, the time of that, and whether it is recent."""
    now_ms = get_store_time_ms(connection)
    rows = connection.execute(select(_nodes))
    return [
        (msgspec.json.decode(row.report, type=NodeReport), row.poll_time_ms, row.poll_time_ms > now_ms - _STOPPED_MS)
        for row in rows
    ]


@TOPIC.procedure("exclusive")
def retire_nodes(connection: Connection, names: Collection[str]) -> None:
    """Forget the nodes with `names`. One that still reaches the store returns with its next poll."""
    reports = [report for report, *_ in list_nodes(connection)]
    if unknown_names := sorted(set(names).difference(known_names := {report.name for report in reports})):
        raise NotFoundError(f"names={unknown_names} are not in the firm store, expected some of {sorted(known_names)}")
    follower_ids = [report.follower_id for report in reports if report.name in names]
    connection.execute(delete(_nodes).where(_nodes.c.follower_id.in_(follower_ids)))


@TOPIC.procedure("exclusive")
def _raise_revision(connection: Connection) -> int:
    """It is at least the time, so that a store from a backup does not repeat a revision that nodes have reported."""
    revision = max((connection.scalar(select(_revision)) or 0) + 1, get_store_time_ms(connection))
    connection.execute(delete(_revision))
    connection.execute(insert(_revision).values(revision=revision))
    return revision


def wait_for_nodes(
    store: FirmStore, step: Step, timeout_seconds: float, busy_ids: Collection[str] = ()
) -> Confirmation:
    """Return once each node has done `step` for all that was committed before this call, or has lost its lease.

    Raise NodeTimeoutError if a node that still polls has not done so within `timeout_seconds`. The followers of
    `busy_ids` have just been seen, and `step` can delay their polls, so they are awaited until they count as stopped.
    """
    revision, start_time = store.run(_raise_revision), time.monotonic()
    first_seen_times: dict[tuple[str, int], float] = {}
    while True:
        now, confirmation, pending_names = time.monotonic(), Confirmation(set(), []), []
        for report, poll_time_ms, is_recent in store.run(list_nodes):
            first_seen_time = first_seen_times.setdefault((report.follower_id, poll_time_ms), time.monotonic())
            if getattr(report, step) >= revision:
                confirmation.follower_ids.add(report.follower_id)
            elif is_recent and (now - first_seen_time < _SILENCE_SECONDS or report.follower_id in busy_ids):
                pending_names.append(report.name)
            else:
                confirmation.silent_nodes.append(report.name)
        if not pending_names:
            return confirmation._replace(silent_nodes=sorted(confirmation.silent_nodes))
        if now - start_time > timeout_seconds:
            raise NodeTimeoutError(
                f"nodes={sorted(pending_names)} reach the firm store, but have not caught up with it within "
                f"timeout_seconds={timeout_seconds:g}; see their logs, and repeat this command"
            )
        time.sleep(_WAIT_INTERVAL_SECONDS)


def _write_blocks(connection: Connection, blocks: Blocks) -> None:
    connection.execute(delete(_blocks))
    if rows := [{"model": model, **msgspec.structs.asdict(entry)} for model, entry in blocks.items()]:
        connection.execute(insert(_blocks), rows)
