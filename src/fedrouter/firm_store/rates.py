"""What each gateway worker has recently counted toward rate limits, for the other workers to read."""

from sqlalchemy import BigInteger, Column, Connection, LargeBinary, Table, Text, delete, select

from fedrouter.firm_store.topic import STORE_TIME, Topic, create_insert

_RETENTION_SECONDS = 3600

TOPIC = Topic("rates")
_reports = Table(
    "gateway_rate_reports",
    TOPIC.metadata,
    Column("worker_id", Text, primary_key=True),
    Column("time", BigInteger, nullable=False),
    Column("content", LargeBinary, nullable=False),
)


@TOPIC.procedure("read")
def load_rate_reports(connection: Connection, worker_id: str) -> dict[str, bytes]:
    """Return the latest report of each other worker."""
    query = select(_reports.c.worker_id, _reports.c.content).where(_reports.c.worker_id != worker_id)
    return {row.worker_id: row.content for row in connection.execute(query)}


@TOPIC.procedure("shared")
def exchange_rate_reports(connection: Connection, worker_id: str, content: bytes) -> dict[str, bytes]:
    """Replace the report of `worker_id`, and return those of the others."""
    statement = create_insert(connection, _reports).values(worker_id=worker_id, time=STORE_TIME, content=content)
    connection.execute(
        statement.on_conflict_do_update(index_elements=["worker_id"], set_={"time": STORE_TIME, "content": content})
    )
    return load_rate_reports(connection, worker_id)


@TOPIC.procedure("exclusive")
def delete_old_rate_reports(connection: Connection) -> None:
    connection.execute(delete(_reports).where(_reports.c.time < STORE_TIME - _RETENTION_SECONDS))
