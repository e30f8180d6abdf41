"""Usage: each call for 31 days, their totals for good, and each writer's spend by scope.

A *writer* is one process of a gateway or plug-in. It may send a record any number of times, because only the first
insert of a decision ID adds to the sums. See journal/usage-in-the-store.md.
"""

import collections
import itertools
import time
import zlib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import astuple
from sqlalchemy import (
    BigInteger,
    Boolean,
    Column,
    ColumnElement,
    Connection,
    Double,
    Engine,
    Executable,
    Index,
    Result,
    Table,
    Text,
    case,
    delete,
    extract,
    func,
    select,
    text,
    update,
)

from fedrouter.database.interface import Statement
from fedrouter.errors import NotFoundError
from fedrouter.firm_store import bulk, conversations, erasures
from fedrouter.firm_store.erasure_filter import assume_erased_set, get_erased_set
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, STORE_TIME, Script, Topic, create_insert
from fedrouter.firm_store.usage_totals import KEY_NAMES, SUM_NAMES, UsageTotal, is_month, merge_totals, sum_records
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import Caller, Turn, UsageRecord, get_month

TOPIC = Topic("usage", dependencies=(conversations.TOPIC, erasures.TOPIC))

# For this long, feedback needs no cost.
RETENTION_SECONDS = 31 * 86_400
# A writer that has been silent for this long counts as lost, until it is heard again or its log is recovered.
SILENCE_SECONDS = 6
# After this long, nobody waits for a silent writer's records.
_MAX_AWAITED_SECONDS = 3600
# For this long after `add_loss`, a node may still send those records again.
MAX_RESEND_SECONDS = 60
_LOSS_INFIX = "-lost-"
EXPIRY_ROW_COUNT = 10_000
# An erasure finds records by the starts of their labels, because whole ones can exceed the size of an index entry.
LABEL_PREFIX_LENGTH = 200
LABEL_PREFIXES = tuple(f"substr({name}, 1, {LABEL_PREFIX_LENGTH})" for name in ("client", "matter"))
# A month follows it. Without one, the state is imported or from release 0.4.0, and precedes all months.
BUDGET_DOCUMENT_NAME = "budget"
_SHARD_COUNT = 8
_TOTALS_PAGE_ROW_COUNT = 10_000
_PRICES_PREFIX = "prices "
_COLUMN_TYPES: dict[object, type[Any]] = {
    **dict.fromkeys((int, int | None), BigInteger),
    **dict.fromkeys((float, float | None), Double),
    bool: Boolean,
}


def _define_columns(struct_type: type[msgspec.Struct]) -> list[Column[Any]]:
    return [
        Column(field.name, _COLUMN_TYPES.get(field.type, Text), primary_key=field.name == "decision_id")
        for field in msgspec.structs.fields(struct_type)
    ]


records = Table(
    "usage_records",
    TOPIC.metadata,
    *_define_columns(UsageRecord),
    Index("usage_records_time", "time"),
    Index("usage_records_labels", *map(text, LABEL_PREFIXES)),
)
# The labels can exceed the size of an index entry, so their digest is the key.
totals = Table(
    "usage_totals",
    TOPIC.metadata,
    Column("total_id", Text, primary_key=True),
    *_define_columns(UsageTotal),
    Index("usage_totals_period", "period"),
)
# Only a row's own writer changes it while that lives. `firm_store/leases.py` explains the last four columns.
spend = Table(
    "usage_spend",
    TOPIC.metadata,
    *(Column(name, Text, primary_key=True) for name in ("month", "scope", "writer_id")),
    Column("call_count", BigInteger, server_default="0"),
    *(Column(name, Double, server_default="0") for name in ("cost", "highest_cost")),
    Column("max_output_tokens", BigInteger, server_default="0"),
    Column("peak_time", BigInteger, server_default="0", index=True),  # When `highest_cost` last rose.
    *(Column(name, Double, server_default="0") for name in ("cap", "known_cost")),
    *(Column(name, BigInteger, server_default="0") for name in ("open_count", "waiting_count")),
    Index("usage_spend_waiting", "waiting_count"),
)
# The store has all finished entries of a writer's log up to `sequence`, and the log has at least that one.
# `complete_time` is that of the last heartbeat which left no entry behind. `end_time` is when an operator stated that
# the writer no longer runs.
writers = Table(
    "usage_writers",
    TOPIC.metadata,
    Column("writer_id", Text, primary_key=True),
    Column("node", Text, nullable=False),
    Column("sequence", BigInteger, nullable=False),
    Column("heartbeat_time", BigInteger, nullable=False, index=True),
    Column("complete_time", BigInteger, nullable=False),
    Column("is_closed", Boolean, nullable=False),
    Column("end_time", BigInteger),
)
documents = Table("usage_documents", TOPIC.metadata, Column("name", Text, primary_key=True), Column("content", Text))

