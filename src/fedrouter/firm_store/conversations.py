"""Which model answered a request, under the keys that its conversation's next request repeats."""

from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import astuple
from sqlalchemy import BigInteger, Column, Connection, Double, Engine, Table, Text, cast, delete, func, select

from fedrouter.firm_store import bulk
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Script, Topic
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.identifiers import parse_labels
from fedrouter.formats.usage import LabeledTurn, Turn

TOPIC = Topic("conversations")
# A request waits for the lookup, and can do without it.
LOOKUP_TIMEOUT_SECONDS = 1.5
_STREAM_ID_LENGTH = 20

turns = Table(
    "conversation_turns",
    TOPIC.metadata,
    Column("key", BigInteger, primary_key=True, autoincrement=False),
    Column("model", Text, nullable=False),
    Column("token_count", BigInteger, nullable=False),
    Column("tag", BigInteger, nullable=False),
    Column("time", Double, nullable=False),
    Column("expiry_time", BigInteger, nullable=False, index=True),
    Column("owner", BigInteger, nullable=False, server_default="0"),
    # Only an erasure searches it, so it has no index.
    Column("decision_id", Text, nullable=False, server_default=""),
)
# A recovered log, or one that has waited for the store, can be older than the row.
_REPLACE_OLDER = (
    bulk.format_upsert(turns, bulk.format_replacements(turns.c.keys()[1:]))
    + f" WHERE excluded.time >= {turns.name}.time"
)
_LOOKUP = (
    f"SELECT json_agg(json_build_array({', '.join(turns.c.keys())})) FROM {turns.name} "
    "WHERE key = ANY(CAST(%s AS BIGINT[]))"
)
_COLUMN_COUNT = len(turns.c)
_decode_turns = msgspec.json.Decoder(list[Turn]).decode


@TOPIC.procedure("shared")
def add_turns(connection: Connection, new_turns: Sequence[Turn]) -> None:
    bulk.insert_rows(connection, *create_turn_insert(new_turns))


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def add_missing_turns(connection: Connection, new_turns: Sequence[Turn]) -> None:
    """`add_turns` for turns that the store probably has."""
    is_selected = bulk.is_in_index(connection, turns.c.key, {turn.key for turn in new_turns})
    times = {row[0]: row[1] for row in connection.execute(select(turns.c.key, turns.c.time).where(is_selected)).all()}
    add_turns(connection, [turn for turn in new_turns if turn.time > times.get(turn.key, 0)])


def create_turn_insert(new_turns: Sequence[Turn]) -> bulk.Insert:
    turns_by_key = {turn.key: turn for turn in new_turns}
    rows = sorted(astuple(turn)[:_COLUMN_COUNT] for turn in turns_by_key.values())
    return bulk.Insert(turns, rows, _REPLACE_OLDER)


@TOPIC.procedure("read", LOOKUP_TIMEOUT_SECONDS)
def find_turns(connection: Connection, keys: Collection[int]) -> dict[int, Turn]:
    rows = connection.execute(select(turns).where(bulk.is_in(connection, turns.c.key, keys)))
    return {row[0]: Turn(*row) for row in rows.all()}


def _create_lookup_script(engine: Engine, keys: Collection[int]) -> Script[dict[int, Turn]]:
    def read_result(values: list[bytes | None]) -> dict[int, Turn]:
        return {turn.key: turn for turn in _decode_turns(values[0] or b"[]")}

    return Script([(_LOOKUP, ("{" + ",".join(map(str, keys)) + "}",))], read_result)


find_turns.create_script = _create_lookup_script


def omit_erased_turns(new_turns: Sequence[Turn], erased_set: ErasedSet) -> Sequence[Turn]:
    """An answer can end after the erasure of its decision, and a later request can have an erased label."""
    return [turn for turn in new_turns if not _is_erased(turn, erased_set)] if erased_set else new_turns


def _is_erased(turn: Turn, erased_set: ErasedSet) -> bool:
    if isinstance(turn, LabeledTurn) and erased_set.has_labels(parse_labels(turn.client, turn.matter)):
        return True
    return bool(turn.decision_id) and erased_set.has_query_id(turn.decision_id)


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def find_first_sequences(connection: Connection) -> dict[str, int]:
    """Return, by stream, the lowest sequence number among the turns' decisions. This scans the table."""
    stream_id = func.substr(turns.c.decision_id, 1, _STREAM_ID_LENGTH).label("stream_id")
    sequence = cast(func.substr(turns.c.decision_id, _STREAM_ID_LENGTH + 2), BigInteger)
    statement = select(stream_id, func.min(sequence)).where(turns.c.decision_id != "").group_by("stream_id")
    return {row[0]: row[1] for row in connection.execute(statement)}


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def find_decision_keys(connection: Connection, decision_ids: Collection[str]) -> list[int]:
    """This scans the table."""
    return list(
        connection.scalars(select(turns.c.key).where(bulk.is_in(connection, turns.c.decision_id, decision_ids)))
    )


def delete_expired_turns(connection: Connection, now: float, max_count: int) -> int:
    keys = select(turns.c.key).where(turns.c.expiry_time < int(now)).limit(max_count).with_for_update(skip_locked=True)
    return connection.execute(delete(turns).where(turns.c.key.in_(keys))).rowcount
