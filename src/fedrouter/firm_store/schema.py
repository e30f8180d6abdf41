"""The tables that every firm store has, and the creation and upgrade of a topic's tables."""

import secrets

from sqlalchemy import Column, Connection, Integer, MetaData, Table, Text, func, insert, inspect, select, update
from sqlalchemy.schema import CreateColumn, CreateIndex

from fedrouter.database.interface import BARRIER_SLOT_COUNT, StoreUnavailableError, check_encoding, define_barrier_table
from fedrouter.errors import ConflictError
from fedrouter.firm_store.topic import Topic, create_insert
from fedrouter.formats.credentials import Credentials

_metadata = MetaData()
_commit_barriers = define_barrier_table(_metadata)
# One row. The first credentials that name a federation or a firm set those columns.
_owner = Table(
    "store_owner",
    _metadata,
    Column("store_id", Text, primary_key=True),
    Column("public_key", Text),
    Column("firm", Text),
)
_topics = Table(
    "store_topics", _metadata, Column("name", Text, primary_key=True), Column("version", Integer, nullable=False)
)
_TABLES_WITHOUT_KEY_QUERY = """
SELECT relname FROM pg_class WHERE relkind = 'r' AND relnamespace = to_regnamespace(quote_ident(current_schema()))
  AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisprimary)
"""


class EmptyStoreError(Exception):
    """The database holds no store."""


def create_store(connection: Connection, topic: Topic, credentials: Credentials | None) -> str | None:
    """`prepare_topic` for an empty database. This requires the exclusive schema lock."""
    _metadata.create_all(connection)
    connection.execute(insert(_commit_barriers), [{"slot": n, "counter": 0} for n in range(BARRIER_SLOT_COUNT)])
    connection.execute(insert(_owner).values(store_id=secrets.token_hex(16)))
    return prepare_topic(connection, topic, credentials, may_write=True)


def get_store_id(connection: Connection) -> str:
    """A `pg_restore` beside a node of release 0.4 could leave two rows."""
    return str(connection.scalar(select(func.min(_owner.c.store_id))))


def prepare_topic(connection: Connection, topic: Topic, credentials: Credentials | None, may_write: bool) -> str | None:
    """Return the store's ID, or None if that needs a write. `may_write` requires the exclusive schema lock."""
    table_names = set(inspect(connection).get_table_names())
    if connection.dialect.name == "postgresql":
        _check_database(connection, topic)
    if _owner.name not in table_names:
        if _commit_barriers.name in table_names:
            raise ConflictError("store_url names a coordinator's database, expected one inside the firm", "wrong_store")
        raise EmptyStoreError
    owner = connection.execute(select(_owner).where(_owner.c.store_id == get_store_id(connection))).one()
    claims = {} if credentials is None else {"public_key": credentials.public_key, "firm": credentials.get_firm()}
    for column, value in claims.items():
        if (stored_value := getattr(owner, column)) is None and value is not None:
            if not may_write:
                return None
            connection.execute(update(_owner).values({column: value}))
        elif value not in (None, stored_value):
            detail = f"firm={stored_value!r}, not to firm={value!r}" if column == "firm" else "another federation"
            raise ConflictError(f"the firm store belongs to {detail}; use its credentials", "wrong_store")
    versions = {row.name: row.version for row in connection.execute(select(_topics))}
    for entry in _list_topics(topic):
        if versions.get(entry.name, entry.version) > entry.version:
            raise ConflictError(
                f"the firm store has topic={entry.name} in version={versions[entry.name]}, expected at most "
                f"{entry.version}; upgrade fedrouter on this machine",
                "release_conflict",
            )
        if versions.get(entry.name) != entry.version or not table_names.issuperset(entry.metadata.tables):
            if not may_write:
                return None
            _upgrade_topic(connection, entry, versions.get(entry.name, 0))
            versions[entry.name] = entry.version
    return str(owner.store_id)


def _check_database(connection: Connection, topic: Topic) -> None:
    """`pg_restore` adds the primary keys after all rows, so a table without one is still being restored."""
    check_encoding(connection, "`pg_dump` and `pg_restore` move a firm store to another database")
    incomplete_names = connection.exec_driver_sql(_TABLES_WITHOUT_KEY_QUERY).scalars().all()
    own_names = {*_metadata.tables, *(name for entry in _list_topics(topic) for name in entry.metadata.tables)}
    if names := sorted(own_names.intersection(incomplete_names)):
        raise StoreUnavailableError(f"the firm store is being restored: table={names[0]} has no primary key yet")


def _upgrade_topic(connection: Connection, topic: Topic, stored_version: int) -> None:
    """`stored_version` is 0 for a new topic. Both dialects roll DDL back with the transaction."""
    inspector = inspect(connection)
    stored_tables = [table for table in topic.metadata.tables.values() if inspector.has_table(table.name)]
    topic.metadata.create_all(connection)
    for table in stored_tables:
        stored_names = {column["name"] for column in inspector.get_columns(table.name)}
        for column in table.columns:
            if column.name not in stored_names:
                definition = CreateColumn(column).compile(connection)
                connection.exec_driver_sql(f"ALTER TABLE {table.name} ADD COLUMN {definition}")
        for index in table.indexes:
            connection.execute(CreateIndex(index, if_not_exists=True))
    for version, step in topic.upgrade_steps:
        if stored_version < version:
            step(connection)
    statement = create_insert(connection, _topics).values(name=topic.name, version=topic.version)
    connection.execute(statement.on_conflict_do_update(index_elements=["name"], set_={"version": topic.version}))


def _list_topics(topic: Topic) -> list[Topic]:
    return [*(entry for dependency in topic.dependencies for entry in _list_topics(dependency)), topic]
