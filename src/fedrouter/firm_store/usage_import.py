"""Adds the usage of another database to the firm store, once."""

from typing import NamedTuple

import msgspec
from sqlalchemy import Connection, delete, select

from fedrouter.firm_store import conversations, usage
from fedrouter.firm_store.erasure_filter import get_erased_set
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS
from fedrouter.firm_store.usage import TOPIC, records, writers
from fedrouter.firm_store.usage_totals import UsageTotal, merge_totals
from fedrouter.formats.identifiers import parse_labels
from fedrouter.formats.pricing import Prices
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.usage import Turn

WRITER_ID = "imported"
_TIMEOUT_SECONDS = 10 * LONG_TIMEOUT_SECONDS


class Export(NamedTuple):
    """`last_ids` has the ID of the latest record, if there is any."""

    totals: list[UsageTotal]
    last_ids: list[str]
    prices: dict[str, Prices]
    budget_state: str | None


@TOPIC.procedure("exclusive", _TIMEOUT_SECONDS)
def import_totals(connection: Connection, export: Export) -> None:
    """An earlier backup of an imported database is recognized by its latest record."""
    marker = "import " + compute_digest(msgspec.json.encode([export.totals, export.last_ids]))
    if usage.get_document(connection, marker) or usage.find_records(connection, export.last_ids):
        return
    usage.set_document(connection, marker, "true")
    erased_set = get_erased_set(connection)
    totals = merge_totals(
        total.remove_labels()
        if erased_set and erased_set.has_labels(parse_labels(total.client, total.matter))
        else total
        for total in export.totals
    )
    usage.add_totals(connection, totals)
    usage.add_spend(connection, WRITER_ID, totals)
    usage.update_prices(connection, export.prices | usage.get_prices(connection))
    if export.budget_state and usage.get_budget_state(connection) is None:
        usage.set_document(connection, usage.BUDGET_DOCUMENT_NAME, export.budget_state)


@TOPIC.procedure("read", _TIMEOUT_SECONDS)
def export_totals(connection: Connection) -> Export:
    last_id = select(records.c.decision_id).order_by(records.c.time.desc(), records.c.decision_id.desc()).limit(1)
    return Export(
        usage.list_totals(connection, None), list(connection.scalars(last_id)), usage.get_prices(connection),
        usage.get_budget_state(connection),
    )  # fmt: skip


@TOPIC.procedure("read", _TIMEOUT_SECONDS)
def export_turns(connection: Connection) -> list[Turn]:
    return [Turn(*row) for row in connection.execute(select(conversations.turns))]


@TOPIC.procedure("read")
def has_usage(connection: Connection) -> bool:
    return any(connection.execute(select(table).limit(1)).first() for table in (usage.totals, writers))


@TOPIC.procedure("read")
def has_writer(connection: Connection, writer_id: str) -> bool:
    return connection.execute(select(writers).where(writers.c.writer_id == writer_id)).first() is not None


@TOPIC.procedure("exclusive", _TIMEOUT_SECONDS)
def delete_usage(connection: Connection) -> None:
    for table in (*TOPIC.metadata.sorted_tables, conversations.turns):
        connection.execute(delete(table).execution_options(is_erasure=True))
