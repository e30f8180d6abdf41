"""The firm's current blend, which includes its word list."""

from typing import NamedTuple

from sqlalchemy import BigInteger, Column, Connection, LargeBinary, Table, Text, delete, insert, select

from fedrouter.firm_store import erasures
from fedrouter.firm_store.files import TRANSFER_TIMEOUT_SECONDS
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, disable_compression, get_store_time_ms

TOPIC = Topic("blend", dependencies=(erasures.TOPIC,))

# At most one row. After an erasure of all its rows, `digest` and `content` are empty.
_blend = Table(
    "blend",
    TOPIC.metadata,
    Column("digest", Text, primary_key=True),
    Column("content", LargeBinary, nullable=False),
    Column("revision", BigInteger, nullable=False, server_default="0"),
)
disable_compression(TOPIC, _blend)


class BlendVersion(NamedTuple):
    """`revision` rises with each publication. An erasure changes only `digest`, which is None without any blend."""

    digest: str | None = None
    revision: int = 0


@TOPIC.procedure("read")
def get_blend_version(connection: Connection) -> BlendVersion:
    return BlendVersion(*connection.execute(select(_blend.c.digest, _blend.c.revision)).first() or ())


@TOPIC.procedure("read", TRANSFER_TIMEOUT_SECONDS)
def download_blend(connection: Connection) -> tuple[BlendVersion, bytes]:
    """This takes no lock, so that a node with a slow link delays no other."""
    row = connection.execute(select(_blend)).first()
    return (BlendVersion(), b"") if row is None else (BlendVersion(row.digest, row.revision), row.content)


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def load_blend(connection: Connection) -> tuple[BlendVersion, bytes]:
    """The lock waits for a writer that has not seen the latest erasure."""
    return download_blend(connection)


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def replace_blend(
    connection: Connection, digest: str, content: bytes, previous: BlendVersion, erasure_count: int,
    revision: int | None = None,
) -> BlendVersion | None:  # fmt: skip
    """Return None, and change nothing, if the blend or the erasure log has changed since the caller read them.

    A new `revision` is at least the time, so that a store from a backup does not repeat one that a node holds.
    """
    if (get_blend_version(connection), erasures.count_erasures(connection)) != (previous, erasure_count):
        return None
    if revision is None:
        revision = max(previous.revision + 1, get_store_time_ms(connection))
    connection.execute(delete(_blend).execution_options(is_erasure=True))
    connection.execute(insert(_blend), {"digest": digest, "content": content, "revision": revision})
    return BlendVersion(digest, revision)
