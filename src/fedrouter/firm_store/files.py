"""What a node needs to serve or to replay: signed tables, the tables that blends made of them, and embedders."""

from collections.abc import Collection
from typing import NamedTuple

from sqlalchemy import BigInteger, Column, Connection, LargeBinary, Table, Text, delete, func, select, update

from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, create_insert

TOPIC = Topic("files")
# An embedder's file can have hundreds of megabytes.
TRANSFER_TIMEOUT_SECONDS = 60.0
TABLE_PREFIX = "tables/"

# A name always has the same content.
_files = Table(
    "files",
    TOPIC.metadata,
    Column("name", Text, primary_key=True),
    Column("expiry_ms", BigInteger, nullable=False),
    Column("content", LargeBinary, nullable=False),
)
# The highest is the firm's version floor: no node has served a later table. Its files expire after `record_time_ms`.
_versions = Table(
    "table_versions",
    TOPIC.metadata,
    Column("version", BigInteger, primary_key=True, autoincrement=False),
    Column("record_time_ms", BigInteger, nullable=False),
)


class BlendedTable(NamedTuple):
    """The fields of `SegmentHeader.get_table_key`."""

    version: int
    blend_digest: str
    audit_format_version: int

    def get_name(self) -> str:
        return f"{get_table_name(self.version)}/{self.blend_digest}/{self.audit_format_version}"

    def get_stored_name(self) -> str:
        """Without a blend, that is the signed table."""
        return self.get_name() if self.blend_digest else get_table_name(self.version)


def get_table_name(version: int) -> str:
    return f"{TABLE_PREFIX}{version}"


def get_embedder_file_name(digest: str) -> str:
    return f"embedders/{digest}"


@TOPIC.procedure("exclusive")
def extend_files(connection: Connection, names: Collection[str], expiry_ms: int) -> set[str]:
    """Keep these files until at least `expiry_ms`. Return the names that the store lacks."""
    is_named = _files.c.name.in_(names)
    connection.execute(update(_files).where(is_named, _files.c.expiry_ms < expiry_ms).values(expiry_ms=expiry_ms))
    return set(names).difference(connection.scalars(select(_files.c.name).where(is_named)))


@TOPIC.procedure("read", TRANSFER_TIMEOUT_SECONDS)
def load_file(connection: Connection, name: str) -> bytes | None:
    content: bytes | None = connection.scalar(select(_files.c.content).where(_files.c.name == name))
    return content


@TOPIC.procedure("read")
def list_file_names(connection: Connection, prefix: str) -> list[str]:
    return list(connection.scalars(select(_files.c.name).where(_files.c.name.startswith(prefix))))


@TOPIC.procedure("shared", TRANSFER_TIMEOUT_SECONDS)
def add_file(connection: Connection, name: str, content: bytes, expiry_ms: int) -> None:
    row = {"name": name, "content": content, "expiry_ms": expiry_ms}
    connection.execute(create_insert(connection, _files).on_conflict_do_nothing(), row)


@TOPIC.procedure("read")
def get_latest_version(connection: Connection) -> int:
    return connection.scalar(select(func.max(_versions.c.version))) or 0


@TOPIC.procedure("exclusive")
def record_version(connection: Connection, version: int, time_ms: int) -> None:
    """Call this after storing the table and its embedder, with a time before their expiry."""
    row = {"version": version, "record_time_ms": time_ms}
    connection.execute(create_insert(connection, _versions).on_conflict_do_nothing(), row)
    connection.execute(delete(_versions).where(_versions.c.version < get_latest_version(connection)))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def delete_expired_files(connection: Connection, now_ms: int) -> None:
    """The latest table stays, however old it is."""
    record_time_ms = connection.scalar(select(func.min(_versions.c.record_time_ms))) or 0
    connection.execute(delete(_files).where(_files.c.expiry_ms < min(now_ms, record_time_ms)))