# A heartbeat in the future is from before a step of the store's clock.
IS_LIVE: ColumnElement[bool] = ~writers.c.is_closed & (
    func.abs(STORE_TIME - writers.c.heartbeat_time) <= SILENCE_SECONDS
)
IS_RESENDING = writers.c.writer_id.contains(_LOSS_INFIX) & (writers.c.end_time > STORE_TIME - MAX_RESEND_SECONDS)
_ADD_TOTALS = bulk.format_upsert(totals, bulk.format_additions(totals, SUM_NAMES))
_SPEND_NAMES = spend.c.keys()[:8]
_ADD_SPEND = bulk.format_upsert(
    spend,
    [
        *bulk.format_additions(spend, ("call_count", "cost")),
        *(bulk.format_maximum(spend, name) for name in ("highest_cost", "max_output_tokens")),
        "peak_time = CASE WHEN excluded.highest_cost > usage_spend.highest_cost THEN excluded.peak_time "
        "ELSE usage_spend.peak_time END",
    ],
)
_HEARTBEAT = (
    "INSERT INTO usage_writers VALUES ({0}, {0}, {0}, {1}, {1} * {0}, false, NULL) "
    + bulk.format_upsert(
        writers,
        [
            *(bulk.format_maximum(writers, name) for name in ("sequence", "complete_time")),
            *bulk.format_replacements(("heartbeat_time", "is_closed", "end_time")),
        ],
    )
).format
_HEARTBEATS = {
    "postgresql": _HEARTBEAT("%s", "floor(extract(epoch FROM now()))"),
    "sqlite": _HEARTBEAT("?", "strftime('%s', 'now')"),
}


class Gap(msgspec.Struct, frozen=True):
    """A writer on `node` has not sent all of its records since `time`, so the store may lack its later calls.

    `lease` is what it may have spent beyond its records under the firm's budget, in USD.
    """

    writer_id: str
    node: str
    time: int
    lease: float


class Batch(NamedTuple):
    writer_id: str
    records: Sequence[UsageRecord]
    turns: Sequence[Turn]

    def get_shard(self) -> int:
        return zlib.crc32(self.writer_id.encode()) % _SHARD_COUNT


@TOPIC.procedure("shared")
def add_live_batch(connection: Connection, batch: Batch, node: str, sequence: int, is_complete: bool) -> None:
    connection.exec_driver_sql(
        _HEARTBEATS[connection.dialect.name], (batch.writer_id, node, sequence, int(is_complete))
    )
    add_batch(connection, batch)


def _create_batch_script(engine: Engine, batch: Batch, node: str, sequence: int, is_complete: bool) -> Script[None]:
    """It assumes that all records are new, and that there is no new erasure."""
    erased_set, assertion = assume_erased_set(engine)
    records_by_id = _index_records(batch.records, lambda: erased_set)
    new_totals = sum_records(records_by_id.values())
    inserts = (
        conversations.create_turn_insert(conversations.omit_erased_turns(batch.turns, erased_set)),
        bulk.Insert(records, _list_rows(records_by_id), ""),
        _create_spend_insert(batch.writer_id, new_totals, records_by_id.values()),
        _create_totals_insert(new_totals, batch.get_shard()),
    )
    statements: list[Statement] = [(_HEARTBEATS["postgresql"], (batch.writer_id, node, sequence, int(is_complete)))]
    statements += [assertion] * (bool(batch.turns) or _has_labels(batch.records))
    return Script([*statements, *(insert.format_for_postgres() for insert in inserts if insert.rows)], lambda _: None)


add_live_batch.create_script = _create_batch_script


@TOPIC.procedure("shared", LONG_TIMEOUT_SECONDS)
def add_batch(connection: Connection, batch: Batch) -> None:
    """Of several records with one ID, the first counts, unless it is an estimate and a later one is not."""
    has_prompts = any(turn.decision_id for turn in batch.turns)
    erased_set = get_erased_set(connection) if has_prompts else ErasedSet()
    conversations.add_turns(connection, conversations.omit_erased_turns(batch.turns, erased_set))
    if not batch.records:
        return
    new_records, old_totals = insert_records(connection, batch.records), []
    if len(new_records) < len(batch.records) and (old_records := _delete_estimates(connection, batch.records)):
        new_records += insert_records(connection, [record for record in batch.records if not record.is_estimate])
        old_totals = [total.negate() for total in sum_records(old_records)]
    changes = sum_records(new_records) + old_totals
    bulk.insert_rows(connection, *_create_spend_insert(batch.writer_id, changes, new_records))
    add_totals(connection, merge_totals(changes) if old_totals else changes, batch.get_shard())


