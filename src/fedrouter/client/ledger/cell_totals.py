"""Adds up the released cells that every later release treats alike, so that a round need not read them."""

from collections.abc import Sequence

import numpy as np

from fedrouter.client.ledger.price_spans import find_price_intervals, select_by_model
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
    period_indices, intervals = starts.searchsorted(totals["period"], "right"), np.zeros(len(totals), np.int64)
    for model, rows in select_by_model(ledger, pool, totals["model"]):
        intervals[rows] = find_price_intervals(model, totals["span_ms"][rows, 0])
    if (starts.searchsorted(totals["last_period"], "right") != period_indices).any():
        ledger.require_all_records("a table has a new boundary between earlier periods")
    columns = [totals[name] for name in KEY_FIELDS if name != "period"]
    columns += [totals[name] for name in ("zero_cost_kinds", "is_rescaled", "is_uncertain")]
    columns += [intervals, totals["span_ms"][:, 0] < 0]
    # Beside token sums, the cost is a factor on them.
    ratios = np.where(np.isnan(totals["output_tokens"]), 0, totals["cost"] / totals["count"]).astype(np.float32)
    columns += [ratios.view(np.uint32)]
    keys = np.zeros(len(totals), np.uint64)
    for column in (*columns, sum(np.isnan(totals[name]) << bit for bit, name in enumerate(SUM_FIELDS))):
        keys = extend_keys(keys, np.asarray(column))
    # The order does not depend on the table, so that an unchanged log gives the same bytes again.
    order = np.lexsort((period_indices, keys))
    firsts = np.flatnonzero(
        (np.diff(keys[order], prepend=np.uint64(0)) != 0) | (np.diff(period_indices[order], prepend=-1) != 0)
    )
    sums = totals.take(order[firsts])
    for name in ("count", *SUM_FIELDS):
        sums[name] = np.add.reduceat(totals[name][order], firsts)
    sums["period"] = np.minimum.reduceat(totals["period"][order], firsts)
    sums["last_period"] = np.maximum.reduceat(totals["last_period"][order], firsts)
    for end, function in enumerate((np.minimum, np.maximum)):
        sums["span_ms"][:, end] = function.reduceat(totals["span_ms"][order, end], firsts)
    return np.asarray(sums)
