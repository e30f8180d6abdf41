"""Decides when totals can stand for the records that a pass does not load. See journal/round-cost.md.

A pass over a partial ledger gives the result of one over the whole ledger, or raises PartialLedgerError.
"""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np
import xxhash

from fedrouter.client.identity.suspected_duplicates import list_witnesses
from fedrouter.client.ledger.partial import PartialLedger, find_changed_records
from fedrouter.client.ledger.price_spans import list_paid_prices
from fedrouter.client.ledger.registration import find_present_queries
from fedrouter.client.ledger.renamed_models import list_moved_evaluations
from fedrouter.client.ledger.retirement import Liveness, LogCoverage
from fedrouter.client.ledger.state import (
    EDITED_BIT,
    NO_INDEX,
    VALUE_FIELDS,
    Ledger,
    Totals,
)
from fedrouter.client.log_source import LogSource
from fedrouter.client.summarize.ingestion import trim_heap
from fedrouter.client.summarize.related_queries import (
    MAX_BUFFERED_VALUE_COUNT,
    buffer_windows,
    find_related_queries,
    find_step_queries,
)
from fedrouter.client.summarize.segments import LogRead
from fedrouter.client.summarize.withheld import count_unsent_evaluations
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.numerics.arrays import Array

# The rows of a first log that one pass over the whole ledger takes, and those of each further step.
FIRST_STEP_ROW_COUNT, STEP_ROW_COUNT = 1 << 21, 3 << 18
# A pass over the whole ledger deletes the rows of departed segments.
_MAX_DROPPED_ROW_SHARE, _MAX_DROPPED_SEGMENT_COUNT = 0.25, 4096


def hash_conditions(*values: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(values))


def count_records(ledger: Ledger) -> Counter[str]:
    """Return the numbers for the whole ledger, after `count_absent_passes`."""
    counts = Counter(ledger.totals.unloaded_counts)
    counts.update(
        queries=ledger.queries.count,
        evaluations=ledger.evaluations.count,
        rows=ledger.count_log_rows(),
        present_queries=int(np.count_nonzero(find_present_queries(ledger))),
        absent_evaluations=int(np.count_nonzero(ledger.evaluations.values["absent_pass_count"])),
    )
    return counts


def load_affected_records(
    ledger: PartialLedger, source: LogSource, pool: Sequence[ModelSpec], conditions: int, min_time_ms: int
) -> LogRead:
    """Read the log's new rows, and load each query that one of them may be, copy or contradict."""
    header = ledger.totals.header
    if conditions != header.conditions or header.price_digest not in (None, hash_conditions(pool)):
        ledger.require_all_records("the settings or the pool have changed")
    if header.paid_price_digest != hash_conditions(list_paid_prices(ledger, pool, ledger.totals.cells)):
        ledger.require_all_records("a price is backdated")
    if not header.min_time_range[0] <= min_time_ms // 1000 <= header.min_time_range[1]:
        ledger.require_all_records("a row has passed the maximum age")
    has_many_rows = header.dropped_row_count > _MAX_DROPPED_ROW_SHARE * header.counts["rows"]
    if has_many_rows or len(header.dropped_segment_ids) > _MAX_DROPPED_SEGMENT_COUNT:
        ledger.require_all_records("the rows of departed segments must be deleted")
    log_read = LogRead(ledger.header, source, pool, max(header.dropped_segment_ids, default=-1) + 1)
    departed_queries = ledger.find_departed_queries(log_read.changes.departed_ids)
    windows = buffer_windows(ledger, log_read)
    _load_queries(ledger, log_read, [departed_queries, *find_related_queries(ledger, windows, source, log_read)])
    return log_read


