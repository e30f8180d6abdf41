"""Copies of the nodes' audit segments. A segment's records arrive in chunks, in order and once each.

Each chunk has *index keys*, such as its labels, by which an erasure finds it.
"""

import itertools
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from sqlalchemy import (
    BigInteger,
    Boolean,
    Column,
    ColumnElement,
    Connection,
    LargeBinary,
    Table,
    Text,
    case,
    delete,
    func,
    insert,
    or_,
    select,
    update,
)

from fedrouter.firm_store import bulk, erasures
from fedrouter.firm_store.topic import (
    LONG_TIMEOUT_SECONDS,
    Topic,
    create_insert,
    disable_compression,
    get_store_time_ms,
)

TOPIC = Topic("audit", dependencies=(erasures.TOPIC,))
_MAX_DELETED_SEGMENT_COUNT = 8

_segments = Table(
    "audit_segments",
    TOPIC.metadata,
    Column("name", Text, primary_key=True),
    Column("size", BigInteger, nullable=False),
    Column("header", LargeBinary, nullable=False),
    Column("is_final", Boolean, nullable=False),
    Column("follower_id", Text),
    Column("expiry_ms", BigInteger, nullable=False, index=True),
)
_chunks = Table(
    "audit_chunks",
    TOPIC.metadata,
    Column("name", Text, primary_key=True),
    Column("start", BigInteger, primary_key=True, autoincrement=False),
    Column("content", LargeBinary, nullable=False),
)
disable_compression(TOPIC, _chunks)
_keys = Table(
    "audit_keys",
    TOPIC.metadata,
    Column("name", Text, primary_key=True),
    Column("start", BigInteger, primary_key=True, autoincrement=False),
    Column("key", BigInteger, primary_key=True, autoincrement=False, index=True),
)
_label_sets = Table(
    "audit_label_sets", TOPIC.metadata, Column("value", Text, primary_key=True), Column("digests", Text, nullable=False)
)


class SegmentStatus(NamedTuple):
    """`size` counts the bytes of the records. `is_final` means that the writer has ended the segment.

    `follower_id` is set while the segment has a writer, to the follower that has seen so.
    """

    size: int
    header: bytes
    is_final: bool
    follower_id: str | None


_SELECT_STATUS = select(_segments.c.name, *(_segments.c[field] for field in SegmentStatus._fields))


@TOPIC.procedure("shared")
def append_chunk(
    connection: Connection, name: str, content: bytes, status: SegmentStatus, expiry_ms: int, erasure_count: int,
    keys_by_offset: Mapping[int, Collection[int]] | None = None,
) -> SegmentStatus | None:  # fmt: skip
    """Store `content` if it continues the segment and ends at `status.size`. Return the segment's status.

    `keys_by_offset` splits `content` into chunks at its ascending offsets, from 0, and gives their index keys.
    Return None, and change nothing, unless the caller has applied all `erasure_count` erasures to `content`.
    """
    if erasures.count_erasures(connection) != erasure_count:
        return None
    empty_row = {"name": name, "size": 0, "header": b"", "is_final": False, "expiry_ms": expiry_ms}
    connection.execute(create_insert(connection, _segments).on_conflict_do_nothing(), empty_row)
    is_named, start = _segments.c.name == name, status.size - len(content)
    stored = SegmentStatus(*connection.execute(_SELECT_STATUS.where(is_named).with_for_update()).one()[1:])
    if stored.size != start or (stored.is_final and not status.is_final):
        return stored
    if content:
        _insert_chunks(connection, name, start, memoryview(content), keys_by_offset or {0: ()})
    # A clock that was set back must not shorten the retention of the earlier records.
    latest_expiry_ms = case((_segments.c.expiry_ms > expiry_ms, _segments.c.expiry_ms), else_=expiry_ms)
    connection.execute(update(_segments).where(is_named).values(**status._asdict(), expiry_ms=latest_expiry_ms))
    return status


def _insert_chunks(
    connection: Connection, name: str, start: int, content: memoryview, keys_by_offset: Mapping[int, Collection[int]]
) -> None:
    chunks = [
        {"name": name, "start": start + offset, "content": content[offset:end]}
        for offset, end in itertools.pairwise([*keys_by_offset, len(content)])
    ]
    connection.execute(insert(_chunks), chunks)
    rows = [
        (name, start + offset, key) for offset, keys in keys_by_offset.items() for key in bulk.convert_to_signed(keys)
    ]
    bulk.insert_rows(connection, _keys, rows, "")


@TOPIC.procedure("read")
def get_server_time_ms(connection: Connection) -> int:
    return get_store_time_ms(connection)


@TOPIC.procedure("read")
def get_statuses(connection: Connection, names: Collection[str]) -> dict[str, SegmentStatus]:
    return {
        row[0]: SegmentStatus(*row[1:])
        for row in connection.execute(_SELECT_STATUS.where(bulk.is_in(connection, _segments.c.name, names)))
    }


