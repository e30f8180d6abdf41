"""Grades, as rows of the feedback log, and the keys of their digests. Only a shared store holds them.

Rows are appended in *chunks*. A chunk gets a new random revision with each change, so a reader fetches only those.
"""

import secrets
import time
from collections.abc import Callable, Collection, Mapping

import msgspec
from sqlalchemy import (
    BigInteger,
    Boolean,
    Column,
    Connection,
    Delete,
    Index,
    Table,
    Text,
    delete,
    false,
    or_,
    select,
    update,
)

from fedrouter.firm_store import bulk, erasures
from fedrouter.firm_store.erasure_filter import get_erased_set
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, STORE_TIME, Topic
from fedrouter.formats.erasure_log import ErasedSet, RecordSelection
from fedrouter.formats.identifiers import hash_identifier, hash_short_decision_ids, parse_labels
from fedrouter.formats.key_files import KEY_SIZE

TOPIC = Topic("grades", dependencies=(erasures.TOPIC,))
CHUNK_ROW_COUNT = 1024
_MAX_CLOCK_OFFSET_SECONDS = 3600
_NO_LABEL, _SEVERAL_LABELS = 0, 1

_grades = Table(
    "grades",
    TOPIC.metadata,
    Column("key", Text, primary_key=True),
    *(Column(name, BigInteger, nullable=False) for name in ("chunk", "position", "write_time")),
    Column("content", Text, nullable=False),
    # For erasures: the digests of the query ID and of the labels, or else _NO_LABEL or _SEVERAL_LABELS.
    *(Column(name, BigInteger, nullable=False, index=True) for name in ("query_id", "client", "matter")),
    # The clocks disagreed about `write_time`, or the coordinator's was unknown.
    Column("is_time_disputed", Boolean, nullable=False, server_default=false()),
    Index("grades_order", "chunk", "position"),
    Index("grades_write_time", "write_time"),
)
# `size` includes the deleted rows.
_chunks = Table(
    "grade_chunks",
    TOPIC.metadata,
    Column("chunk", BigInteger, primary_key=True, autoincrement=False),
    Column("size", BigInteger, nullable=False),
    Column("revision", Text, nullable=False),
)
_feedback_keys = Table("feedback_keys", TOPIC.metadata, Column("key", Text, primary_key=True))
_LAST_CHUNK = select(_chunks.c.chunk, _chunks.c.size).order_by(_chunks.c.chunk.desc()).limit(1)
_SET_CHUNK = bulk.format_upsert(_chunks, bulk.format_replacements(("size", "revision")))


class _Identifiers(msgspec.Struct):
    query_id: str
    client: str | None = None
    matter: str | None = None


