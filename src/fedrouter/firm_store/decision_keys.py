"""The keys of the firm's decision IDs. Only a shared store holds them."""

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
def load_decision_keys(connection: Connection) -> list[KeyTree]:
    statement = select(_trees.c.content).order_by(_trees.c.key_id)
    return list(map(decode_key_tree, connection.scalars(statement)))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_decision_key(connection: Connection, key: KeyTree, applied_erasure_count: int | None = None) -> None:
    """A key that the store has stays as it is. A new one loses the secrets of the store's erasures.

    That takes seconds for a large erasure, and is left out if the caller has applied all `applied_erasure_count`.
    """
    if key.key_id not in list_key_ids(connection):
        if key.is_erasable and erasures.count_erasures(connection) != applied_erasure_count:
            key = key.apply_erasures(erasures.load_erasures(connection, needs_texts=False))
        content = encode_key_tree(key)
        connection.execute(insert(_trees).values(key_id=key.key_id, is_erasable=key.is_erasable, content=content))


def share_decision_key(store: FirmStore, key: KeyTree) -> None:
    entries = store.run(erasures.load_erasures, needs_texts=False)
    store.run(add_decision_key, key.apply_erasures(entries), len(entries))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def provide_erasable_key(connection: Connection) -> KeyTree:
    """Return the key for a new node, which the first call creates."""
    statement = select(_trees.c.content).where(_trees.c.is_erasable).order_by(_trees.c.key_id).limit(1)
    if connection.scalar(statement) is None:
        # A new key has encrypted none of the erased decisions.
        entries = erasures.load_erasures(connection, needs_texts=False)
        entries = [ErasureEntry(identifiers=entry.identifiers) for entry in entries]
        add_decision_key(connection, generate_key_tree().apply_erasures(entries), len(entries))
    return decode_key_tree(connection.scalars(statement).one())


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def _load_erasable_keys(connection: Connection) -> list[bytes]:
    """The lock waits for an `add_decision_key` that has not seen the latest erasure."""
    return list(connection.scalars(select(_trees.c.content).where(_trees.c.is_erasable)))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _replace_key(connection: Connection, key_id: str, expected_content: bytes, content: bytes) -> None:
    statement = update(_trees).where(_trees.c.key_id == key_id, _trees.c.content == expected_content)
    connection.execute(statement.values(content=content))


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
        """Compare and set each key, and repeat that for one that another erasure has changed meanwhile."""
        punctured_contents: set[bytes] = set()
        while contents := set(self._store.run(_load_erasable_keys)) - punctured_contents:
            for content in contents:
                key = decode_key_tree(new_content := content)
                if (new_key := key.apply_erasures([entry])) != key:
                    self._store.run(_replace_key, key.key_id, content, new_content := encode_key_tree(new_key))
                punctured_contents.add(new_content)
        return 0
