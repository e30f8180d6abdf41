"""Reads usage from the firm store together with a data directory's logs, and moves those into the store."""

import itertools
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import TypeVar

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.usage_totals import UsageTotal, merge_totals
from fedrouter.formats.usage import UsageRecord, get_month
from fedrouter.integrations.usage.bounds import bound_record
from fedrouter.integrations.usage.call_log import open_logs
from fedrouter.integrations.usage.joining import list_joining_gaps, move_lone_usage, open_lone_store
from fedrouter.integrations.usage.migration import migrate_records, read_earlier_records
from fedrouter.integrations.usage.shipping import ship_log

PageT = TypeVar("PageT")


def move_earlier_usage(store: FirmStore, data_directory: Path) -> Iterator[None]:
    """Move what the directory has from an earlier release, or from before it joined `store`, a step at a time."""
    return itertools.chain(migrate_records(store, data_directory), move_lone_usage(store, data_directory))


def ship_logs(store: FirmStore, data_directory: Path) -> None:
    """Afterwards the store has every finished call of `data_directory`."""
    for _ in move_earlier_usage(store, data_directory):
        pass
    with open_logs(data_directory) as logs:
        for files in logs:
            ship_log(store, files)


def read_totals(
    store: FirmStore, data_directory: Path | None, periods: Collection[str] | None,
    convert_page: Callable[[list[UsageTotal]], PageT],
) -> list[PageT]:  # fmt: skip
    """Apart from converting the files of release 0.3, this writes nothing, so it works on a full disk."""
    for _ in migrate_records(store, data_directory) if data_directory else ():
        pass
    return store.run(usage.select_totals, periods, read_logged_records(data_directory), convert_page)


def list_totals(store: FirmStore, data_directory: Path | None, periods: Collection[str] | None) -> list[UsageTotal]:
    return merge_totals(itertools.chain.from_iterable(read_totals(store, data_directory, periods, list)))


def list_gaps(store: FirmStore, data_directory: Path | None, month: str, is_unbounded: bool = False) -> list[usage.Gap]:
    """A writer whose whole log is in `data_directory` is none."""
    with open_logs(data_directory) as logs:
        loss_times = {files.writer_id: files.get_loss_time() for files in logs}
    gaps = [gap for gap in store.run(usage.list_gaps, month, is_unbounded) if gap.writer_id not in loss_times]
    for writer_id, loss_time in loss_times.items():
        if loss_time is not None and (is_unbounded or get_month(loss_time) <= month):
            gaps.append(usage.Gap(writer_id, "", int(loss_time), 0.0))
    return gaps + list_joining_gaps(store, data_directory)


def find_records(
    store: FirmStore, data_directory: Path | None, decision_ids: Collection[str]
) -> dict[str, UsageRecord]:
    """Leave out the calls that reached no provider. This reads the logs only if the store lacks a record."""
    records = store.run(usage.find_records, decision_ids)
    if missing_ids := set(decision_ids).difference(record.decision_id for record in records):
        with open_lone_store(store, data_directory) as lone_store:
            records += lone_store.run(usage.find_records, missing_ids) if lone_store else []
        earlier_records = read_earlier_records(data_directory) if data_directory else ()
        local_records = itertools.chain(earlier_records, read_logged_records(data_directory))
        records += [record for record in local_records if record.decision_id in missing_ids]
        if missing_ids := missing_ids.difference(record.decision_id for record in records):
            records += store.run(usage.find_records, missing_ids)  # They may have left a log meanwhile.
    records_by_id = {record.decision_id: record for record in reversed(records)}
    return {key: record for key, record in records_by_id.items() if record.outcome != "unsent"}


def has_answer_record(store: FirmStore, data_directory: Path | None, decision_id: str) -> bool:
    """This changes no file."""
    record_ids, records = {decision_id, f"{decision_id}-all"}, read_logged_records(data_directory)
    earlier_records = read_earlier_records(data_directory) if data_directory else ()
    if store.is_shared or (data_directory and (data_directory / STORE_FILE_NAME).exists()):
        records += store.run(usage.find_records, record_ids)
    return any(
        record.decision_id in record_ids and record.outcome == "answer"
        for record in itertools.chain(records, earlier_records)
    )


def read_logged_records(data_directory: Path | None) -> list[UsageRecord]:
    """A dead writer's open calls are among them."""
    with open_logs(data_directory) as logs:
        entries = [entry for files in logs for entry in files.read_entries() if files.is_dead or not entry.is_open]
    return [bound_record(entry.record) for entry in entries if entry.record is not None]
