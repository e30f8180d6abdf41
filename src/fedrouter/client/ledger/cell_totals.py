"""Adds up the released cells that every later release treats alike, so that a round need not read them."""

from collections.abc import Sequence

import numpy as np

from fedrouter.client.ledger.cell_costs import find_price_intervals, select_by_model
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import INITIAL_PERIOD, KEY_FIELDS, SUM_FIELDS
from fedrouter.formats.table import TableHeader
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys

# A table's next boundaries are among the periods after its last one.
_SEPARATE_PERIOD_COUNT = 32


def add_cell_totals(
    ledger: Ledger, totals: Array, pool: Sequence[ModelSpec], table_header: TableHeader | None
) -> Array:
    """Return the sums of those `totals` (CELL_TOTAL_DTYPE) that no boundary of a period or of a price separates."""
    table_starts, changes = (table_header.period_starts, table_header.model_changes) if table_header else ((), ())
    periods = np.union1d(totals["period"], totals["last_period"])
    new_periods = periods[periods > max(table_starts, default=INITIAL_PERIOD)][-_SEPARATE_PERIOD_COUNT:]
    starts = np.unique([INITIAL_PERIOD + 1, *table_starts, *new_periods, *(change.since_version for change in changes)])
    period_indices, intervals = starts.searchsorted(totals["period"], "right"), np.zeros((len(totals), 2), np.int64)
    for model, rows in select_by_model(ledger, pool, totals["model"]):
        intervals[rows] = find_price_intervals(model, totals["span_ms"][rows])
    has_price_change = intervals[:, 0] != intervals[:, 1]
    if (starts.searchsorted(totals["last_period"], "right") != period_indices).any():
        ledger.require_all_records("a table has a new boundary between earlier periods")
    if (has_price_change & totals["has_several_spans"]).any():
        ledger.require_all_records("a price is backdated")
    columns = [totals[name] for name in (*KEY_FIELDS, "zero_cost_kinds") if name != "period"]
    columns += [intervals[:, 0], totals["span_ms"][:, 0] < 0, *(totals["span_ms"].T * has_price_change)]
    # Beside token sums, the cost is a factor on them.
    ratios = np.where(np.isnan(totals["output_tokens"]), 0, totals["cost"] / totals["count"]).astype(np.float32)
    columns += [totals["price_factor"].view(np.uint64), ratios.view(np.uint32)]
    keys = np.zeros(len(totals), np.uint64)
    for column in (*columns, sum(np.isnan(totals[name]) << bit for bit, name in enumerate(SUM_FIELDS))):
        keys = extend_keys(keys, np.asarray(column))
    # The order does not depend on the table, so that an unchanged log gives the same bytes again.
    order = np.lexsort((period_indices, keys))
    firsts = np.flatnonzero(
        (np.diff(keys[order], prepend=np.uint64(0)) != 0) | (np.diff(period_indices[order], prepend=-1) != 0)
    )
    sums = totals[order[firsts]]
    for name in ("count", *SUM_FIELDS):
        sums[name] = np.add.reduceat(totals[name][order], firsts)
    sums["period"] = np.minimum.reduceat(totals["period"][order], firsts)
    sums["last_period"] = np.maximum.reduceat(totals["last_period"][order], firsts)
    first_ms, last_ms = (function.reduceat(totals["span_ms"][order], firsts) for function in (np.minimum, np.maximum))
    sums["has_several_spans"] = np.logical_or.reduceat(totals["has_several_spans"][order], firsts)
    sums["has_several_spans"] |= (first_ms != last_ms).any(axis=1)
    sums["span_ms"] = np.column_stack([first_ms[:, 0], last_ms[:, 1]])
    return np.asarray(sums)
