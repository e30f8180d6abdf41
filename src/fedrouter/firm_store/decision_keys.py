"""The keys of the firm's decision IDs. Only a shared store holds them."""

from collections.abc import Collection

from sqlalchemy import Boolean, Column, Connection, LargeBinary, Table, Text, insert, inspect, select, update

from fedrouter.firm_store import erasures
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic
from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches
from fedrouter.formats.key_tree import KeyTree, decode_key_tree, derive_key_tree, encode_key_tree, generate_key_tree

TOPIC = Topic("id_keys", dependencies=(erasures.TOPIC,))

_trees = Table(
    "decision_key_trees",
    TOPIC.metadata,
    Column("key_id", Text, primary_key=True),
    Column("is_erasable", Boolean, nullable=False),
    Column("content", LargeBinary, nullable=False),
)


@TOPIC.procedure("read")
def list_key_ids(connection: Connection) -> set[str]:
    return set(connection.scalars(select(_trees.c.key_id)))


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def load_decision_keys(connection: Connection, known_ids: Collection[str] = ()) -> list[KeyTree]:
    statement = select(_trees.c.content).where(_trees.c.key_id.not_in(known_ids)).order_by(_trees.c.key_id)
    return list(map(decode_key_tree, connection.scalars(statement)))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_decision_key(connection: Connection, key: KeyTree) -> None:
    """A key that the store has stays as it is. A new one loses the secrets of the store's erasures."""
    if key.key_id not in list_key_ids(connection):
        content = encode_key_tree(key.apply_erasures(erasures.load_erasures(connection)))
        connection.execute(insert(_trees).values(key_id=key.key_id, is_erasable=key.is_erasable, content=content))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def provide_erasable_key(connection: Connection) -> KeyTree:
    """Return the key for a new node, which the first call creates."""
    statement = select(_trees.c.content).where(_trees.c.is_erasable).order_by(_trees.c.key_id).limit(1)
    if connection.scalar(statement) is None:
        add_decision_key(connection, generate_key_tree())
    return decode_key_tree(connection.scalars(statement).one())


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _puncture_keys(connection: Connection, entry: ErasureEntry) -> None:
    for key in load_decision_keys(connection):
        if (new_key := key.apply_erasures([entry])) != key:
            connection.execute(
                update(_trees).where(_trees.c.key_id == key.key_id).values(content=encode_key_tree(new_key))
            )


@TOPIC.upgrade_step(2)
def _convert_plain_keys(connection: Connection) -> None:
    """Version 1 kept them with the grades. Their IDs stay valid."""
    if inspect(connection).has_table("decision_keys"):
        for key in connection.exec_driver_sql("SELECT key FROM decision_keys").scalars().all():
            add_decision_key(connection, derive_key_tree(bytes.fromhex(key)))
        connection.exec_driver_sql("DROP TABLE decision_keys")


class StoredDecisionKeys:
    """Implements ErasableStore. The records are the IDs that applications hold, so it finds and counts none."""

    name = "decision_keys"

    def __init__(self, store: FirmStore) -> None:
        self._store = store

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        return StoreMatches()

    def redact_records(self, entry: ErasureEntry) -> int:
        self._store.run(_puncture_keys, entry)
        return 0
