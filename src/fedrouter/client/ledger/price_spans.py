"""What the ledger records of the price that each row paid, and how a price that is entered later scales a cell.

The operator sets the prices. So a later price sees only an evaluation's `span_ms`, which many rows share, and it can
only scale a whole cell. See journal/row-periods.md.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedrouter.client.ledger.state import DATED_BIT, UNVERIFIED_PRICE_BIT, Ledger, is_feedback_only
from fedrouter.formats.federation import MIN_CELL_SIZE, ModelSpec
from fedrouter.numerics.arrays import Array

# The price interval and the span of a row that names its own price factor. It precedes every price change.
STATED = -1
# The new rows of a pass are cut, by time, into slices of equal size. The rows of a slice share a span.
_MIN_SLICE_SIZE, _MAX_SLICE_COUNT = 32, 256
# The ends of a span are rounded inward to at least this many steps, because each is the time of one row.
_SPAN_STEP_COUNT = 16
# A logged cost over its frozen one is a price factor if it equals that up to the rounding of float32.
_FACTOR_TOLERANCE = 1e-5


class CellPrices(NamedTuple):
    """Per cell, under today's price history."""

    scales: Array  # The factor on its frozen cost, which is 1 unless a price of its time has been entered since.
    is_uncertain: Array  # Such a price has changed within a member's span.
    spans_ms: Array  # [n, 2]; covers the members' spans.


