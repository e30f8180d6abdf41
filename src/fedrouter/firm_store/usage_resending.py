"""Takes back the usage that a store from a backup lacks. See journal/resending-after-a-restore.md."""

from collections.abc import Collection

from sqlalchemy import ColumnElement, Connection, delete, select

from fedrouter.firm_store import bulk, usage
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, STORE_TIME, create_insert
from fedrouter.firm_store.usage import (
    IS_LIVE,
    IS_RESENDING,
    RETENTION_SECONDS,
    SILENCE_SECONDS,
    TOPIC,
    Batch,
    add_batch,
    format_loss_id,
    records,
    writers,
)
from fedrouter.formats.usage import UsageRecord

# An expired record is still in the totals, and would count twice.
_MAX_AGE_SECONDS = RETENTION_SECONDS - 86_400
# It holds the store's time of the latest `add_resent_batch`.
_RESEND_DOCUMENT_NAME = "resend time"
# It holds the store's time when a writer last found that no writer was live.
_RETURN_DOCUMENT_NAME = "return time"
_IS_UNHEARD = ~writers.c.is_closed & writers.c.end_time.is_(None) & ~IS_LIVE


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def find_missing_ids(connection: Connection, batch: Collection[UsageRecord]) -> set[str]:
    """A stored estimate does not stand for a record that is none. A dead writer's log can have one of any call."""
    record_ids = {record.decision_id for record in batch}
    exact_ids = {record.decision_id for record in batch if not record.is_estimate}
    is_selected = bulk.is_in_index(connection, records.c.decision_id, record_ids)
    rows = connection.execute(select(records.c.decision_id, records.c.is_estimate).where(is_selected)).all()
    return record_ids.difference(key for key, is_estimate in rows if not (is_estimate and key in exact_ids))


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def add_resent_batch(connection: Connection, batch: Batch, node: str) -> bool:
    """Return whether no record was too old. An unknown writer becomes a gap, until it is heard or closed."""
    now = connection.execute(select(STORE_TIME)).scalar_one()
    start_time = min(now - SILENCE_SECONDS - 1, *(record.time for record in batch.records))
    values = batch.writer_id, node, 0, start_time, start_time, False, None
    connection.execute(create_insert(connection, writers).values(values).on_conflict_do_nothing())
    recent_records = [record for record in batch.records if record.time > now - _MAX_AGE_SECONDS]
    add_batch(connection, batch._replace(records=recent_records))
    usage.set_document(connection, _RESEND_DOCUMENT_NAME, str(now))
    return len(recent_records) == len(batch.records)


@TOPIC.procedure("shared")
def record_return(connection: Connection) -> None:
    """Call this before a writer's first heartbeat, and before the next after a failure.

    A store that has heard no writer lately may be from a backup, which only its earlier writers can tell.
    """
    if not _has_writer(connection, IS_LIVE):
        usage.set_document(connection, _RETURN_DOCUMENT_NAME, str(connection.execute(select(STORE_TIME)).scalar_one()))


@TOPIC.procedure("read")
def is_resend_pending(connection: Connection) -> bool:
    """Only a running writer lists its loss, before its heartbeat. A stopped one's shows by its records' arrival."""
    # In this order, because each state leads to the next.
    return (
        (_is_recent(connection, _RETURN_DOCUMENT_NAME) and _has_writer(connection, _IS_UNHEARD))
        or _has_writer(connection, IS_RESENDING)
        or _is_recent(connection, _RESEND_DOCUMENT_NAME)
    )


def _has_writer(connection: Connection, condition: ColumnElement[bool]) -> bool:
    return connection.execute(select(writers).where(condition).limit(1)).first() is not None


def _is_recent(connection: Connection, document_name: str) -> bool:
    content, now = usage.get_document(connection, document_name), connection.execute(select(STORE_TIME)).scalar_one()
    return content is not None and abs(now - int(content)) <= usage.SILENCE_SECONDS


@TOPIC.procedure("shared")
def delete_loss(connection: Connection, writer_id: str, sequence: int) -> None:
    """Undo `add_loss`."""
    connection.execute(delete(writers).where(writers.c.writer_id == format_loss_id(writer_id, sequence)))
