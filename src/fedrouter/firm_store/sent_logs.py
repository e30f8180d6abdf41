"""How much of each node's sent logs the store holds. A backup has the positions of its own time."""

import secrets
from collections.abc import Collection
from typing import NamedTuple

from sqlalchemy import BigInteger, Boolean, Column, Connection, Table, Text, delete, select, update

from fedrouter.firm_store import bulk
from fedrouter.firm_store.topic import STORE_TIME, Topic, create_insert

TOPIC = Topic("sent_logs")
# Twice as long as a node keeps a file.
_RETENTION_SECONDS = 60 * 86_400

_positions = Table(
    "sent_log_positions",
    TOPIC.metadata,
    Column("stream_id", Text, primary_key=True),
    Column("position", BigInteger, nullable=False),
    Column("is_complete", Boolean, nullable=False),
    Column("token", Text, nullable=False),
    Column("write_time", BigInteger, nullable=False, index=True),
)


class Position(NamedTuple):
    """The store has the rows of a stream's bytes before `offset`. Without `is_complete`, the node lacked some."""

    offset: int = 0
    is_complete: bool = True


@TOPIC.procedure("read")
def get_offsets(connection: Connection, stream_ids: Collection[str]) -> dict[str, int]:
    is_selected = bulk.is_in_index(connection, _positions.c.stream_id, stream_ids)
    statement = select(_positions.c.stream_id, _positions.c.position).where(is_selected)
    return {row[0]: row[1] for row in connection.execute(statement).all()}


@TOPIC.procedure("shared")
def start_advance(connection: Connection, stream_id: str) -> tuple[Position, str]:
    """Return the position, and a token for `finish_advance`. A restore in between reverts the token."""
    values = {"token": (token := secrets.token_hex(8)), "write_time": STORE_TIME}
    statement = create_insert(connection, _positions).values(
        stream_id=stream_id, position=0, is_complete=True, **values
    )
    statement = statement.on_conflict_do_update(index_elements=["stream_id"], set_=values)
    return Position(
        *connection.execute(statement.returning(_positions.c.position, _positions.c.is_complete)).one()
    ), token


@TOPIC.procedure("shared")
def finish_advance(connection: Connection, stream_id: str, token: str, position: Position) -> None:
    statement = update(_positions).where((_positions.c.stream_id == stream_id) & (_positions.c.token == token))
    connection.execute(statement.values(position=position.offset, is_complete=position.is_complete))
    expired_ids = select(_positions.c.stream_id).where(_positions.c.write_time < STORE_TIME - _RETENTION_SECONDS)
    connection.execute(
        delete(_positions).where(_positions.c.stream_id.in_(expired_ids.with_for_update(skip_locked=True)))
    )
