"""Adds the usage of another database to the firm store, once, a page of totals at a time."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from sqlalchemy import Connection, delete, func, select, true

from fedrouter.firm_store import conversations, usage
from fedrouter.firm_store.erasure_filter import get_erased_set
from fedrouter.firm_store.schema import get_store_id
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, STORE_TIME
from fedrouter.firm_store.usage import TOPIC, documents, records, totals, writers
from fedrouter.firm_store.usage_totals import UsageTotal, merge_totals
from fedrouter.formats.pricing import Prices
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.usage import Turn

WRITER_ID = "imported"
_TIMEOUT_SECONDS = 10 * LONG_TIMEOUT_SECONDS
# An import has a document with this prefix. It holds a `_Progress`, and at the end _COMPLETE.
_PREFIX, _COMPLETE = "import ", "true"


class Source(NamedTuple):
    """`digest` identifies its content. `last_ids` has the ID of the latest record, if there is any."""

    digest: str
    last_ids: list[str]
    prices: dict[str, Prices]
    budget_state: str | None


class _Progress(msgspec.Struct):
    """The store has the source's totals up to `cursor`."""

    node: str
    start_time: int
    cursor: str = ""


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def start_import(connection: Connection, source: Source, node: str) -> str | None:
    """Return the cursor, or None once the store has all totals. It knows an earlier backup by its latest record."""
    if (content := usage.get_document(connection, name := _PREFIX + source.digest)) is not None:
        return None if content == _COMPLETE else msgspec.json.decode(content, type=_Progress).cursor
    if usage.find_records(connection, source.last_ids):
        return None
    progress = _Progress(node, connection.execute(select(STORE_TIME)).scalar_one())
    usage.set_document(connection, name, msgspec.json.encode(progress).decode())
    usage.update_prices(connection, source.prices | usage.get_prices(connection))
    if source.budget_state and usage.get_budget_state(connection) is None:
        usage.set_document(connection, usage.BUDGET_DOCUMENT_NAME, source.budget_state)
    return progress.cursor


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def import_page(
    connection: Connection, source: Source, cursor: str, page: Sequence[UsageTotal], next_cursor: str | None
) -> str | None:
    """Add `page` unless the import is no longer at `cursor`. Return the cursor, as `start_import` does."""
    is_named = documents.c.name == (name := _PREFIX + source.digest)
    content = connection.execute(select(documents.c.content).where(is_named).with_for_update()).scalar_one()
    if content == _COMPLETE:
        return None
    if (progress := msgspec.json.decode(content, type=_Progress)).cursor != cursor:
        return progress.cursor
    erased_set = get_erased_set(connection)
    page = merge_totals(total.remove_erased_labels(erased_set) if erased_set else total for total in page)
    usage.add_spend(connection, WRITER_ID, page)
    usage.add_totals(connection, page)
    progress.cursor = next_cursor or ""
    usage.set_document(connection, name, _COMPLETE if next_cursor is None else msgspec.json.encode(progress).decode())
    return next_cursor


@TOPIC.procedure("read")
def has_import(connection: Connection, source: Source) -> bool:
    """Return False if the store has the totals of `source` only through a later state of the same database."""
    return usage.get_document(connection, _PREFIX + source.digest) is not None


@TOPIC.procedure("read")
def list_import_gaps(connection: Connection, source: Source | None) -> list[usage.Gap]:
    """List the incomplete imports, and that of `source` if it has not begun."""
    is_incomplete = documents.c.name.startswith(_PREFIX) & (documents.c.content != _COMPLETE)
    contents = connection.scalars(select(documents.c.content).where(is_incomplete))
    entries = [msgspec.json.decode(content, type=_Progress) for content in contents]
    if source and not (
        usage.get_document(connection, _PREFIX + source.digest) or usage.find_records(connection, source.last_ids)
    ):
        entries.append(_Progress("", connection.execute(select(STORE_TIME)).scalar_one()))
    return [usage.Gap(WRITER_ID, entry.node, entry.start_time, 0.0) for entry in entries]


@TOPIC.procedure("read", _TIMEOUT_SECONDS)
def describe_source(connection: Connection) -> Source:
    last_id = select(records.c.decision_id).order_by(records.c.time.desc(), records.c.decision_id.desc()).limit(1)
    last_ids, call_count = list(connection.scalars(last_id)), connection.scalar(select(func.sum(totals.c.call_count)))
    digest = compute_digest(msgspec.json.encode([get_store_id(connection), last_ids, call_count]))
    return Source(digest, last_ids, usage.get_prices(connection), usage.get_budget_state(connection))


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def export_totals(connection: Connection, cursor: str, max_count: int) -> tuple[list[UsageTotal], str | None]:
    """Return the next page, and its cursor unless it is the last."""
    statement = select(totals).where(totals.c.total_id > cursor).order_by(totals.c.total_id).limit(max_count)
    rows = connection.execute(statement).all()
    return merge_totals(UsageTotal(*row[1:]) for row in rows), rows[-1][0] if len(rows) == max_count else None


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def export_turns(connection: Connection, after_key: int | None, max_count: int) -> list[Turn]:
    key = conversations.turns.c.key
    statement = select(conversations.turns).where(true() if after_key is None else key > after_key)
    return [Turn(*row) for row in connection.execute(statement.order_by(key).limit(max_count))]


@TOPIC.procedure("read")
def has_usage(connection: Connection) -> bool:
    return any(connection.execute(select(table).limit(1)).first() for table in (totals, writers))


@TOPIC.procedure("read")
def has_writer(connection: Connection, writer_id: str) -> bool:
    return connection.execute(select(writers).where(writers.c.writer_id == writer_id)).first() is not None


@TOPIC.procedure("exclusive", _TIMEOUT_SECONDS)
def delete_usage(connection: Connection) -> None:
    for table in (*TOPIC.metadata.sorted_tables, conversations.turns):
        connection.execute(delete(table).execution_options(is_erasure=True))
