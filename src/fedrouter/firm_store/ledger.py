"""The copy of the client's ledger: one manifest, and the immutable files that belong to it."""

from collections.abc import Collection
from typing import NamedTuple

from sqlalchemy import Column, Connection, LargeBinary, Table, Text, delete, insert, select

from fedrouter.errors import RetryLaterError
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, create_insert, disable_compression

TOPIC = Topic("ledger")
# A manifest has up to a few dozen megabytes.
_TRANSFER_TIMEOUT_SECONDS = 60.0
_DELETION_BATCH_SIZE = 1000

# At most one row.
_manifests = Table(
    "ledger_manifests",
    TOPIC.metadata,
    Column("revision", Text, primary_key=True),
    Column("content", LargeBinary, nullable=False),
)
# A name is a path in the state directory, and always has the same content.
_files = Table(
    "ledger_files",
    TOPIC.metadata,
    Column("name", Text, primary_key=True),
    Column("content", LargeBinary, nullable=False),
)
disable_compression(TOPIC, _manifests)
disable_compression(TOPIC, _files)


class LedgerListing(NamedTuple):
    """`revision` identifies the manifest, and is empty if there is none."""

    revision: str
    file_names: set[str]


def _get_revision(connection: Connection) -> str:
    return connection.scalar(select(_manifests.c.revision)) or ""


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def list_files(connection: Connection) -> LedgerListing:
    return LedgerListing(_get_revision(connection), set(connection.scalars(select(_files.c.name))))


@TOPIC.procedure("read", _TRANSFER_TIMEOUT_SECONDS)
def load_manifest(connection: Connection, revision: str) -> bytes:
    return _require_content(connection.scalar(select(_manifests.c.content).filter_by(revision=revision)))


@TOPIC.procedure("read", _TRANSFER_TIMEOUT_SECONDS)
def load_files(connection: Connection, names: Collection[str]) -> dict[str, bytes]:
    contents = {row.name: row.content for row in connection.execute(select(_files).where(_files.c.name.in_(names)))}
    return {name: _require_content(contents.get(name)) for name in names}


@TOPIC.procedure("shared", _TRANSFER_TIMEOUT_SECONDS)
def add_files(connection: Connection, expected_revision: str, contents: dict[str, bytes]) -> None:
    """The check keeps a client with an earlier ledger from adding blocks that an erasure has deleted."""
    check_revision(connection, expected_revision)
    rows = [{"name": name, "content": content} for name, content in contents.items()]
    connection.execute(create_insert(connection, _files).on_conflict_do_nothing(), rows)


@TOPIC.procedure("exclusive", _TRANSFER_TIMEOUT_SECONDS)
def replace_manifest(
    connection: Connection, expected_revision: str, revision: str, content: bytes, names: set[str]
) -> None:
    """Compare and set the manifest, and delete every file but `names`."""
    check_revision(connection, expected_revision)
    connection.execute(delete(_manifests).execution_options(is_erasure=True))
    connection.execute(insert(_manifests).values(revision=revision, content=content))
    stored_names = set(connection.scalars(select(_files.c.name)))
    if not names <= stored_names:
        raise _create_conflict_error()
    unused_names = sorted(stored_names - names)
    for start in range(0, len(unused_names), _DELETION_BATCH_SIZE):
        statement = delete(_files).where(_files.c.name.in_(unused_names[start : start + _DELETION_BATCH_SIZE]))
        connection.execute(statement.execution_options(is_erasure=True))


@TOPIC.procedure("read")
def check_revision(connection: Connection, expected_revision: str) -> None:
    if _get_revision(connection) != expected_revision:
        raise _create_conflict_error()


def _require_content(content: bytes | None) -> bytes:
    if content is None:
        raise _create_conflict_error()
    return content


def _create_conflict_error() -> RetryLaterError:
    return RetryLaterError("another client changed the ledger in the firm store during this run", "ledger_locked")
