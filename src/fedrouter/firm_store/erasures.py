"""The firm's erasure log. Entries are never changed or removed, so copies merge by appending."""

from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import replace
from sqlalchemy import Column, Connection, LargeBinary, Table, Text, func, null, select

from fedrouter.firm_store import bulk
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, create_insert
from fedrouter.formats.erasure_log import ErasableStore, ErasureEntry, list_link_entries, merge_entries

TOPIC = Topic("erasures")

_entries = Table(
    "erasures",
    TOPIC.metadata,
    Column("erasure_id", Text, primary_key=True),
    Column("entry", LargeBinary, nullable=False),
    # The entry's `packed_texts`, which are most of its size, and which most readers do not need.
    Column("texts", LargeBinary),
)
# The entries that every topic has applied to the rows that it held.
_completions = Table("erasure_completions", TOPIC.metadata, Column("erasure_id", Text, primary_key=True))


@TOPIC.procedure("read")
def count_erasures(connection: Connection) -> int:
    """The count identifies the log's state.

    A procedure that inserts erasable rows filters them by the entries of this count, under its own topic's lock. That
    topic's redaction takes the exclusive lock, so it sees every row that was filtered by an earlier count.
    """
    return connection.execute(select(func.count()).select_from(_entries)).scalar_one()


@TOPIC.procedure("read")
def count_incomplete_erasures(connection: Connection) -> int:
    completed_count = connection.execute(select(func.count()).select_from(_completions)).scalar_one()
    return count_erasures(connection) - completed_count


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def load_erasures(
    connection: Connection, is_incomplete: bool = False, known_ids: Collection[str] = (), needs_texts: bool = True
) -> list[ErasureEntry]:
    """Without `needs_texts`, an entry may have another ID than in the log, and must not be saved."""
    statement = select(_entries.c.entry, _entries.c.texts if needs_texts else null())
    statement = statement.where(~bulk.is_in(connection, _entries.c.erasure_id, known_ids))
    if is_incomplete:
        statement = statement.where(_entries.c.erasure_id.not_in(select(_completions.c.erasure_id)))
    return [
        replace(msgspec.json.decode(content, type=ErasureEntry), packed_texts=texts or b"")
        for content, texts in connection.execute(statement)
    ]


@TOPIC.procedure("read")
def list_erasure_ids(connection: Connection) -> set[str]:
    return set(connection.scalars(select(_entries.c.erasure_id)))


@TOPIC.procedure("read")
def find_missing_ids(connection: Connection, erasure_ids: Collection[str]) -> set[str]:
    return set(erasure_ids) - list_erasure_ids(connection)


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_erasures(connection: Connection, entries: Collection[ErasureEntry]) -> None:
    for entry in entries:
        content = msgspec.json.encode(replace(entry, packed_texts=b""))
        row = {"erasure_id": entry.erasure_id, "entry": content, "texts": entry.packed_texts}
        connection.execute(create_insert(connection, _entries).on_conflict_do_nothing(), row)


@TOPIC.procedure("exclusive")
def complete_erasures(connection: Connection, erasure_ids: Collection[str]) -> None:
    rows = [{"erasure_id": erasure_id} for erasure_id in erasure_ids]
    connection.execute(create_insert(connection, _completions).on_conflict_do_nothing(), rows)


def save_erasures(store: FirmStore, entries: Collection[ErasureEntry]) -> None:
    """Add those of `entries` that the store lacks. A large entry's ID takes seconds, so no transaction computes it."""
    if entries and (missing_ids := store.run(find_missing_ids, [entry.erasure_id for entry in entries])):
        store.run(add_erasures, [entry for entry in entries if entry.erasure_id in missing_ids])


def apply_stored_erasures(
    store: FirmStore, entries: Sequence[ErasureEntry], erasable_stores: Sequence[ErasableStore]
) -> None:
    """Apply `entries`, which the log has, to `erasable_stores`, which are all that `store` holds."""
    # Redaction destroys the links to further decisions, so they become entries first.
    save_erasures(store, link_entries := list_link_entries(entries, erasable_stores))
    entries = [*entries, *link_entries]
    merged_entry = merge_entries(entries)
    for erasable_store in erasable_stores if merged_entry.has_records() else ():
        erasable_store.redact_records(merged_entry)
    store.run(complete_erasures, [entry.erasure_id for entry in entries])
