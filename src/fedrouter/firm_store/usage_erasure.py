"""The usage tables as a store of the erasure log. An erased request loses both labels, and keeps its cost."""

import dataclasses
import itertools
from collections.abc import Collection, Iterator, Sequence

import numpy as np
from sqlalchemy import ColumnElement, Connection, Table, delete, select, text, update

from fedrouter.firm_store import bulk, conversations
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS
from fedrouter.firm_store.usage import (
    LABEL_PREFIX_LENGTH,
    LABEL_PREFIXES,
    TOPIC,
    add_totals,
    find_records,
    records,
    totals,
)
from fedrouter.firm_store.usage_totals import UsageTotal, is_month, merge_totals, sum_records
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, StoreMatches, merge_matches, select_erased_records
from fedrouter.formats.identifiers import DECISION_ID_PATTERN, Identifier, parse_labels
from fedrouter.formats.packed_sets import DecisionSet, merge_decisions
from fedrouter.formats.usage import compute_decision_digest, get_record_decision_id, has_decision

_CHANGE_ROW_COUNT, _PAGE_ROW_COUNT, _SCAN_DECISION_COUNT = 2000, 50_000, 100_000
# A decision with any record has one of these, and all of its records have the same labels.
_ID_SUFFIXES = "", "-all", "-judge"
_PREFIXES = ", ".join(LABEL_PREFIXES)
_HAS_PREFIXES = text(f"({_PREFIXES}) = (:client, :matter)")
# SQLite skips the repeats in an index by itself.
_SELECT_PREFIXES = {
    "sqlite": f"SELECT DISTINCT {_PREFIXES} FROM {records.name}",
    "postgresql": f"""
        WITH RECURSIVE pairs (client_prefix, matter_prefix) AS (
            (SELECT {_PREFIXES} FROM {records.name} ORDER BY 1, 2 LIMIT 1)
            UNION ALL SELECT successor.* FROM pairs, LATERAL (
                SELECT {_PREFIXES} FROM {records.name} WHERE ({_PREFIXES}) > (client_prefix, matter_prefix)
                ORDER BY 1, 2 LIMIT 1
            ) successor
        ) SELECT * FROM pairs""",
}

LabeledRow = tuple[str, str, str]  # The decision ID, the client and the matter.


class UsageLabels:
    """Implements ErasableStore. The tables hold labels as text, because the report prints them.

    The records are searched without a lock, so that commits wait only for the changes.
    """

    name = "usage"

    def __init__(self, store: FirmStore) -> None:
        self._store = store

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        """The totals also count the records that have expired."""
        labeled_totals = self._store.run(_find_totals, ErasureEntry(identifiers=entry.identifiers))
        labels, parts = {(total.client, total.matter) for total in labeled_totals}, []
        for rows in self._read_pages(entry):
            record_count = sum(row[1:] not in labels for row in rows)
            parts.append(dataclasses.replace(_create_matches(entry, rows), record_count=record_count))
        identifiers = {identifier for pair in labels for identifier in parse_labels(*pair).identifiers}
        call_count = sum(total.call_count for total in labeled_totals)
        return merge_matches([*parts, StoreMatches(call_count, entry.identifiers & identifiers)])

    def redact_records(self, entry: ErasureEntry) -> int:
        self._store.run(_wait_for_writers)
        self._delete_prompt_hashes(entry.decisions)
        record_count = 0
        for rows in self._read_pages(entry):
            self._delete_prompt_hashes(_create_matches(entry, rows).decision_ids.subtract(entry.decisions))
            for start in range(0, len(rows), _CHANGE_ROW_COUNT):
                record_ids = [row[0] for row in rows[start : start + _CHANGE_ROW_COUNT]]
                record_count += self._store.run(_remove_record_labels, record_ids)
        return record_count + self._store.run(_remove_total_labels, ErasureEntry(identifiers=entry.identifiers))

    def _delete_prompt_hashes(self, decisions: DecisionSet) -> None:
        """A hash would confirm a guess of its prompt. Each part takes a scan, and turns last only a day."""
        if len(decisions) > _SCAN_DECISION_COUNT:
            first_sequences = self._store.run(conversations.find_first_sequences).items()
            max_sequence = np.iinfo(np.int64).max
            decisions = DecisionSet(
                {key: decisions.list_runs(key, start, max_sequence).ravel() for key, start in first_sequences}
            )
        for part in decisions.split(_SCAN_DECISION_COUNT):
            keys = self._store.run(conversations.find_decision_keys, list(part))
            for offset in range(0, len(keys), _CHANGE_ROW_COUNT):
                self._store.run(_delete_turns, keys[offset : offset + _CHANGE_ROW_COUNT])

    def _read_pages(self, entry: ErasureEntry) -> Iterator[list[LabeledRow]]:
        """Yield the erased rows. A decision's first record comes last, because after a kill it leads to the others."""
        prefixes, erased_set = self._store.run(_list_label_prefixes) - {("", "")}, ErasedSet([entry])
        if prefixes and (selection := select_erased_records(entry)):
            # Any other decision's records have the labels of its request, of which one is erased.
            parts = selection._replace(decision_ids=entry.unlabeled_decisions).split_decisions()
            linked_prefixes = {
                pair for part in parts for pair in self._store.run(_find_label_prefixes, part.decision_ids)
            }
            prefixes = {
                pair
                for pair in prefixes
                if pair in linked_prefixes or LABEL_PREFIX_LENGTH in map(len, pair) or _is_erased(entry, *pair)
            }
        for pair in prefixes:
            rows = self._store.run(_list_rows, *pair, None)
            while rows:
                yield _select_rows(entry, erased_set, rows)
                rows = self._store.run(_list_rows, *pair, rows[-1][0]) if len(rows) == _PAGE_ROW_COUNT else []


