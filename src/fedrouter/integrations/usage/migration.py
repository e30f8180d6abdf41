"""Moves the usage in the files of releases 0.3.0 to 0.3.4 into the firm store.

The totals move first, so that a budget applies while the records follow. A generator yields after each transaction.
"""

import contextlib
import sqlite3
import time
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fedrouter.errors import RetryLaterError
from fedrouter.firm_store import conversations, usage, usage_import
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage_totals import SUM_NAMES, UsageTotal, merge_totals
from fedrouter.formats.files import create_private_directory, lock_directory
from fedrouter.formats.pricing import Prices
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.usage import Turn, UsageRecord
from fedrouter.integrations.rules.shared_map import compute_key
from fedrouter.integrations.usage.bounds import bound_record
from fedrouter.integrations.usage.call_log import DIRECTORY_NAME, list_directories
from fedrouter.integrations.usage.joining import PageReader, finish_import, import_totals
from fedrouter.integrations.usage.shipping import add_single_batch
from fedrouter.router.state.release_lock import check_release

_DATABASE_NAME, _CONVERSATIONS_NAME = "usage.sqlite3", "conversations.v1"
_OVERHEAD_SUFFIX = " overhead"
_PAGE_ROW_COUNT = 2000
_LOCK_TIMEOUT_SECONDS = 30.0


class _CallStart(msgspec.Struct, tag="start"):
    estimate: UsageRecord


class _CallEnd(msgspec.Struct, tag="end"):
    decision_id: str


def has_earlier_files(data_directory: Path) -> bool:
    return (data_directory / DIRECTORY_NAME / _DATABASE_NAME).exists() or bool(_list_spools(data_directory))


def migrate_spend(store: FirmStore, data_directory: Path, node: str = "") -> Iterator[None]:
    with _connect_database(data_directory) as connection:
        records = _read_spools(_list_spools(data_directory))
        if connection is not None:
            source, read_page = _read_database(connection)
            yield from import_totals(store, source, node, read_page)
            statement = "SELECT 1 FROM requests WHERE decision_id = ?"
            records = [entry for entry in records if not connection.execute(statement, (entry.decision_id,)).fetchone()]
    for start in range(0, len(records), _PAGE_ROW_COUNT):
        add_single_batch(store, data_directory, usage_import.WRITER_ID, records[start : start + _PAGE_ROW_COUNT])
        yield


def migrate_records(store: FirmStore, data_directory: Path) -> Iterator[None]:
    """Move everything, and delete the source. A running process of that release would lose its later records."""
    if not has_earlier_files(data_directory):
        return
    check_release(data_directory)
    yield from migrate_spend(store, data_directory)
    with lock_directory(directory := create_private_directory(data_directory / DIRECTORY_NAME)):
        with _connect_database(data_directory) as connection:
            if connection is not None:
                batches = (usage.Batch(usage_import.WRITER_ID, records, ()) for records in _read_pages(connection))
                yield from finish_import(store, data_directory, *_read_database(connection), batches)
        # Only the database shows which spooled records it holds, so it goes last.
        for path in (*_list_spools(data_directory), *directory.glob("spend-snapshot.*"), directory / _DATABASE_NAME):
            path.unlink(missing_ok=True)


def read_earlier_records(data_directory: Path) -> Iterator[UsageRecord]:
    """This changes no file."""
    yield from _read_spools(_list_spools(data_directory))
    with _connect_database(data_directory) as connection:
        for records in _read_pages(connection):
            yield from records


