"""Moves the usage of a lone node's SQLite store into the shared store that the node has joined.

The totals move first, so that a budget applies while the records follow. Each step of a function here is one short
transaction, and any process can continue after it. See journal/bug-large-usage-history-cannot-join.md.
"""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from fedrouter.errors import RetryLaterError
from fedrouter.firm_store import conversations, usage, usage_import
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.membership import is_member
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.files import create_private_directory, lock_directory
from fedrouter.integrations.usage.bounds import bound_record, bound_total, bound_turn
from fedrouter.integrations.usage.call_log import DIRECTORY_NAME, open_logs
from fedrouter.integrations.usage.shipping import MAX_BATCH_SIZE, ship_log
from fedrouter.router.shared_store.sent_usage import ImportedTotals, SentBatch, SentUsage

# It takes a cursor, which is empty at first, and also returns the next one or None.
PageReader = Callable[[str], tuple[list[UsageTotal], str | None]]


@contextlib.contextmanager
def open_lone_store(store: FirmStore, data_directory: Path | None) -> Iterator[FirmStore | None]:
    """Yield the directory's own store while it has usage that the shared `store` may lack."""
    if not (store.is_shared and data_directory and (data_directory / STORE_FILE_NAME).exists()):
        yield None
        return
    with FirmStore(None, data_directory, is_migration=True) as lone_store:
        yield lone_store if lone_store.run(usage_import.has_usage) else None


def has_lone_usage(store: FirmStore, data_directory: Path) -> bool:
    with open_lone_store(store, data_directory) as lone_store:
        return lone_store is not None


def list_joining_gaps(store: FirmStore, data_directory: Path | None) -> list[usage.Gap]:
    """The store knows the imports that have begun. Only the directory shows one that has not."""
    with open_lone_store(store, data_directory) as lone_store:
        source = lone_store.run(usage_import.describe_source) if lone_store else None
    return store.run(usage_import.list_import_gaps, source)


def import_totals(store: FirmStore, source: usage_import.Source, node: str, read_page: PageReader) -> Iterator[None]:
    cursor = store.run(usage_import.start_import, source, node)
    while cursor is not None:
        page, next_cursor = read_page(cursor)
        cursor = store.run(usage_import.import_page, source, cursor, list(map(bound_total, page)), next_cursor)
        yield


def finish_import(
    store: FirmStore, data_directory: Path, source: usage_import.Source, read_page: PageReader,
    batches: Iterable[usage.Batch],
) -> Iterator[None]:  # fmt: skip
    """Add the records and turns after `import_totals`. Then the source may go, because the sent log has a copy.

    The totals come last in that copy, so its size limit drops them last.
    """
    sent_usage, has_totals = SentUsage(data_directory), store.is_shared and store.run(usage_import.has_import, source)
    for writer_id, records, turns in batches:
        if records := list(map(bound_record, records)):
            store.run(usage.insert_records, records)
        if turns := list(map(bound_turn, turns)):
            store.run(conversations.add_turns, turns)
        if store.is_shared:
            sent_usage.append_batch(SentBatch(writer_id, records, turns=turns, is_imported=True))
        yield
    cursor = "" if has_totals else None
    while cursor is not None:
        page, next_cursor = read_page(cursor)
        totals, cursor = ImportedTotals(source, cursor, list(map(bound_total, page)), next_cursor), next_cursor
        sent_usage.append_batch(SentBatch(usage_import.WRITER_ID, totals=totals))
        yield
    sent_usage.log.flush_lines()


def move_lone_totals(store: FirmStore, data_directory: Path, node: str = "") -> Iterator[None]:
    with open_lone_store(store, data_directory) as lone_store:
        if lone_store is None:
            return
        if not is_member(data_directory):
            raise RetryLaterError("the node has not joined the firm store yet, so its usage stays in its directory")
        # Only that store shows which of its writers' records it holds.
        with open_logs(data_directory) as logs:
            for files in logs:
                if files.is_dead and lone_store.run(usage_import.has_writer, files.writer_id):
                    ship_log(lone_store, files)
        source = lone_store.run(usage_import.describe_source)
        yield from import_totals(store, source, node, functools.partial(_read_lone_totals, lone_store))


def move_lone_usage(store: FirmStore, data_directory: Path) -> Iterator[None]:
    """Move everything, and delete the source."""
    if not has_lone_usage(store, data_directory):
        return
    yield from move_lone_totals(store, data_directory)
    with (
        lock_directory(create_private_directory(data_directory / DIRECTORY_NAME)),  # One worker copies the records.
        open_lone_store(store, data_directory) as lone_store,
    ):
        if lone_store is None:
            return
        source, read_page = (
            lone_store.run(usage_import.describe_source),
            functools.partial(_read_lone_totals, lone_store),
        )
        yield from finish_import(store, data_directory, source, read_page, _read_lone_batches(lone_store))
        lone_store.run(usage_import.delete_usage)


def _read_lone_totals(lone_store: FirmStore, cursor: str) -> tuple[list[UsageTotal], str | None]:
    return lone_store.run(usage_import.export_totals, cursor, MAX_BATCH_SIZE)


def _read_lone_batches(lone_store: FirmStore) -> Iterator[usage.Batch]:
    last_id, last_key = "", None
    while records := lone_store.run(usage.list_records, last_id, MAX_BATCH_SIZE):
        last_id = records[-1].decision_id
        yield usage.Batch(usage_import.WRITER_ID, records, ())
    while turns := lone_store.run(usage_import.export_turns, last_key, MAX_BATCH_SIZE):
        last_key = turns[-1].key
        yield usage.Batch(usage_import.WRITER_ID, (), turns)
