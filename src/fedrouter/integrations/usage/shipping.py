"""Copies a writer's local log to the firm store."""

import itertools
from collections.abc import Collection

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.integrations.usage.call_log import LogEntry, WriterFiles

# Per transaction.
MAX_BATCH_SIZE = 2000


def create_batch(writer_id: str, entries: Collection[LogEntry]) -> usage.Batch:
    records = [entry.record for entry in entries if entry.record is not None]
    return usage.Batch(writer_id, records, [turn for entry in entries for turn in entry.turns])


def ship_log(store: FirmStore, files: WriterFiles) -> None:
    """Give the store what it lacks of a log. A dead writer's open calls count at their estimates, and its log goes.

    A log that is older than what the store knows of it has been restored. Its writer stays a gap.
    """
    sequence, is_closed = store.run(usage.get_writer_state, files.writer_id)

    def is_missing(entry: LogEntry) -> bool:
        return files.is_dead and files.last_sequence >= sequence if entry.is_open else entry.sequence > sequence

    entries = filter(is_missing, () if is_closed else files.read_entries())
    while batch := list(itertools.islice(entries, MAX_BATCH_SIZE)):
        store.run(usage.add_batch, create_batch(files.writer_id, batch))
    if files.is_dead:
        files.marker_path.unlink(missing_ok=True)
        if files.last_sequence >= sequence:
            store.run(usage.close_writer, files.writer_id)
        files.delete_files()
