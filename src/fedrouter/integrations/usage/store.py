"""The usage record in a data directory's `usage/`.

A process appends each request to its own spool file before the reply ends. About once a second, the spool files move
into one SQLite database. Any process may do that, any number of times, because a decision ID is inserted only once.
Before each commit, it saves a snapshot of the spend, which readers use while the database is locked or damaged.
"""

import contextlib
import io
import sqlite3
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedrouter.errors import InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import hash_identifier, parse_labels
from fedrouter.formats.pricing import Prices
from fedrouter.integrations.shared_memory import find_volatile_path
from fedrouter.integrations.usage.budget import BudgetState, get_month, update_budget_state
from fedrouter.integrations.usage.migration import migrate_database
from fedrouter.integrations.usage.spool import UsageRecord, read_spools
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.state.locks import open_private_file
from fedrouter.router.state.retention_clock import get_retention_time

FORMAT_VERSION = 2
DIRECTORY_NAME = "usage"
# For this long, feedback needs no cost. Monthly totals are kept for good.
RETENTION_SECONDS = 31 * 86_400
# This follows the model of a call that gave no caller an answer. No model name has a space.
OVERHEAD_SUFFIX = " overhead"
LOCK_TIMEOUT_SECONDS = 30.0
# Requests wait for this read.
_READ_TIMEOUT_SECONDS = 0.05
_DATABASE_NAME, _SNAPSHOT_NAME = "usage.sqlite3", "spend-snapshot.v1.json"
_MIN_EXPIRED_ROW_COUNT = 1000
# The plan also changes while no request arrives. Each update is a write to the disk.
_MAX_BUDGET_AGE_SECONDS = 600