def _delete_estimates(connection: Connection, batch: Sequence[UsageRecord]) -> list[UsageRecord]:
    """A process on a copy of a data directory takes the original's open calls for those of a dead writer."""
    decision_ids = [record.decision_id for record in batch if not record.is_estimate]
    statement = delete(records).where(bulk.is_in_index(connection, records.c.decision_id, decision_ids))
    return [UsageRecord(*row) for row in connection.execute(statement.where(records.c.is_estimate).returning(records))]


@TOPIC.procedure("shared")
def insert_records(connection: Connection, batch: Sequence[UsageRecord]) -> list[UsageRecord]:
    """Return those that were new, as stored. This adds to no sum."""
    records_by_id = _index_records(batch, lambda: get_erased_set(connection))
    new_ids = bulk.insert_new_rows(connection, records, _list_rows(records_by_id))
    return [record for key, record in records_by_id.items() if key in new_ids]


def _list_rows(records_by_id: Mapping[str, UsageRecord]) -> list[Sequence[object]]:
    """One order for all writers prevents deadlocks."""
    return [astuple(records_by_id[key]) for key in sorted(records_by_id)]


def _has_labels(batch: Sequence[UsageRecord]) -> bool:
    return any(record.client or record.matter for record in batch)


def _index_records(batch: Sequence[UsageRecord], get_erasures: Callable[[], ErasedSet]) -> dict[str, UsageRecord]:
    """Return the first record with each ID, without erased labels."""
    if _has_labels(batch) and (erased_set := get_erasures()):
        batch = [record.remove_erased_labels(erased_set) for record in batch]
    return {record.decision_id: record for record in reversed(batch)}


def add_totals(connection: Connection, additions: Sequence[UsageTotal], shard: int = 0) -> None:
    """No two `additions` have the same keys."""
    bulk.insert_rows(connection, *_create_totals_insert(additions, shard))


def add_spend(connection: Connection, writer_id: str, additions: Iterable[UsageTotal]) -> None:
    bulk.insert_rows(connection, *_create_spend_insert(writer_id, additions, ()))


def _create_totals_insert(additions: Sequence[UsageTotal], shard: int) -> bulk.Insert:
    return bulk.Insert(totals, sorted([(total.compute_id(shard), *astuple(total)) for total in additions]), _ADD_TOTALS)


def _create_spend_insert(
    writer_id: str, additions: Iterable[UsageTotal], new_records: Iterable[UsageRecord]
) -> bulk.Insert:
    sums_by_caller: dict[tuple[str, str, str, str], list[Any]] = collections.defaultdict(lambda: [0, 0.0, 0.0, 0])
    for total in filter(is_month, additions):
        sums = sums_by_caller[total.period, total.user, total.team, total.key]
        sums[0] += total.call_count if total.cost or total.outcome == "answer" else 0
        sums[1] += total.cost
    for record in new_records:
        if sums := sums_by_caller.get((get_month(record.time), record.user, record.team, record.key), []):
            sums[2:] = max(sums[2], record.cost), max(sums[3], record.output_tokens)
    sums_by_scope: dict[tuple[str, str], list[Any]] = {}
    for (month, *caller), sums in sums_by_caller.items():
        for scope in Caller(*caller).list_scopes():
            if (old_sums := sums_by_scope.setdefault((month, scope), sums)) is not sums:
                maxima = map(max, old_sums[2:], sums[2:])
                sums_by_scope[month, scope] = [old_sums[0] + sums[0], old_sums[1] + sums[1], *maxima]
    now = int(time.time())
    rows = [(*key, writer_id, *sums_by_scope[key], now) for key in sorted(sums_by_scope)]
    return bulk.Insert(spend, rows, _ADD_SPEND, _SPEND_NAMES)


@TOPIC.procedure("read")
def get_store_time(connection: Connection) -> float:
    return float(connection.execute(select(extract("epoch", func.now()))).scalar_one())


@TOPIC.procedure("read")
def get_latest_record_time(connection: Connection) -> int:
    """Return 0 if the store has no record."""
    return connection.scalar(select(func.max(records.c.time))) or 0


@TOPIC.procedure("read")
def get_writer_state(connection: Connection, writer_id: str) -> tuple[int, bool]:
    """Return its `sequence`, and whether it is closed."""
    row = connection.execute(select(writers).where(writers.c.writer_id == writer_id)).first()
    return (0, False) if row is None else (row.sequence, row.is_closed)