@TOPIC.procedure("exclusive")
def add_grades(
    connection: Connection,
    keys: Collection[str],
    select_rows: Callable[[Mapping[str, str], ErasedSet, Callable[[], bytes]], Mapping[str, str]],
    coordinator_time: float,
    write_time: float | None = None,
) -> None:
    """`select_rows` gets the stored rows with `keys` and the erasures. It returns the rows to add, by key.

    Its last argument returns a feedback key. That is read in this transaction, so no restore leaves a row without it.
    `write_time` is by this machine's clock, and by default the present.
    """

    def get_feedback_key() -> bytes:
        if key := connection.exec_driver_sql("SELECT min(key) FROM feedback_keys").scalar():
            return bytes.fromhex(key)
        add_feedback_keys(connection, [new_key := secrets.token_bytes(KEY_SIZE)])
        return new_key

    statement = select(_grades.c.key, _grades.c.content).where(bulk.is_in(connection, _grades.c.key, keys))
    if new_rows := select_rows(
        {row[0]: row[1] for row in connection.execute(statement).all()}, get_erased_set(connection), get_feedback_key
    ):
        chunk, size = connection.execute(_LAST_CHUNK).first() or (0, 0)
        chunk, size = (chunk + 1, 0) if size >= CHUNK_ROW_COUNT else (chunk, size)
        # The latest clock dates the rows, so no slow clock can expire them.
        now, store_time = time.time(), connection.execute(select(STORE_TIME)).scalar_one()
        latest_time = max(now, store_time, coordinator_time)
        row_time = int(latest_time - max(now - (write_time or now), 0))
        is_disputed = latest_time > min(now, store_time, coordinator_time) + _MAX_CLOCK_OFFSET_SECONDS
        rows = [
            (key, chunk, size + index, row_time, new_rows[key], *_compute_digests(new_rows[key]), is_disputed)
            for index, key in enumerate(new_rows)
        ]
        bulk.insert_rows(connection, _grades, rows, "")
        bulk.insert_rows(connection, _chunks, [(chunk, size + len(rows), secrets.token_hex(8))], _SET_CHUNK)


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def list_chunks(connection: Connection) -> dict[int, str]:
    """Return the revisions, in order. The lock waits for a writer that has not seen the latest erasure."""
    statement = select(_chunks.c.chunk, _chunks.c.revision).order_by(_chunks.c.chunk)
    return {row[0]: row[1] for row in connection.execute(statement).all()}


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def read_chunk(connection: Connection, chunk: int) -> dict[str, str]:
    """Return its rows by key, in order."""
    statement = select(_grades.c.key, _grades.c.content).where(_grades.c.chunk == chunk).order_by(_grades.c.position)
    return {row[0]: row[1] for row in connection.execute(statement).all()}


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def find_keys(connection: Connection, selection: RecordSelection | None) -> list[str]:
    """Return at least the selected rows' keys. The lock waits for a writer that has not seen the latest erasure."""
    statement, labels = select(_grades.c.key), (_grades.c.client, _grades.c.matter)
    if selection is not None:
        digests = bulk.convert_to_signed(selection.digests)
        id_digests = digests + bulk.convert_to_signed(hash_short_decision_ids(selection.decision_ids))
        conditions = [bulk.is_in_index(connection, _grades.c.query_id, id_digests)]
        if digests:
            conditions += [bulk.is_in_index(connection, column, [*digests, _SEVERAL_LABELS]) for column in labels]
        for pattern in selection.label_patterns:
            client, matter = (
                column != _NO_LABEL if has_label else column == _NO_LABEL
                for column, has_label in zip(labels, pattern, strict=True)
            )
            conditions.append(client & matter)
        statement = statement.where(or_(*conditions))
    return list(connection.scalars(statement))


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def read_grades(connection: Connection, keys: Collection[str]) -> dict[str, str]:
    statement = select(_grades.c.key, _grades.c.content).where(bulk.is_in_index(connection, _grades.c.key, keys))
    return {row[0]: row[1] for row in connection.execute(statement).all()}


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def find_missing_keys(connection: Connection, keys: Collection[str]) -> set[str]:
    statement = select(_grades.c.key).where(bulk.is_in_index(connection, _grades.c.key, keys))
    return set(keys).difference(connection.scalars(statement))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def delete_grades(connection: Connection, keys: Collection[str]) -> int:
    return _delete_rows(connection, delete(_grades).where(bulk.is_in(connection, _grades.c.key, keys)))


@TOPIC.procedure("exclusive")
def delete_expired_grades(connection: Connection, expiry_time: float) -> int:
    """Delete a bounded number of the rows that were written before `expiry_time`, and return it."""
    keys = select(_grades.c.key).where(_grades.c.write_time < int(expiry_time)).limit(CHUNK_ROW_COUNT)
    return _delete_rows(connection, delete(_grades).where(_grades.c.key.in_(keys)))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def correct_future_times(connection: Connection, coordinator_time: float) -> None:
    """Date the rows of a clock that was ahead to the present.

    A row on which the clocks agreed keeps its time, because all of them may be behind now.
    """
    now = int(max(time.time(), connection.execute(select(STORE_TIME)).scalar_one(), coordinator_time))
    is_future = _grades.c.is_time_disputed & (_grades.c.write_time > now + _MAX_CLOCK_OFFSET_SECONDS)
    connection.execute(update(_grades).where(is_future).values(write_time=now))


@TOPIC.procedure("shared")
def add_feedback_keys(connection: Connection, keys: Collection[bytes]) -> None:
    bulk.insert_rows(connection, _feedback_keys, sorted([key.hex()] for key in keys), "ON CONFLICT DO NOTHING")


@TOPIC.procedure("read")
def load_feedback_keys(connection: Connection) -> list[bytes]:
    return [bytes.fromhex(key) for key in connection.scalars(select(_feedback_keys))]


def _compute_digests(content: str) -> list[int]:
    row = msgspec.json.decode(content, type=_Identifiers)
    labels, digests = parse_labels(row.client, row.matter), [hash_identifier("query_id", row.query_id)]
    for values in (labels.list_digests("client"), labels.list_digests("matter")):
        digests.append(_SEVERAL_LABELS if values[1:] else values[0] if values else _NO_LABEL)
    return bulk.convert_to_signed(digests)


def _delete_rows(connection: Connection, statement: Delete) -> int:
    chunks = connection.scalars(statement.returning(_grades.c.chunk)).all()
    is_changed = bulk.is_in(connection, _chunks.c.chunk, set(chunks))
    connection.execute(update(_chunks).where(is_changed).values(revision=secrets.token_hex(8)))
    return len(chunks)
