"""The clients' state directories, which hold copies of the ledger, the grades and the blend."""

from collections.abc import Collection
from typing import NamedTuple

from sqlalchemy import BigInteger, Column, Connection, Table, Text, delete, select

from fedrouter.firm_store.topic import Topic, create_insert, get_store_time_ms

TOPIC = Topic("clients")
# A client's name in `silent_nodes` is this and the path of its state directory.
NAME_PREFIX = "client:"

_directories = Table(
    "state_directories",
    TOPIC.metadata,
    Column("directory_id", Text, primary_key=True),
    Column("path", Text, nullable=False),
    Column("erasure_count", BigInteger, nullable=False, server_default="0"),
    Column("expiry_time_ms", BigInteger, nullable=False, server_default="0"),
)


class StateDirectory(NamedTuple):
    """`erasure_count` counts the store's entries that it has applied, less the repeats."""

    directory_id: str
    path: str
    erasure_count: int
    has_running_client: bool


@TOPIC.procedure("shared")
def report_directory(
    connection: Connection, directory_id: str, path: str, erasure_count: int | None = None,
    heartbeat_timeout_seconds: float | None = None,
) -> None:  # fmt: skip
    """None leaves a value as it is. A running client reports again within `heartbeat_timeout_seconds`."""
    fields: dict[str, object] = {"path": path}
    if erasure_count is not None:
        fields["erasure_count"] = erasure_count
    if heartbeat_timeout_seconds is not None:
        fields["expiry_time_ms"] = get_store_time_ms(connection) + int(1000 * heartbeat_timeout_seconds)
    statement = create_insert(connection, _directories).values(directory_id=directory_id, **fields)
    connection.execute(statement.on_conflict_do_update(index_elements=["directory_id"], set_=fields))


@TOPIC.procedure("read")
def list_directories(connection: Connection) -> list[StateDirectory]:
    now_ms = get_store_time_ms(connection)
    rows = connection.execute(select(_directories)).all()
    return [StateDirectory(row.directory_id, row.path, row.erasure_count, row.expiry_time_ms > now_ms) for row in rows]


@TOPIC.procedure("exclusive")
def retire_directories(connection: Connection, paths: Collection[str]) -> None:
    """A client that still uses one of `paths` returns with its next run."""
    connection.execute(delete(_directories).where(_directories.c.path.in_(paths)))
