"""Copies a writer's local log to the firm store."""

import functools
import itertools
import logging
from collections.abc import Collection, Sequence
from pathlib import Path

from msgspec.structs import replace

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore, RejectedValueError
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.bounds import COUNT_NAMES, bound_record, bound_turn
from fedrouter.integrations.usage.call_log import LogEntry, WriterFiles
from fedrouter.router.shared_store.sent_log import has_follower
from fedrouter.router.shared_store.sent_usage import SentBatch, SentUsage

# Per transaction.
MAX_BATCH_SIZE = 2000

_open_single_stream = functools.cache(SentUsage)
_logger = logging.getLogger(__name__)


def create_batch(writer_id: str, entries: Collection[LogEntry]) -> usage.Batch:
    records = [entry.record for entry in entries if entry.record is not None]
    return usage.Batch(writer_id, records, [turn for entry in entries for turn in entry.turns])


def _create_bounded_batch(writer_id: str, entries: Collection[LogEntry]) -> usage.Batch:
    """Release 0.4 logged any value."""
    _, records, turns = create_batch(writer_id, entries)
    return usage.Batch(writer_id, list(map(bound_record, records)), list(map(bound_turn, turns)))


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


def add_single_batch(store: FirmStore, data_directory: Path, writer_id: str, records: Sequence[UsageRecord]) -> None:
    """For a writer without a log or a heartbeat, which is never a gap."""
    add_batch(store, usage.Batch(writer_id, records, ()))
    if store.is_shared and has_follower(data_directory):
        _open_single_stream(data_directory).append_batch(SentBatch(writer_id, records, is_closed=True))


def ship_log(store: FirmStore, files: WriterFiles) -> None:
    """Give the store what it lacks of a log. A dead writer's open calls count at their estimates, and its log goes.

    A log that is older than what the store knows of it has been restored. Its writer stays a gap.
    """
    sequence, is_closed = store.run(usage.get_writer_state, files.writer_id)

    def is_missing(entry: LogEntry) -> bool:
        return files.is_dead and files.last_sequence >= sequence if entry.is_open else entry.sequence > sequence

    def is_needed(entry: LogEntry) -> bool:
        """A power loss can have taken the end of a dead writer's sent log."""
        return is_missing(entry) or (store.is_shared and files.is_dead and not entry.is_open)

    entries = filter(is_needed, () if is_closed else files.read_entries())
    sent_usage = SentUsage(files.data_directory)
    while page := list(itertools.islice(entries, MAX_BATCH_SIZE)):
        if missing_entries := list(filter(is_missing, page)):
            add_batch(store, _create_bounded_batch(files.writer_id, missing_entries))
        writer_id, records, turns = _create_bounded_batch(files.writer_id, page)
        if store.is_shared and (records or turns):
            sent_usage.append_batch(SentBatch(writer_id, records, turns=turns))
    sent_usage.log.flush_lines()
    if (loss_time := files.get_loss_time()) is not None:
        store.run(usage.add_loss, files.writer_id, "", 0, loss_time)
    if files.is_dead:
        files.marker_path.unlink(missing_ok=True)
        if files.last_sequence >= sequence:
            store.run(usage.close_writer, files.writer_id)
        files.delete_files()