def match_records(entry: ErasureEntry, rows: Sequence[LabeledRow]) -> StoreMatches:
    return _create_matches(entry, _select_rows(entry, ErasedSet([entry]), rows))


def _create_matches(entry: ErasureEntry, rows: Sequence[LabeledRow]) -> StoreMatches:
    identifiers = {identifier for pair in {row[1:] for row in rows} for identifier in parse_labels(*pair).identifiers}
    if entry.get_digests("query_id"):
        identifiers.update(Identifier("query_id", compute_decision_digest(row[0])) for row in rows)
    decision_ids = [get_record_decision_id(row[0]) for row in rows if has_decision(row[0])]
    digests = map(compute_decision_digest, itertools.filterfalse(DECISION_ID_PATTERN.fullmatch, decision_ids))
    return StoreMatches(
        len(rows), entry.identifiers & identifiers, frozenset(digests), decision_ids=merge_decisions(decision_ids)
    )


def _select_rows(entry: ErasureEntry, erased_set: ErasedSet, rows: Sequence[LabeledRow]) -> list[LabeledRow]:
    labels = {pair for pair in {row[1:] for row in rows} if _is_erased(entry, *pair)}
    return [
        row
        for row in rows
        if row[1:] in labels or (any(row[1:]) and erased_set.has_query_id(get_record_decision_id(row[0])))
    ]


def _is_erased(entry: ErasureEntry, client: str, matter: str) -> bool:
    """An untyped digest may be another kind's, whose labels would be lost for good."""
    labels = parse_labels(client, matter)
    return not entry.identifiers.isdisjoint(labels.identifiers + labels.legacy_identifiers)


def _has_labels(table: Table) -> ColumnElement[bool]:
    return (table.c.client != "") | (table.c.matter != "")


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _wait_for_writers(connection: Connection) -> None:
    """A later commit of records knows the erasure."""


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def _list_label_prefixes(connection: Connection) -> set[tuple[str, str]]:
    return {(row[0], row[1]) for row in connection.exec_driver_sql(_SELECT_PREFIXES[connection.dialect.name]).all()}


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def _find_label_prefixes(connection: Connection, decision_ids: Collection[str]) -> set[tuple[str, str]]:
    record_ids = [value + suffix for value in decision_ids for suffix in _ID_SUFFIXES]
    statement = select(*map(text, LABEL_PREFIXES)).select_from(records).distinct()
    statement = statement.where(bulk.is_in_index(connection, records.c.decision_id, record_ids))
    return {(row[0], row[1]) for row in connection.execute(statement).all()}


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def _list_rows(connection: Connection, client_prefix: str, matter_prefix: str, end_id: str | None) -> list[LabeledRow]:
    """Return a page of the records before `end_id`, in descending order."""
    statement = select(records.c.decision_id, records.c.client, records.c.matter).where(_HAS_PREFIXES)
    if end_id is not None:
        statement = statement.where(records.c.decision_id < end_id)
    statement = statement.order_by(records.c.decision_id.desc()).limit(_PAGE_ROW_COUNT)
    rows = connection.execute(statement, {"client": client_prefix, "matter": matter_prefix}).all()
    return [(row[0], row[1], row[2]) for row in rows]


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def _find_totals(connection: Connection, entry: ErasureEntry) -> list[UsageTotal]:
    pairs = connection.execute(select(totals.c.client, totals.c.matter).where(_has_labels(totals)).distinct())
    labels = {(client, matter) for client, matter in pairs.all() if _is_erased(entry, client, matter)}
    is_selected = bulk.is_in(connection, totals.c.client, {client for client, _ in labels})
    is_selected &= bulk.is_in(connection, totals.c.matter, {matter for _, matter in labels})
    rows = connection.execute(select(totals).where(is_selected))
    return [UsageTotal(*row[1:]) for row in rows if (row.client, row.matter) in labels]


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _delete_turns(connection: Connection, keys: list[int]) -> None:
    connection.execute(delete(conversations.turns).where(bulk.is_in_index(connection, conversations.turns.c.key, keys)))


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _remove_record_labels(connection: Connection, decision_ids: list[str]) -> int:
    """Also move these records to the totals without labels."""
    old_records = [record for record in find_records(connection, decision_ids) if record.client or record.matter]
    statement = update(records).where(bulk.is_in(connection, records.c.decision_id, decision_ids))
    connection.execute(statement.values(client="", matter="").execution_options(is_erasure=True))
    _move_totals(connection, list(filter(is_month, sum_records(old_records))))
    return len(old_records)


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _remove_total_labels(connection: Connection, entry: ErasureEntry) -> int:
    """These are left of the records that have expired."""
    old_totals = _find_totals(connection, entry)
    _move_totals(connection, old_totals)
    return sum(total.call_count for total in old_totals)


def _move_totals(connection: Connection, old_totals: list[UsageTotal]) -> None:
    changes = (change for total in old_totals for change in (total.negate(), total.remove_labels()))
    add_totals(connection, merge_totals(changes))
    is_selected = bulk.is_in(connection, totals.c.total_id, [total.compute_id(0) for total in old_totals])
    connection.execute(
        delete(totals).where(is_selected & (totals.c.call_count <= 0)).execution_options(is_erasure=True)
    )
