"""The firm's current blend, which includes its word list."""

from sqlalchemy import Column, Connection, LargeBinary, Table, Text, delete, insert, select

from fedrouter.firm_store import erasures
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, disable_compression

TOPIC = Topic("blend", dependencies=(erasures.TOPIC,))

# At most one row. After an erasure of all its rows, both columns are empty.
_blend = Table(
    "blend", TOPIC.metadata, Column("digest", Text, primary_key=True), Column("content", LargeBinary, nullable=False)
)
disable_compression(_blend)


@TOPIC.procedure("read")
def get_blend_digest(connection: Connection) -> str | None:
    """Return None if the store has never had a blend."""
    digest: str | None = connection.scalar(select(_blend.c.digest))
    return digest


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def load_blend(connection: Connection) -> tuple[str | None, bytes]:
    """Return the digest and the content. The lock waits for a writer that has not seen the latest erasure."""
    row = connection.execute(select(_blend)).first()
    return (None, b"") if row is None else (row.digest, row.content)


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def replace_blend(
    connection: Connection, digest: str, content: bytes, previous_digest: str | None, erasure_count: int
) -> bool:
    """Return False, and change nothing, if the blend or the erasure log has changed since the caller read them."""
    if (get_blend_digest(connection), erasures.count_erasures(connection)) != (previous_digest, erasure_count):
        return False
    connection.execute(delete(_blend).execution_options(is_erasure=True))
    connection.execute(insert(_blend), {"digest": digest, "content": content})
    return True