def record_spans(ledger: Ledger, first_evaluation: int, now_ms: int) -> None:
    """Set `span_ms` of the evaluations from `first_evaluation` on, which were first read at `now_ms`."""
    evaluations = ledger.evaluations.values[first_evaluation:]
    has_time, times_ms = _has_own_time(evaluations), evaluations["time_ms"].copy()
    if (count := np.count_nonzero(has_time)) >= MIN_CELL_SIZE:
        order = np.flatnonzero(has_time)[np.argsort(times_ms[has_time], kind="stable")]
        bounds = np.linspace(0, count, 1 + np.clip(count // _MIN_SLICE_SIZE, 1, _MAX_SLICE_COUNT)).astype(np.intp)
        spans_ms = _round_spans(times_ms[order[bounds[:-1]]], times_ms[order[bounds[1:] - 1]])
        # Without gaps, so that rounding hides no price change.
        spans_ms[:-1, 1] = spans_ms[1:, 0]
        evaluations["span_ms"][order] = spans_ms.repeat(np.diff(bounds), axis=0)
    else:
        times_ms[has_time], has_time = now_ms, np.zeros_like(has_time)
    # Any other row was logged since the release before the pass that first read it. The uploads show both times.
    release_times_ms = np.array([release.time_ms for release in ledger.header.releases if release.kind != "erasure"])
    ends_ms = times_ms[~has_time]
    starts_ms, counts = ends_ms.copy(), np.searchsorted(release_times_ms, ends_ms)
    starts_ms[counts > 0] = release_times_ms[counts[counts > 0] - 1]
    evaluations["span_ms"][~has_time] = np.column_stack([starts_ms, ends_ms])


def get_time_ranges(evaluations: Array, members: Array) -> Array:
    """Return [2, n]: the earliest and the latest time that the first row of each of `members` can have."""
    records = evaluations.take(members)
    return np.where(_has_own_time(records), records["time_ms"], records["span_ms"].T)


def freeze_prices(evaluations: Array, members: Array, model: ModelSpec, intervals: Array) -> Array:
    """Confine the spans of `members` to their first and last price `intervals` [2, n]. Return the last one's factor."""
    bounds_ms, (first, last) = np.array([0, *_list_change_times(model), 2**62]), intervals
    min_times_ms, max_times_ms = bounds_ms[first], bounds_ms[last + 1] - 1
    for times_ms in evaluations["span_ms"].T:
        times_ms[members] = np.clip(times_ms[members], min_times_ms, max_times_ms)
    evaluations["price_factor"][members] = factors = np.array(model.list_paid_factors())[last]
    return np.asarray(factors)


def verify_price_factors(ledger: Ledger, pool: Sequence[ModelSpec]) -> None:
    """Complete the prices of the evaluations that a ledger before version 7 has frozen.

    It recorded one factor per cell, or none. But a logged cost over its frozen one is the factor that was applied.
    """
    evaluations = ledger.evaluations.values
    members = np.flatnonzero(evaluations["label_kinds"] & UNVERIFIED_PRICE_BIT)
    for model, rows in select_by_model(ledger, pool, evaluations["model"][members]):
        indices, factors = members[rows], np.array(model.list_paid_factors())
        records, intervals = evaluations[indices], find_price_intervals(model, get_time_ranges(evaluations, indices))
        is_logged = np.isnan(records["output_tokens"]) & (records["cost"] > 0) & ~is_feedback_only(records)
        applied = np.divide(records["frozen_logged_cost"], records["cost"], np.full(len(rows), np.nan), where=is_logged)
        for factor in factors:
            records["price_factor"][np.isclose(applied, factor, _FACTOR_TOLERANCE, 0)] = factor
        # The firm has computed such a cost again at the latest price.
        is_moved = (records["price_factor"] == factors[-1]) & (factors[-1] not in factors[:-1])
        intervals[:, is_moved & (intervals[1] < len(factors) - 1)] = len(factors) - 1
        own_factors = freeze_prices(evaluations, indices, model, intervals)
        is_recorded = ~np.isnan(records["price_factor"])
        evaluations["price_factor"][indices] = np.where(is_recorded, records["price_factor"], own_factors)
        evaluations["label_kinds"][indices] &= ~np.uint32(UNVERIFIED_PRICE_BIT)


def compute_cell_prices(ledger: Ledger, pool: Sequence[ModelSpec]) -> CellPrices:
    """Within a span, the rows are taken to be evenly spread. Their own times would show in the scale."""
    evaluations, cell_count = ledger.evaluations.values, ledger.cells.count
    members = np.flatnonzero(evaluations["row_count"] > 0)
    cells, models = evaluations["cell"][members].astype(np.intp), evaluations["model"][members]
    starts_ms, ends_ms = (times_ms[members] for times_ms in evaluations["span_ms"].T)
    spans_ms = np.array([[2**62], [STATED]]).repeat(cell_count, axis=1)
    np.minimum.at(spans_ms[0], cells, starts_ms)
    np.maximum.at(spans_ms[1], cells, ends_ms)
    excesses, is_uncertain = np.zeros(len(members)), np.zeros(len(members), np.bool_)
    frozen_factors = evaluations["price_factor"][members]
    # A cell of another model has paid the only price there is, unless a price change has been removed since.
    moved_names = {ledger.header.models[index] for index in np.unique(models[frozen_factors != 1])}
    repriced_pool = [model for model in pool if model.price_changes or model.name in moved_names]
    for model, rows in select_by_model(ledger, repriced_pool, models):
        factors, (first, last) = (
            np.array(model.list_paid_factors()),
            find_price_intervals(model, np.stack([starts_ms[rows], ends_ms[rows]])),
        )
        mean_factors, split = factors[first], rows[first < last]
        durations_ms = ends_ms[split, None] + 1 - starts_ms[split, None]
        late_shares = np.clip((ends_ms[split, None] + 1 - _list_change_times(model)) / durations_ms, 0, 1)
        mean_factors[first < last] = -np.diff(late_shares, prepend=1, append=0) @ factors
        excesses[rows] = mean_factors / frozen_factors[rows] - 1
        is_uncertain[split] = excesses[split] != 0
    mean_excesses = np.bincount(cells, excesses, cell_count) / np.maximum(np.bincount(cells, minlength=cell_count), 1)
    return CellPrices(1 / (1 + mean_excesses), np.bincount(cells, is_uncertain, cell_count) > 0, spans_ms.T)


def list_paid_prices(ledger: Ledger, pool: Sequence[ModelSpec], totals: Array) -> list[tuple[str, int, float]]:
    """Return the model, the time and the factor of each price change on which the scales of `totals` depend."""
    return sorted(
        (model.name, change.effective_time_ms, factor)
        for model, rows in select_by_model(ledger, pool, totals["model"])
        for change, factor in zip(model.price_changes, model.list_paid_factors()[1:], strict=True)
        if change.effective_time_ms <= totals["span_ms"][rows, 1].max()
    )


def select_by_model(ledger: Ledger, pool: Sequence[ModelSpec], models: Array) -> Iterator[tuple[ModelSpec, Array]]:
    """Yield each model of `pool` that occurs in the ledger's model indices `models`, with its positions there."""
    if not pool:
        return
    specs, order = {model.name: model for model in pool}, np.argsort(models, kind="stable")
    ends = np.cumsum(np.bincount(models, minlength=len(ledger.header.models)))
    for name, rows in zip(ledger.header.models, np.split(order, ends), strict=False):
        if name in specs and len(rows):
            yield specs[name], rows


def find_price_intervals(model: ModelSpec, times_ms: Array) -> Array:
    """Return the number of price changes up to each time."""
    return np.searchsorted(_list_change_times(model), times_ms, "right")


def _has_own_time(evaluations: Array) -> Array:
    """A routed row without a timestamp has the time of its table."""
    return np.asarray((evaluations["label_kinds"] & DATED_BIT > 0) | (evaluations["is_routed"] > 0))


def _round_spans(starts_ms: Array, ends_ms: Array) -> Array:
    steps_ms = 1 << np.log2(np.maximum((ends_ms - starts_ms) // _SPAN_STEP_COUNT, 1)).astype(np.int64)
    return np.column_stack([starts_ms + -starts_ms % steps_ms, ends_ms - ends_ms % steps_ms])


def _list_change_times(model: ModelSpec) -> Array:
    return np.array([change.effective_time_ms for change in model.price_changes], np.int64)