_SUM_COLUMNS = ("request_count", "estimated_count", "input_tokens", "cached_tokens", "output_tokens", "cost")
_ADD_TO_TOTALS = "ON CONFLICT DO UPDATE SET " + ", ".join(f"{name} = {name} + excluded.{name}" for name in _SUM_COLUMNS)
_MONTH = "strftime('%Y-%m', new.time, 'unixepoch')"
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS requests (
    decision_id TEXT UNIQUE, time, model, client, matter, input_tokens, cached_tokens, output_tokens, cost, is_estimate,
    cost_source, price_version, price_factor, is_substituted
);
CREATE TABLE IF NOT EXISTS totals (
    month, model, client, matter, {", ".join(_SUM_COLUMNS)}, PRIMARY KEY (month, model, client, matter)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS months (month PRIMARY KEY, request_count, cost) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS documents (name PRIMARY KEY, content) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS add_request AFTER INSERT ON requests BEGIN
    INSERT INTO totals VALUES (
        {_MONTH}, new.model, new.client, new.matter,
        1, new.is_estimate, new.input_tokens, new.cached_tokens, new.output_tokens, new.cost
    ) {_ADD_TO_TOTALS};
    INSERT INTO months VALUES ({_MONTH}, 1, new.cost)
    ON CONFLICT DO UPDATE SET request_count = request_count + 1, cost = cost + new.cost;
END;
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


class Spend(NamedTuple):
    """A month's cost in USD. `open_cost` is the estimate for the calls in progress."""

    recorded_cost: float
    open_cost: float


class _SpendSnapshot(msgspec.Struct, frozen=True):
    """`costs_by_month` includes the spooled records with `decision_ids`, and no other spooled record."""

    costs_by_month: dict[str, float]
    decision_ids: frozenset[str]


class UsageTotal(msgspec.Struct, frozen=True):
    """One month's sums for one model, client and matter."""

    model: str
    client: str
    matter: str
    request_count: int
    estimated_count: int
    input_tokens: int
    cached_tokens: int
    output_tokens: int
    cost: float


_SUM_NEW_COSTS = (
    f"SELECT total(json_extract(value, '$[{UsageRecord.__struct_fields__.index('cost')}]')) FROM json_each(?) "
    "WHERE NOT EXISTS (SELECT 1 FROM requests WHERE decision_id = json_extract(value, '$[0]'))"
)
_HAS_LABELS = "(client, matter) IN (SELECT json_extract(value, '$[0]'), json_extract(value, '$[1]') FROM json_each(?))"
# One statement for all rows: `executemany` would wait for the interpreter's lock after each row.
_INSERT_RECORDS = "INSERT OR IGNORE INTO requests SELECT {} FROM json_each(?)".format(
    ", ".join(f"json_extract(value, '$[{index}]')" for index in range(14))
)


class UsageStore:
    """One transaction, in which the database holds every spooled record."""

    def __init__(self, connection: sqlite3.Connection, data_directory: Path) -> None:
        self._execute, self._data_directory = connection.execute, data_directory
        self._erased_set = open_erasure_log(data_directory).get_erased_set()

    def list_totals(self, month: str) -> list[UsageTotal]:
        return [UsageTotal(*row[1:]) for row in self._execute("SELECT * FROM totals WHERE month = ?", (month,))]

    def get_prices(self) -> dict[str, Prices]:
        return msgspec.json.decode(self._get_document("prices"), type=dict[str, Prices])

    def update_prices(self, prices: Mapping[str, Prices]) -> None:
        self._set_document("prices", {**self.get_prices(), **prices})

    def update_budget(self, budget: float, now: float) -> BudgetState:
        """Advance the controller, whose state all processes share."""
        state, month = msgspec.json.decode(self._get_document("budget"), type=BudgetState), get_month(now)
        row = self._execute("SELECT request_count, cost FROM months WHERE month = ?", (month,)).fetchone()
        request_count, spend = row or (0, 0.0)
        is_stale = now > state.update_time + _MAX_BUDGET_AGE_SECONDS
        if is_stale or (month, request_count, budget) != (state.month, state.request_count, state.budget):
            state = update_budget_state(state, budget, now, request_count, spend)
            self._set_document("budget", state)
        return state

    def count_labeled_requests(self) -> dict[tuple[str, str], int]:
        """Return the number of requests of all months by client and matter."""
        rows = self._execute("SELECT client, matter, sum(request_count) FROM totals GROUP BY 1, 2")
        return {(client, matter): count for client, matter, count in rows if client or matter}

    def list_decision_ids(self, labels: list[tuple[str, str]]) -> list[str]:
        statement = f"SELECT decision_id FROM requests WHERE {_HAS_LABELS}"
        return [row[0] for row in self._execute(statement, (_encode_json(labels),))] if labels else []

    def remove_labels(self, labels: list[tuple[str, str]]) -> None:
        """Move the requests and the totals of these pairs of client and matter to those without labels."""
        sums = ", ".join(f"sum({name})" for name in _SUM_COLUMNS)
        statements = (
            f"UPDATE requests SET client = '', matter = '' WHERE {_HAS_LABELS}",
            f"INSERT INTO totals SELECT month, model, '', '', {sums} FROM totals WHERE {_HAS_LABELS} GROUP BY 1, 2 "
            + _ADD_TO_TOTALS,
            f"DELETE FROM totals WHERE {_HAS_LABELS}",
        )
        for statement in statements if labels else ():
            self._execute(statement, (_encode_json(labels),))

    def remove_request_labels(self, decision_ids: list[str]) -> None:
        """Move these requests to the totals without labels."""
        sums = ("1", "is_estimate", *_SUM_COLUMNS[2:])
        for row in zip(decision_ids):
            for values in (("'', ''", *sums), ("client, matter", *(f"-{name}" for name in sums))):
                selection = f"SELECT {_MONTH}, model, {', '.join(values)} FROM requests AS new WHERE decision_id = ?"
                self._execute(f"INSERT INTO totals {selection} {_ADD_TO_TOTALS}", row)
            self._execute("UPDATE requests SET client = '', matter = '' WHERE decision_id = ?", row)
        self._execute("DELETE FROM totals WHERE request_count = 0")

    def insert_records(self, records: list[UsageRecord]) -> None:
        """Also delete expired requests, at a higher rate than new ones arrive."""
        if self._erased_set:
            records = [remove_erased_labels(record, self._erased_set) for record in records]
        self._execute(_INSERT_RECORDS, (_encode_json(records),))
        self.delete_expired_requests(records[0].time, 2 * len(records))

    def delete_expired_requests(self, now: float, extra_count: int = 0) -> int:
        """Delete a bounded number of the oldest rows, so that the transaction stays short. Return their count."""
        expiry_time = min(now, get_retention_time(self._data_directory)) - RETENTION_SECONDS
        # The range skips the rows of a clock that was ahead, which would otherwise keep all later rows.
        first_row = "SELECT rowid FROM requests WHERE time <= ? ORDER BY rowid LIMIT 1"
        return self._execute(
            f"DELETE FROM requests WHERE rowid < ({first_row}) + ? AND time < ?",
            (now, extra_count + _MIN_EXPIRED_ROW_COUNT, expiry_time),
        ).rowcount

    def _get_document(self, name: str) -> str:
        row = self._execute("SELECT content FROM documents WHERE name = ?", (name,)).fetchone()
        return str(row[0]) if row else "{}"

    def _set_document(self, name: str, value: object) -> None:
        if (content := _encode_json(value)) != self._get_document(name):
            self._execute("REPLACE INTO documents VALUES (?, ?)", (name, content))


@contextlib.contextmanager
def open_usage_store(
    data_directory: PathLike, is_read_only: bool = False, timeout_seconds: float = LOCK_TIMEOUT_SECONDS
) -> Iterator[UsageStore]:
    """Move the spooled records into the database, run the block, and commit durably.

    With `is_read_only`, the transaction stays in memory and is discarded, so it needs no disk space.
    """
    with _connect_database(data_directory, timeout_seconds) as connection:
        if is_read_only:
            connection.executescript("PRAGMA cache_spill=OFF; PRAGMA journal_mode=MEMORY; PRAGMA temp_store=MEMORY")
        connection.execute("BEGIN IMMEDIATE")
        migrate_database(connection)
        store = UsageStore(connection, Path(data_directory))
        if (content := read_spools(list_spool_directories(data_directory))).records:
            store.insert_records(content.records)
        yield store
        if is_read_only:
            return
        costs_by_month = dict(connection.execute("SELECT month, cost FROM months").fetchall())
        snapshot = _SpendSnapshot(costs_by_month, frozenset(record.decision_id for record in content.records))
        is_saved = _save_snapshot(snapshot_path := Path(data_directory, DIRECTORY_NAME, _SNAPSHOT_NAME), snapshot)
        connection.commit()
        if not is_saved:  # The earlier snapshot is valid only until a spool file is deleted.
            snapshot_path.unlink(missing_ok=True)
        for path in content.orphaned_paths:
            path.unlink(missing_ok=True)


def read_spend(data_directory: PathLike, now: float) -> Spend:
    """Return the spend of the month of `now`. This writes nothing, so it works on a full disk."""
    try:
        return _read_database_spend(data_directory, get_month(now))
    except (NotFoundError, RetryLaterError):
        with contextlib.suppress(OSError, ValueError):
            return _read_snapshot_spend(data_directory, get_month(now))
        raise


def _read_snapshot_spend(data_directory: PathLike, month: str) -> Spend:
    path = Path(data_directory, DIRECTORY_NAME, _SNAPSHOT_NAME)
    while True:
        snapshot, content = _load_snapshot(path), read_spools(list_spool_directories(data_directory))
        if _load_snapshot(path) == snapshot:  # Otherwise a spool file that it lacks may have been deleted.
            break
    costs = {record.decision_id: record.cost for record in content.records if get_month(record.time) == month}
    return Spend(
        snapshot.costs_by_month.get(month, 0.0) + sum(costs[key] for key in costs if key not in snapshot.decision_ids),
        sum(call.cost for call in content.open_calls if call.decision_id not in snapshot.decision_ids),
    )


def _load_snapshot(path: Path) -> _SpendSnapshot:
    """On a full disk, the database may never have been created. Then the spool files hold all records."""
    database_path = path.with_name(_DATABASE_NAME)
    if not path.exists() and not (database_path.exists() and database_path.stat().st_size):
        return _SpendSnapshot({}, frozenset())
    return msgspec.json.decode(path.read_bytes(), type=_SpendSnapshot)


def _save_snapshot(path: Path, snapshot: _SpendSnapshot) -> bool:
    """Call this with the database's write lock. The file is not flushed, because each transaction restores it."""
    content, temporary_path = msgspec.json.encode(snapshot, order="deterministic"), path.with_suffix(".tmp")
    try:
        if not path.exists() or path.read_bytes() != content:
            with io.BufferedWriter(open_private_file(temporary_path)) as file:
                file.write(content)
                file.truncate()
            temporary_path.replace(path)
    except OSError:
        return False
    return True


def _read_database_spend(data_directory: PathLike, month: str) -> Spend:
    with _connect_database(data_directory, _READ_TIMEOUT_SECONDS) as connection:
        content = read_spools(list_spool_directories(data_directory))
        records = {record.decision_id: record for record in content.records if get_month(record.time) == month}
        groups = (_encode_json(entries) for entries in (list(records.values()), content.open_calls))
        statement = f"SELECT (SELECT total(cost) FROM months WHERE month = ?) + ({_SUM_NEW_COSTS}), ({_SUM_NEW_COSTS})"
        return Spend(*connection.execute(statement, (month, *groups)).fetchone())


def list_spool_directories(data_directory: PathLike) -> list[Path]:
    """The second, in memory-backed storage, takes the records while the disk is full."""
    volatile_path = find_volatile_path(Path(data_directory), DIRECTORY_NAME)
    return [Path(data_directory, DIRECTORY_NAME), *([volatile_path] if volatile_path else [])]


def remove_erased_labels(record: UsageRecord, erased_set: ErasedSet) -> UsageRecord:
    """An answer can end after the erasure of its client, matter or decision."""
    is_erased = compute_decision_digest(record.decision_id) in erased_set.get_digests("query_id")
    is_erased |= erased_set.has_labels(parse_labels(record.client, record.matter))
    return replace(record, client="", matter="") if is_erased else record


def compute_decision_digest(record_id: str) -> int:
    """`record_id` can have a suffix, such as `-judge`."""
    return hash_identifier("query_id", "-".join(record_id.split("-")[:2]))


def find_usage_record(
    data_directory: PathLike, decision_id: str, timeout_seconds: float = LOCK_TIMEOUT_SECONDS
) -> UsageRecord | None:
    """This writes nothing. It reads the spool files first, because a record leaves them only after its commit."""
    with _connect_database(data_directory, timeout_seconds) as connection:
        for record in read_spools(list_spool_directories(data_directory)).records:
            if record.decision_id == decision_id:
                return record
        row = connection.execute("SELECT * FROM requests WHERE decision_id = ?", (decision_id,)).fetchone()
    return None if row is None else msgspec.convert(row, UsageRecord, strict=False)


@contextlib.contextmanager
def _connect_database(
    data_directory: PathLike, timeout_seconds: float = LOCK_TIMEOUT_SECONDS
) -> Iterator[sqlite3.Connection]:
    path = Path(data_directory, DIRECTORY_NAME, _DATABASE_NAME)
    if not path.parent.is_dir():
        raise NotFoundError(f"data_directory={str(data_directory)!r} has no usage record of a gateway or plug-in")
    try:
        with contextlib.closing(sqlite3.connect(path, timeout_seconds, isolation_level=None)) as connection:
            # Erased labels must not stay in free pages, and a spool file is deleted right after the commit.
            connection.executescript("PRAGMA secure_delete = ON; PRAGMA synchronous = EXTRA")
            version = connection.execute("PRAGMA user_version").fetchone()[0]
            if version == 0:
                connection.executescript(_SCHEMA)
            elif version > FORMAT_VERSION:
                raise InvalidInputError(f"{path} has format_version={version}, expected {FORMAT_VERSION}")
            yield connection
    except (OSError, sqlite3.Error) as error:
        raise RetryLaterError(f"the usage record {path} is unavailable: {error}", "usage_failed") from error


def _encode_json(value: object) -> str:
    return msgspec.json.encode(value).decode()