@TOPIC.procedure("read")
def is_any_writer_behind(connection: Connection, start_time: int | None) -> tuple[int, bool]:
    """Return `start_time`, by default the store's time, and whether a record from before it may still arrive."""
    start_time = start_time or connection.execute(select(STORE_TIME)).scalar_one()
    is_awaited = ~writers.c.is_closed & (writers.c.heartbeat_time > STORE_TIME - _MAX_AWAITED_SECONDS)
    is_awaited &= writers.c.end_time.is_(None)
    statement = select(writers).where((is_awaited & (writers.c.complete_time <= start_time)) | IS_RESENDING).limit(1)
    return start_time, connection.execute(statement).first() is not None


@TOPIC.procedure("shared")
def close_writer(connection: Connection, writer_id: str) -> None:
    """Call this once the store has all of the writer's records. Its leases return."""
    connection.exec_driver_sql(_HEARTBEATS[connection.dialect.name], (writer_id, "", 0, 1))
    connection.execute(update(writers).where(writers.c.writer_id == writer_id).values(is_closed=True))
    _return_leases(connection, writer_id)


def _return_leases(connection: Connection, writer_id: str) -> None:
    own_rows = spend.c.writer_id == writer_id
    connection.execute(delete(spend).where(own_rows & (spend.c.call_count == 0)))
    connection.execute(update(spend).where(own_rows).values(cap=0, open_count=0, waiting_count=0))


@TOPIC.procedure("shared")
def delete_expired_rows(connection: Connection, now: float) -> bool:
    """Delete a bounded number, so that the transaction stays short. Return whether any may be left."""
    expired_ids = select(records.c.decision_id).where(records.c.time < int(now) - RETENTION_SECONDS)
    expired_ids = expired_ids.limit(EXPIRY_ROW_COUNT).with_for_update(skip_locked=True)
    row_count = connection.execute(delete(records).where(records.c.decision_id.in_(expired_ids))).rowcount
    return max(row_count, conversations.delete_expired_turns(connection, now, EXPIRY_ROW_COUNT)) == EXPIRY_ROW_COUNT


@TOPIC.procedure("read")
def find_records(connection: Connection, decision_ids: Collection[str]) -> list[UsageRecord]:
    statement = select(records).where(bulk.is_in(connection, records.c.decision_id, decision_ids))
    return [UsageRecord(*row) for row in connection.execute(statement)]


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def list_records(connection: Connection, after_id: str, max_count: int) -> list[UsageRecord]:
    statement = select(records).where(records.c.decision_id > after_id).order_by(records.c.decision_id)
    return [UsageRecord(*row) for row in connection.execute(statement.limit(max_count))]


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def select_totals(
    connection: Connection, periods: Collection[str] | None, local_records: Sequence[UsageRecord],
    convert_page: Callable[[list[UsageTotal]], object],
) -> list[Any]:  # fmt: skip
    """Return the converted pages of one snapshot. None selects all periods. Several totals can have the same keys.

    The last page has the totals of those `local_records` that the store lacks.
    """
    statement = select(*(totals.c[name] for name in (*KEY_NAMES, *SUM_NAMES)))
    if periods is not None:
        statement = statement.where(bulk.is_in(connection, totals.c.period, periods))

    def convert_pages(result: Result[Any]) -> list[Any]:
        return [convert_page(list(itertools.starmap(UsageTotal, rows))) for rows in result.partitions()]

    statement = statement.execution_options(yield_per=_TOTALS_PAGE_ROW_COUNT)
    pages, additions = sum_missing_records(connection, statement, local_records, convert_pages)
    return [*pages, convert_page([total for total in additions if periods is None or total.period in periods])]


def sum_missing_records(
    connection: Connection, statement: Executable, local_records: Sequence[UsageRecord],
    read_result: Callable[[Result[Any]], list[Any]] = list,
) -> tuple[list[Any], list[UsageTotal]]:  # fmt: skip
    """Return the rows of `statement`, and the totals of those `local_records` that the store lacked when it ran."""
    missing_records = _index_records(local_records, lambda: get_erased_set(connection))
    while True:
        stored_ids = {record.decision_id for record in find_records(connection, missing_records)}
        rows = read_result(connection.execute(statement))
        # In PostgreSQL, each statement sees the commits before it.
        if len(find_records(connection, missing_records)) == len(stored_ids):
            return rows, sum_records(record for key, record in missing_records.items() if key not in stored_ids)