def load_step_records(ledger: PartialLedger, source: LogSource, log_read: LogRead) -> None:
    """Read the next step of a first log, and load each query of the earlier steps that one of its rows may be."""
    trim_heap(log_read.finished_row_count)
    log_read.start_step(min(STEP_ROW_COUNT, MAX_BUFFERED_VALUE_COUNT // ledger.origin.count))
    ledger.max_record_count = max(ledger.max_record_count, STEP_ROW_COUNT)
    _load_queries(ledger, log_read, list(find_step_queries(ledger, buffer_windows(ledger, log_read), source, log_read)))


def _load_queries(ledger: PartialLedger, log_read: LogRead, parts: list[Array]) -> None:
    trim_heap(log_read.pending_row_count)
    ledger.load_queries(np.concatenate(parts), log_read.pending_row_count)
    trim_heap(log_read.pending_row_count)
    ledger.totals.unloaded_counts = Counter(ledger.totals.header.counts) - count_records(ledger)


def check_settled_records(ledger: PartialLedger) -> None:
    """Call this before the release. Require that the pass has changed nothing of which the totals are a result."""
    totals, old = ledger.totals, ledger.loaded
    queries, evaluations, groups, cells = (
        getattr(ledger, name).values[: len(old[name])] for name in ("queries", "evaluations", "groups", "cells")
    )

    def has_changed(name: str, records: Array, selection: Array | slice, *fields: str) -> bool:
        pairs = ((records[field][selection], old[name][field][selection]) for field in fields)
        return any(find_changed_records(*pair).any() for pair in pairs)

    was_absent = old["evaluations"]["absent_pass_count"] > 0
    was_query_present = np.isin(np.arange(len(queries)), evaluations["query"][~was_absent])
    is_frozen, new = old["evaluations"]["cell"] != NO_INDEX, ledger.evaluations.values[len(evaluations) :]
    end_period, end_time_ms = totals.header.rotation_end
    conditions = {
        "a row has left the log or has returned": (was_absent != (evaluations["absent_pass_count"] > 0)).any()
        or (was_query_present != find_present_queries(ledger)[: len(queries)]).any()
        or has_changed("evaluations", evaluations, was_absent, "label_kinds"),
        "a frozen value has changed": has_changed(
            "evaluations", evaluations, is_frozen, "cell", "row_count", "frozen_logged_cost", *VALUE_FIELDS
        )
        or ((evaluations["label_kinds"] ^ old["evaluations"]["label_kinds"]) & EDITED_BIT).any(),
        "a sum is withdrawn": has_changed("queries", queries, slice(None), "withhold_reasons")
        or has_changed("groups", groups, slice(None), "is_erased")
        or has_changed("cells", cells, slice(None), "is_erased"),
        "the age of a row has changed": totals.header.min_time_range[0] > 0
        and (
            has_changed("queries", queries, slice(None), "time_seconds")
            or has_changed("evaluations", evaluations, slice(None), "oldest_time_seconds")
        ),
        "a new row precedes a rotated one": (
            (new["period"] < end_period) | ((new["period"] == end_period) & (new["time_ms"] < end_time_ms))
        ).any(),
        "a row has moved to another model": ledger.find_unsettled_cells()[
            ledger.evaluations.values["cell"][list_moved_evaluations(ledger)]
        ].any(),
        "a row that others are compared with has changed": not set(totals.header.witness_names)
        <= list_witnesses(ledger).keys(),
    }
    for reason in (reason for reason, has_occurred in conditions.items() if has_occurred):
        ledger.require_all_records(reason)


def settle_records(
    ledger: Ledger, totals: Totals, coverage: LogCoverage, groups: Liveness, cells: Liveness, models: Sequence[str]
) -> tuple[Counter[str], dict[str, int]]:
    """Add the newly settled evaluations to `totals`. Return the whole ledger's counts, and the withheld ones."""
    earlier, evaluations, counts = ledger.totals, ledger.evaluations.values, count_records(ledger)
    counts["retired_groups"] += int(np.count_nonzero(~groups.is_live[earlier.settled_group_count :]))
    counts["retired_cells"] += int(np.count_nonzero(~cells.is_live & ledger.find_unsettled_cells()))
    is_waiting = coverage.is_evaluation_present & ~coverage.is_too_old & ~coverage.is_discarded
    is_waiting &= evaluations["hold_id"] == 0
    is_waiting &= ledger.queries.values["withhold_reasons"][evaluations["query"]] == 0
    # The spare last entry is for NO_INDEX.
    is_open = ~np.append(totals.is_cell_settled, True)[evaluations["cell"]] | (
        is_waiting & (evaluations["cell"] == NO_INDEX)
    )
    was_settled = np.pad(earlier.is_evaluation_settled, (0, len(evaluations) - len(earlier.is_evaluation_settled)))
    settled_counts = count_unsent_evaluations(ledger, coverage, models, ~was_settled & ~is_open)
    settled_counts.update(earlier.header.withheld_counts)
    totals.is_evaluation_settled, totals.header.counts = ~is_open, dict(counts)
    totals.header.withheld_counts = dict(settled_counts)
    return counts, dict(sorted((settled_counts + count_unsent_evaluations(ledger, coverage, models, is_open)).items()))


def complete_totals(
    ledger: Ledger,
    totals: Totals,
    coverage: LogCoverage,
    has_expired_sums: bool,
    pool: Sequence[ModelSpec],
    min_time_ms: int,
) -> None:
    """Fill in what a later pass needs of the records that it does not load."""
    header, earlier, evaluations = totals.header, ledger.totals.header, ledger.evaluations.values
    cells, witnesses = ledger.cells.values, list_witnesses(ledger)
    totals.is_query_open = np.zeros(ledger.queries.count, np.bool_)
    totals.is_query_open[evaluations["query"][~totals.is_evaluation_settled]] = totals.is_query_open[
        ledger.waiting_queries.values
    ] = True
    totals.is_query_open[evaluations["query"][list(witnesses.values())]] = True
    header.witness_names = list(witnesses)
    header.unrouted_models = (
        np.union1d(earlier.unrouted_models, cells["model"][~has_flag(cells, SumFlag.ROUTED)]).astype(int).tolist()
    )
    header.max_time_ms = int(evaluations["time_ms"].max(initial=earlier.max_time_ms))
    times = np.concatenate([evaluations["oldest_time_seconds"], ledger.queries.values["time_seconds"]])
    next_time = times.min(initial=earlier.min_time_range[1], where=times >= min_time_ms // 1000)
    header.min_time_range, header.rotation_end = (min_time_ms // 1000, int(next_time)), earlier.rotation_end
    if has_expired_sums:
        rotated = evaluations[["period", "time_ms"]][coverage.is_evaluation_rotated]
        period = int(rotated["period"].max())
        header.rotation_end = period, int(rotated["time_ms"][rotated["period"] == period].max())
    header.paid_price_digest = hash_conditions(list_paid_prices(ledger, pool, totals.cells))
    # An edited cost that follows a new price is no edit.
    if earlier.price_digest is not None or coverage.is_edited.any():
        header.price_digest = hash_conditions(pool)
