"""The firm's current blend, which includes its word list."""

import uuid
from typing import NamedTuple

from sqlalchemy import BigInteger, Column, Connection, LargeBinary, Table, Text, delete, insert, select, update

from fedrouter.firm_store import erasures
from fedrouter.firm_store.files import TRANSFER_TIMEOUT_SECONDS
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, disable_compression, get_store_time_ms

TOPIC = Topic("blend", dependencies=(erasures.TOPIC,))

# At most one committed row. After an erasure of all its rows, `digest` and `content` are empty.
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
def wait_for_writers(connection: Connection) -> None:
    """The lock waits for a writer that has not seen the latest erasure."""


@TOPIC.procedure("shared", TRANSFER_TIMEOUT_SECONDS, lock_name="blend upload")
def replace_blend(
    connection: Connection, digest: str, content: bytes, previous: BlendVersion, erasure_count: int,
    revision: int | None = None,
) -> BlendVersion | None:  # fmt: skip
    """Return None, and change nothing, if the blend or the erasure log has changed since the caller read them.

    A new `revision` is at least the time, so that a store from a backup does not repeat one that a node holds.
    `content` is sent before the lock is taken, so that a node with a slow link delays no other.
    """
    is_upload = _blend.c.digest == (upload_key := f"upload {uuid.uuid4()}")

    def is_outdated() -> bool:
        version = connection.execute(select(_blend.c.digest, _blend.c.revision).where(~is_upload)).first() or ()
        return (BlendVersion(*version), erasures.count_erasures(connection)) != (previous, erasure_count)

    if is_outdated():
        return None
    connection.execute(insert(_blend), {"digest": upload_key, "content": content})
    TOPIC.acquire_lock(connection)
    if is_outdated():
        connection.execute(delete(_blend).where(is_upload))
        return None
    if revision is None:
        revision = max(previous.revision + 1, get_store_time_ms(connection))
    connection.execute(delete(_blend).where(~is_upload).execution_options(is_erasure=True))
    connection.execute(update(_blend).values(digest=digest, revision=revision))
    return BlendVersion(digest, revision)
