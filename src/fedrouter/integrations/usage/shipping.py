"""Copies a writer's local log to the firm store."""

import itertools
import logging
from collections.abc import Collection

from msgspec.structs import replace

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore, RejectedValueError
from fedrouter.integrations.usage.bounds import COUNT_NAMES, bound_record, bound_turn
from fedrouter.integrations.usage.call_log import LogEntry, WriterFiles
from fedrouter.router.shared_store.sent_usage import SentBatch, SentUsage

# Per transaction.
MAX_BATCH_SIZE = 2000

_logger = logging.getLogger(__name__)


def create_batch(writer_id: str, entries: Collection[LogEntry]) -> usage.Batch:
    records = [entry.record for entry in entries if entry.record is not None]
    return usage.Batch(writer_id, records, [turn for entry in entries for turn in entry.turns])


def add_batch(store: FirmStore, batch: usage.Batch) -> None:
    """A record that the store rejects must not hold up the others, so it is stored without what may be the cause."""
    try:
        store.run(usage.add_batch, batch)
    except RejectedValueError as error:
        if len(batch.records) + len(batch.turns) > 1:
            for start in (0, 1):
                add_batch(store, batch._replace(records=batch.records[start::2], turns=batch.turns[1 - start :: 2]))
            return
        _logger.warning("a usage entry is stored without some of its values", extra={"error": str(error)})
        records = [replace(record, **dict.fromkeys(COUNT_NAMES, 0), is_estimate=True) for record in batch.records]
        try:
            store.run(usage.add_batch, usage.Batch(batch.writer_id, records, ()))
        except RejectedValueError:
            records = [replace(record, client="", matter="", user="") for record in records]
            store.run(usage.add_batch, usage.Batch(batch.writer_id, records, ()))


def ship_log(store: FirmStore, files: WriterFiles) -> None:
    """Give the store what it lacks of a log. A dead writer's open calls count at their estimates, and its log goes.

    A log that is older than what the store knows of it has been restored. Its writer stays a gap.
    """
    sequence, is_closed = store.run(usage.get_writer_state, files.writer_id)

    def is_missing(entry: LogEntry) -> bool:
        return files.is_dead and files.last_sequence >= sequence if entry.is_open else entry.sequence > sequence

    entries = filter(is_missing, () if is_closed else files.read_entries())
    sent_usage = SentUsage(files.data_directory)
    while batch := list(itertools.islice(entries, MAX_BATCH_SIZE)):
        writer_id, records, turns = create_batch(files.writer_id, batch)
        # Release 0.4 logged any value.
        records = list(map(bound_record, records))
        add_batch(store, usage.Batch(writer_id, records, list(map(bound_turn, turns))))
        if store.is_shared and records:
            sent_usage.append_batch(SentBatch(writer_id, records))
    if (loss_time := files.get_loss_time()) is not None:
        store.run(usage.add_loss, files.writer_id, "", 0, loss_time)
    if files.is_dead:
        files.marker_path.unlink(missing_ok=True)
        if files.last_sequence >= sequence:
            store.run(usage.close_writer, files.writer_id)
        files.delete_files()