@TOPIC.procedure("exclusive")
def wait_for_appends(connection: Connection) -> None:
    """The lock waits for each `append_chunk` that has not seen the latest erasure."""


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def list_segment_names(connection: Connection, prefix: str) -> list[str]:
    return list(connection.scalars(select(_segments.c.name).where(_segments.c.name.startswith(prefix))))


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def load_segment(connection: Connection, name: str) -> tuple[SegmentStatus, dict[int, bytes]] | None:
    """Return the status, and the chunks by their start, in order."""
    if (status := get_statuses(connection, [name]).get(name)) is None:
        return None
    statement = select(_chunks.c.start, _chunks.c.content).where(_chunks.c.name == name, _chunks.c.start < status.size)
    return status, {row.start: row.content for row in connection.execute(statement.order_by(_chunks.c.start))}


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def find_chunks(connection: Connection, keys: Collection[int]) -> dict[str, set[int]]:
    """Return the starts of the chunks with one of `keys`, by segment."""
    starts: dict[str, set[int]] = {}
    is_selected = bulk.is_in_index(connection, _keys.c.key, bulk.convert_to_signed(keys))
    for name, start in connection.execute(select(_keys.c.name, _keys.c.start).where(is_selected)).all():
        starts.setdefault(name, set()).add(start)
    return starts


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def locate_offsets(connection: Connection, ranges_by_name: Mapping[str, NDArray[np.int64]]) -> dict[str, set[int]]:
    """Return the starts of the chunks that overlap the ascending, disjoint ranges [n, 2] of offsets, by segment."""
    starts_by_name: dict[str, list[int]] = {}
    is_selected = bulk.is_in_index(connection, _chunks.c.name, ranges_by_name)
    for name, start in sorted(connection.execute(select(_chunks.c.name, _chunks.c.start).where(is_selected)).all()):
        starts_by_name.setdefault(name, []).append(start)
    return {
        name: _select_overlapping(np.array(starts), ranges_by_name[name]) for name, starts in starts_by_name.items()
    }


def _select_overlapping(starts: NDArray[np.int64], ranges: NDArray[np.int64]) -> set[int]:
    begun_counts = np.append(ranges[:, 0].searchsorted(starts[1:]), len(ranges))
    return set(starts[begun_counts > ranges[:, 1].searchsorted(starts, "right")].tolist())


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def load_chunks(connection: Connection, locations: Sequence[tuple[str, int]], max_size: int) -> list[bytes | None]:
    """Return the chunks of the first `locations`, until they have `max_size` bytes. A deleted chunk is None.

    A location is a segment's name and a chunk's start.
    """
    sizes, chunk_count = _select_chunk_values(connection, locations, func.length(_chunks.c.content)), 0
    while chunk_count < len(locations) and max_size > 0:
        max_size, chunk_count = max_size - sizes.get(locations[chunk_count], 0), chunk_count + 1
    contents = _select_chunk_values(connection, locations[:chunk_count], _chunks.c.content)
    return [contents.get(location) for location in locations[:chunk_count]]


def _select_chunk_values(
    connection: Connection, locations: Sequence[tuple[str, int]], column: ColumnElement[Any]
) -> dict[tuple[str, int], Any]:
    conditions = (
        (_chunks.c.name == name) & bulk.is_in_index(connection, _chunks.c.start, [start for _, start in group])
        for name, group in itertools.groupby(locations, lambda location: location[0])
    )
    rows = connection.execute(select(_chunks.c.name, _chunks.c.start, column).where(or_(*conditions))).all()
    return {(name, start): value for name, start, value in rows}


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def redact_chunks(
    connection: Connection, name: str, changes: Mapping[int, tuple[bytes, bytes]],
    list_keys: Callable[[int, bytes], list[int]],
) -> None:  # fmt: skip
    """`changes` maps a start to the chunk as loaded and as redacted. Only the difference is applied, which keeps that
    of a concurrent erasure. `list_keys` gives the keys that a chunk keeps, from its start and its new content."""
    for start, versions in sorted(changes.items()):
        is_chunk = (_chunks.c.name == name) & (_chunks.c.start == start)
        if stored_content := connection.scalar(select(_chunks.c.content).where(is_chunk).with_for_update()):
            old, new, stored = (np.frombuffer(content, np.uint8) for content in (*versions, stored_content))
            content = np.where(old != new, new, stored).tobytes()
            statement = update(_chunks).where(is_chunk).values(content=content)
            connection.execute(statement.execution_options(is_erasure=True))
            is_kept = bulk.is_in(connection, _keys.c.key, bulk.convert_to_signed(list_keys(start, content)))
            connection.execute(delete(_keys).where(_keys.c.name == name, _keys.c.start == start, ~is_kept))


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def delete_expired_segments(connection: Connection, now_ms: int) -> bool:
    """Delete the oldest few. Return whether there were any."""
    statement = select(_segments.c.name).where(_segments.c.expiry_ms < now_ms).order_by(_segments.c.expiry_ms)
    names = list(connection.scalars(statement.limit(_MAX_DELETED_SEGMENT_COUNT).with_for_update(skip_locked=True)))
    for table in (_segments, _chunks, _keys):
        connection.execute(delete(table).where(table.c.name.in_(names)))
    return bool(names)


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def add_label_sets(connection: Connection, label_table: Mapping[int, list[int]]) -> None:
    items = sorted(label_table.items())
    rows = [{"value": str(value), "digests": msgspec.json.encode(digests).decode()} for value, digests in items]
    connection.execute(create_insert(connection, _label_sets).on_conflict_do_nothing(), rows)


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def load_label_table(connection: Connection) -> dict[int, list[int]]:
    return {int(row.value): msgspec.json.decode(row.digests) for row in connection.execute(select(_label_sets))}