def migrate_conversations(store: FirmStore, data_directory: Path, models: Collection[str]) -> None:
    """An entry of the hash table has a check word, a hash of the model beside a token count, and a time."""
    with contextlib.suppress(FileNotFoundError):
        content = (path := data_directory / _CONVERSATIONS_NAME).read_bytes()
        words = np.frombuffer(content, "<u8", len(content) // 24 * 3).reshape(-1, 3)
        words = words[words[:, 2] > 0]
        models_by_hash = {compute_key(model) % 2**32: model for model in models}
        keys, expiry_time = (
            np.bitwise_xor.reduce(words, axis=1).view(np.int64),
            int(time.time()) + usage.RETENTION_SECONDS,
        )
        turns = [
            Turn(key, models_by_hash[value >> 32], value % 2**32, 0, time_ms / 1000, expiry_time)
            for key, (_, value, time_ms) in zip(keys.tolist(), words.tolist(), strict=True)
            if value >> 32 in models_by_hash
        ]
        for start in range(0, len(turns), _PAGE_ROW_COUNT):
            store.run(conversations.add_turns, turns[start : start + _PAGE_ROW_COUNT])
        path.unlink()


@contextlib.contextmanager
def _connect_database(data_directory: Path) -> Iterator[sqlite3.Connection | None]:
    """A full disk could leave a database without tables."""
    if not (path := data_directory / DIRECTORY_NAME / _DATABASE_NAME).exists():
        yield None
        return
    try:
        uri = f"{path.absolute().as_uri()}?mode=rw"
        with contextlib.closing(sqlite3.connect(uri, _LOCK_TIMEOUT_SECONDS, uri=True)) as connection:
            yield connection if connection.execute("PRAGMA user_version").fetchone()[0] else None
    except sqlite3.Error as error:
        raise RetryLaterError(f"the usage record {path} cannot be migrated: {error}", "usage_failed") from error


def _read_pages(connection: sqlite3.Connection | None) -> Iterator[list[UsageRecord]]:
    rows = connection and connection.execute("SELECT * FROM requests ORDER BY rowid DESC")
    while rows and (page := rows.fetchmany(_PAGE_ROW_COUNT)):
        yield [_convert_record(record) for record in msgspec.convert(page, list[UsageRecord], strict=False)]


def _read_database(connection: sqlite3.Connection) -> tuple[usage_import.Source, PageReader]:
    totals = []
    for month, model, client, matter, *sums in connection.execute("SELECT * FROM totals ORDER BY 1, 2, 3, 4"):
        total = UsageTotal(month, model.removesuffix(_OVERHEAD_SUFFIX), client, matter)
        total = replace(total, **dict(zip(SUM_NAMES, sums, strict=False)))
        totals.append(total if total.model == model else replace(total, outcome="unanswered"))
    documents = dict(connection.execute("SELECT name, content FROM documents"))
    prices = msgspec.json.decode(documents.get("prices", "{}"), type=dict[str, Prices])
    last_ids = [row[0] for row in connection.execute("SELECT decision_id FROM requests ORDER BY rowid DESC LIMIT 1")]
    digest = compute_digest(msgspec.json.encode([totals, last_ids]))

    def read_page(cursor: str) -> tuple[list[UsageTotal], str | None]:
        end = (start := int(cursor or 0)) + _PAGE_ROW_COUNT
        return merge_totals(totals[start:end]), str(end) if end < len(totals) else None

    return usage_import.Source(digest, last_ids, prices, documents.get("budget")), read_page


def _list_spools(data_directory: Path) -> list[Path]:
    return [path for directory in list_directories(data_directory) for path in directory.glob("*.v[12].spool")]


def _read_spools(paths: list[Path]) -> list[UsageRecord]:
    """A call that was left open counts at its estimate."""
    records, estimates, ended_ids = [], dict[str, UsageRecord](), set()
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            for line in path.read_bytes().replace(b"\0", b"\n").splitlines():
                with contextlib.suppress(ValueError):  # A full disk or a power loss can cut a line short.
                    entry = msgspec.json.decode(line, type=UsageRecord if line[:1] == b"[" else _CallStart | _CallEnd)
                    if not isinstance(entry, _CallStart):
                        ended_ids.add(entry.decision_id)
                        records += [entry] if isinstance(entry, UsageRecord) else []
                    elif estimates.setdefault(entry.estimate.decision_id, entry.estimate).model.endswith(
                        _OVERHEAD_SUFFIX
                    ):
                        estimates[entry.estimate.decision_id] = entry.estimate
    records += [estimate for key, estimate in estimates.items() if key not in ended_ids]
    return [_convert_record(record) for record in records]


def _convert_record(record: UsageRecord) -> UsageRecord:
    """The totals do not tell a judge's call from another without an answer, and an erasure needs both to agree."""
    model = record.model.removesuffix(_OVERHEAD_SUFFIX)
    return bound_record(record if model == record.model else replace(record, model=model, outcome="unanswered"))