@TOPIC.procedure("read")
def get_spend(connection: Connection, month: str) -> dict[str, float]:
    """Return the recorded USD by scope."""
    statement = select(spend.c.scope, func.sum(spend.c.cost)).where(spend.c.month == month).group_by(spend.c.scope)
    return {row[0]: row[1] for row in connection.execute(statement).all()}


@TOPIC.procedure("read")
def list_gaps(connection: Connection, month: str, is_unbounded: bool = False) -> list[Gap]:
    """A silent writer may still be running, so it is a gap in every month until its `end_time`.

    `is_unbounded` adds the gaps of all other months.
    """
    is_firm_row = (spend.c.writer_id == writers.c.writer_id) & (spend.c.month == month) & (spend.c.scope == "firm")
    start_time = case((writers.c.complete_time.between(1, writers.c.heartbeat_time), writers.c.complete_time),
                      else_=writers.c.heartbeat_time)  # fmt: skip
    columns = writers.c.writer_id, writers.c.node, start_time, spend.c.cap - spend.c.cost, writers.c.end_time
    is_behind = ~IS_LIVE | (writers.c.complete_time < STORE_TIME - SILENCE_SECONDS)
    statement = select(*columns).outerjoin(spend, is_firm_row).where(~writers.c.is_closed & is_behind)
    now = connection.execute(select(STORE_TIME)).scalar_one()
    return [
        Gap(writer_id, node, gap_time, max(lease or 0.0, 0.0))
        for writer_id, node, gap_time, lease, end_time in connection.execute(statement.order_by(start_time))
        if is_unbounded
        or (get_month(min(gap_time, now)) <= month and (end_time is None or month <= get_month(end_time)))
    ]


@TOPIC.procedure("shared")
def add_loss(connection: Connection, writer_id: str, node: str, sequence: int, default_time: float) -> None:
    """List a gap from a writer's last complete heartbeat, or else from `default_time`, until now.

    `sequence` tells apart the losses of one writer.
    """
    now = connection.execute(select(STORE_TIME)).scalar_one()
    row = connection.execute(select(writers).where(writers.c.writer_id == writer_id)).first()
    start_time = min((row and row.complete_time) or int(default_time), now - SILENCE_SECONDS - 1)
    node = node or (row.node if row else "")
    values = format_loss_id(writer_id, sequence), node, 0, start_time, start_time, False, now
    connection.execute(create_insert(connection, writers).values(values).on_conflict_do_nothing())


def format_loss_id(writer_id: str, sequence: int) -> str:
    return f"{writer_id}{_LOSS_INFIX}{sequence}"


@TOPIC.procedure("shared")
def end_gap(connection: Connection, writer_id: str) -> None:
    """Record that a silent writer no longer runs, and return its leases. Its next heartbeat undoes the record."""
    is_selected = (writers.c.writer_id == writer_id) & ~writers.c.is_closed & ~IS_LIVE
    end_time = func.coalesce(writers.c.end_time, STORE_TIME)
    if not connection.execute(update(writers).where(is_selected).values(end_time=end_time)).rowcount:
        raise NotFoundError(f"no silent worker has writer_id={writer_id!r}; `gateway report` lists them as gaps")
    _return_leases(connection, writer_id)


@TOPIC.procedure("read")
def get_prices(connection: Connection) -> dict[str, Prices]:
    rows = connection.execute(select(documents).where(documents.c.name.startswith(_PRICES_PREFIX)))
    return {name.removeprefix(_PRICES_PREFIX): msgspec.json.decode(content, type=Prices) for name, content in rows}


@TOPIC.procedure("shared")
def update_prices(connection: Connection, prices: Mapping[str, Prices]) -> None:
    for model in sorted(prices):
        set_document(connection, _PRICES_PREFIX + model, msgspec.json.encode(prices[model]).decode())


def get_document(connection: Connection, name: str) -> str | None:
    return connection.execute(select(documents.c.content).where(documents.c.name == name)).scalar()


def get_budget_state(connection: Connection, month: str = "9999-12") -> str | None:
    """Return the budget controller's state in `month`, or else in the latest month before it."""
    is_selected = documents.c.name.startswith(BUDGET_DOCUMENT_NAME)
    contents = {row[0]: row[1] for row in connection.execute(select(documents).where(is_selected))}
    return contents.get(max((name for name in contents if name <= f"{BUDGET_DOCUMENT_NAME} {month}"), default=""))


def set_document(connection: Connection, name: str, content: str) -> None:
    statement = create_insert(connection, documents).values(name=name, content=content)
    connection.execute(statement.on_conflict_do_update(index_elements=["name"], set_={"content": content}))
