"""Replaces the values of frozen cells whose rows were edited, if the old and new sums together reveal no row."""

import itertools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.near_copies import CELL_START
from fedrouter.client.ledger.cell_costs import round_ratios
from fedrouter.client.ledger.cells import CurrentValues, compare_queries, compute_cluster_copy_distances
from fedrouter.client.ledger.dominance import find_dominant_members
from fedrouter.client.ledger.price_spans import find_price_intervals, select_by_model
from fedrouter.client.ledger.state import UNKNOWN_ROW_COUNT, Ledger
from fedrouter.formats.federation import MIN_CELL_SIZE, ModelSpec
from fedrouter.numerics.arrays import Array

# Smaller differences are rounding by another export format, not edits.
_QUALITY_TOLERANCE = 0.006
_RELATIVE_COST_TOLERANCE = 0.02
_ABSOLUTE_COST_TOLERANCE = 1e-6
_RATIO_TOLERANCE = 1e-3
_FLOAT32_TOLERANCE = 5e-7
_FLOAT32_DIGIT_COUNT, _FLOAT32_EPSILON = 6, 1e-7
# A truncated value moves by less than one step. Two different values of one precision differ by a whole step.
_MAX_STEP_SHARE = 0.99
# Rounding moves a rescaled value by up to this share of the largest edited value of its cell, or by its last digit.
_ROUNDING_TOLERANCE = 0.02
_QUALITY_FIELD, _COST_FIELD = 1, 2
_FIELDS_BY_NAME = {"quality": _QUALITY_FIELD, "cost": _COST_FIELD}
ALL_FIELDS = _QUALITY_FIELD | _COST_FIELD


def compare_logged_values(
    evaluations: Array, others: Array, relative_cost_tolerance: float = _RELATIVE_COST_TOLERANCE
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which pairs of evaluations have the same logged score, and the same logged cost, up to rounding."""
    costs = others["logged_cost"]
    cost_tolerances = _compute_cost_tolerances(costs, relative_cost_tolerance)
    has_same_score = np.abs(evaluations["logged_quality"] - others["logged_quality"]) <= _QUALITY_TOLERANCE
    return has_same_score, np.abs(evaluations["logged_cost"] - costs) <= cost_tolerances


def apply_corrections(
    ledger: Ledger, values: CurrentValues, pool: Sequence[ModelSpec], min_size: int
) -> NDArray[np.bool_]:
    """Replace the values of the cells that may be corrected. Return which evaluations still differ from the log."""
    evaluations = ledger.evaluations.values
    if not ledger.cells.count:
        return np.zeros(len(evaluations), np.bool_)
    is_unset = (evaluations["row_count"] == UNKNOWN_ROW_COUNT) & (values.row_counts > 0)
    # Several rows with another mean score may include new repeats.
    is_unset &= (values.row_counts == 1) | (np.abs(values.quality - evaluations["quality"]) <= _QUALITY_TOLERANCE)
    evaluations["row_count"][is_unset] = np.minimum(values.row_counts[is_unset], UNKNOWN_ROW_COUNT - 1)
    # A mean over another number of rows is the effect of repeats or rotation, and is no edit.
    is_comparable = (evaluations["row_count"] > 0) & (evaluations["row_count"] == values.row_counts)
    # A token count is set once. Its cell has no net cost before every member has one.
    is_unset = is_comparable & np.isnan(evaluations["input_tokens"])
    evaluations["input_tokens"][is_unset] = values.input_tokens[is_unset]
    logged_costs, frozen_costs = evaluations["logged_cost"], evaluations["frozen_logged_cost"]
    if (is_unset := is_comparable & np.isnan(frozen_costs)).any():
        _recover_logged_costs(ledger, pool, np.flatnonzero(is_unset))
    is_edited = is_comparable & (np.abs(logged_costs - frozen_costs) > _compute_cost_tolerances(frozen_costs))
    is_edited &= ~_follow_latest_prices(ledger, pool, is_edited)
    # An edited cost keeps its price factor. The operator knows the factors, so new ones would give a new equation.
    has_dollars = np.isnan(evaluations["output_tokens"])
    edited_costs = np.divide(
        evaluations["cost"] * logged_costs.astype(np.float64),
        frozen_costs,
        values.cost.astype(np.float64) * has_dollars,
        where=frozen_costs > 0,
    ).astype(np.float32)
    is_corrected = _correct_cells(ledger, "cost", edited_costs, is_edited, min_size)
    frozen_costs[is_corrected] = logged_costs[is_corrected]
    # Token sums stay right whatever the costs have become.
    is_different: NDArray[np.bool_] = is_edited & ~is_corrected & has_dollars
    is_edited = is_comparable & (np.abs(values.quality - evaluations["quality"]) > _QUALITY_TOLERANCE)
    is_different |= is_edited & ~_correct_cells(ledger, "quality", values.quality, is_edited, min_size)
    return is_different


def _follow_latest_prices(ledger: Ledger, pool: Sequence[ModelSpec], is_edited: Array) -> Array:
    """Move each cell whose logged costs have all followed the latest price to that price, and return its members."""
    evaluations, cells, members = ledger.evaluations.values, ledger.cells.values, np.flatnonzero(is_edited)
    is_moved = np.zeros_like(is_edited)
    for model, rows in select_by_model(ledger, pool, evaluations["model"][members]):
        records, factor = evaluations[members[rows]], model.list_paid_factors()[-1]
        ratios = factor / records["price_factor"]
        follows = np.isclose(
            records["logged_cost"], ratios * records["frozen_logged_cost"], _RELATIVE_COST_TOLERANCE, 0
        )
        follows &= np.bincount(records["cell"], follows)[records["cell"]] == cells["size"][records["cell"]]
        if follows.any() and model.price_changes:
            moved, time_ms = members[rows[follows]], model.price_changes[-1].effective_time_ms
            evaluations["price_factor"][moved], is_moved[moved] = factor, True
            evaluations["span_ms"][moved] = np.maximum(evaluations["span_ms"][moved], time_ms)
    evaluations["frozen_logged_cost"][is_moved] = evaluations["logged_cost"][is_moved]
    return is_moved


def _recover_logged_costs(ledger: Ledger, pool: Sequence[ModelSpec], members: Array) -> None:
    """A ledger before version 3 has only the costs at the registered price."""
    evaluations = ledger.evaluations.values
    for model, rows in select_by_model(ledger, pool, evaluations["model"][members]):
        records = evaluations[members[rows]]
        intervals = find_price_intervals(model, records["time_ms"])
        evaluations["frozen_logged_cost"][members[rows]] = records["cost"] * np.take(
            model.list_paid_factors(), intervals
        )
        # A new price for a part of a cell would pass for an edit, whose weights the operator knows.
        cells, interval_counts = np.unique(np.unique([records["cell"], intervals], axis=1)[0], return_counts=True)
        ledger.cells.values["corrected_fields"][cells[interval_counts > 1]] |= _COST_FIELD


def _compute_rounding_errors(values: Array) -> NDArray[np.float64]:
    """Return just under the unit of the last nonzero decimal digit of each float32 value >= 0. That of 0 is 1."""
    values = values.astype(np.float64)
    steps = 10.0 ** np.floor(np.log10(np.where(values > 0, values, 1) * (1 + _FLOAT32_EPSILON)))
    for _ in range(_FLOAT32_DIGIT_COUNT):
        steps[np.abs(np.rint(values / steps) * steps - values) > _FLOAT32_EPSILON * values] /= 10
    return np.asarray(_MAX_STEP_SHARE * steps)


def _compute_cost_tolerances(costs: Array, relative_tolerance: float = _RELATIVE_COST_TOLERANCE) -> Array:
    return np.asarray(np.maximum(_ABSOLUTE_COST_TOLERANCE, relative_tolerance * costs))


def _correct_cells(ledger: Ledger, name: str, current_values: Array, is_edited: Array, min_size: int) -> Array:
    """Set the field `name` of the edited evaluations whose cells may be corrected, and return which those are."""
    evaluations, cells, field = ledger.evaluations.values, ledger.cells.values, _FIELDS_BY_NAME[name]
    is_corrected = np.zeros_like(is_edited)
    if not is_edited.any():
        return is_corrected
    ledger.require_all_records("a row is edited")
    is_candidate = _find_correctable_cells(ledger, is_edited, min_size)
    members = np.flatnonzero(is_candidate[evaluations["cell"]] & (evaluations["row_count"] > 0))
    members = members[np.argsort(evaluations["cell"][members], kind="stable")]
    candidates = np.flatnonzero(is_candidate)
    sizes = cells["size"][candidates]
    old_values = evaluations[name][members]
    new_values = np.where(is_edited[members], current_values[members], old_values)
    ratios, is_proportional = _find_median_ratios(old_values, new_values, sizes)
    # With the exact new values, new sum - ratio * old sum would hold only those that deviate from the ratio.
    is_scaled = is_proportional.repeat(sizes)
    new_values[is_scaled] = (old_values * ratios.repeat(sizes))[is_scaled]
    is_safe = ~is_proportional
    is_safe[is_safe.copy()] = ~_has_partial_rule(old_values[~is_scaled], new_values[~is_scaled], sizes[is_safe])
    if field == _COST_FIELD:
        member_cells = np.arange(len(sizes)).repeat(sizes)
        is_safe[member_cells[find_dominant_members(new_values, member_cells)]] = False
    # A second correction could revert all but one value of the first. A common factor reveals nothing new.
    is_first = (cells["corrected_fields"][candidates] & field) == 0
    is_accepted = is_proportional | (is_safe & is_first)
    cells["corrected_fields"][candidates[is_accepted & ~is_proportional]] |= field
    is_replaced = np.repeat(is_accepted, sizes)
    evaluations[name][members[is_replaced]] = new_values[is_replaced]
    is_corrected[members] = is_replaced & is_edited[members]
    return is_corrected


def _find_correctable_cells(ledger: Ledger, is_edited: Array, min_size: int) -> NDArray[np.bool_]:
    """Return the cells with `min_size` edited queries that are no near copies, and a spare last entry for NO_INDEX."""
    edited, sizes = ledger.evaluations.values[["query", "cell"]][is_edited], np.append(ledger.cells.values["size"], 0)
    edited_counts = np.bincount(edited["cell"], minlength=len(sizes))
    # The members of a whole cell were compared when it was frozen.
    is_correctable = (edited_counts >= min_size) & (edited_counts == sizes)
    edited = edited[((edited_counts >= min_size) & ~is_correctable)[edited["cell"]]]
    queries, (cells, buckets) = edited["query"].copy(), np.unique(edited["cell"], return_inverse=True)
    max_distances = compute_cluster_copy_distances(ledger)[ledger.get_query_clusters(queries)]
    roles = compare_queries(ledger, queries, buckets.astype(np.int32), max_distances, min_size)
    is_correctable[cells[buckets[roles == CELL_START]]] = True
    return np.asarray(is_correctable)


def _find_median_ratios(old_values: Array, new_values: Array, sizes: Array) -> tuple[Array, NDArray[np.bool_]]:
    """Return, per cell, the median ratio, and whether all values changed by about that ratio."""
    starts, member_cells = np.cumsum(sizes) - sizes, np.repeat(np.arange(len(sizes)), sizes)
    ratios = new_values / np.where(old_values > 0, old_values.astype(np.float64), np.nan)
    middles = starts + np.bincount(member_cells[old_values > 0], minlength=len(sizes)) // 2
    medians = np.nan_to_num(ratios[np.lexsort((ratios, member_cells))[middles]])
    deviations = np.abs(new_values - medians[member_cells] * old_values)
    is_inexact, is_different = (
        np.bincount(member_cells, deviations > tolerance * new_values) > 0
        for tolerance in (_FLOAT32_TOLERANCE, _RATIO_TOLERANCE)
    )
    return np.where(is_inexact, round_ratios(medians), medians), ~is_different & (medians > 0)


def _has_partial_rule(old_values: Array, new_values: Array, sizes: Array) -> NDArray[np.bool_]:
    """Return the cells in which several edited values, but not all values, follow one linear function.

    If 5 of 6 costs are divided by 100, or 5 of 6 scores move to another scale, the two sums give the sixth. Any one
    value has a ratio, and any two lie on a line, but an observer cannot know those. Rounded values are only near the
    line, which counts for MIN_CELL_SIZE of them.
    """
    has_rule, has_common_rule, has_rounded_rule, has_common_rounded_rule = np.zeros((4, len(sizes)), np.bool_)
    is_edited, max_values = new_values != old_values, np.zeros(len(sizes))
    starts, member_cells = np.cumsum(sizes) - sizes, np.repeat(np.arange(len(sizes)), sizes)
    tolerances = _RATIO_TOLERANCE * np.maximum(new_values, _RATIO_TOLERANCE * old_values)
    np.maximum.at(max_values, member_cells[is_edited], new_values[is_edited])
    rounding_errors = np.ones(len(sizes))
    np.minimum.at(rounding_errors, member_cells[is_edited], _compute_rounding_errors(new_values[is_edited]))
    min_errors, max_errors = np.sort([_ROUNDING_TOLERANCE * max_values, rounding_errors], axis=0)[:, member_cells]
    # Any other value kept its exact amount. If it is small, it is near the line without following it.
    may_be_rounded = is_edited | (old_values == 0)
    for position, step in itertools.product(range(sizes.max(initial=0)), range(MIN_CELL_SIZE)):
        first, second = starts + position % sizes, starts + (position + step) % sizes
        # At step 0, the line passes through the origin.
        old_spans, new_spans = (values[first] - bool(step) * values[second] for values in (old_values, new_values))
        slopes = new_spans / np.where(old_spans == 0, np.nan, old_spans.astype(np.float64))
        intercepts = new_values[first] - slopes * old_values[first]
        distances = np.abs(new_values - slopes[member_cells] * old_values - intercepts[member_cells])
        is_on_line = distances <= tolerances
        is_rounded, is_near_line = (may_be_rounded & (distances <= errors) for errors in (min_errors, max_errors))
        has_rule |= np.bincount(member_cells, is_on_line & is_edited) > 1 + bool(step)
        for is_following in (is_on_line, is_rounded):
            has_common_rule |= np.bincount(member_cells, is_following) == sizes
        has_rounded_rule |= np.bincount(member_cells, is_near_line & is_edited) >= MIN_CELL_SIZE
        has_common_rounded_rule |= np.bincount(member_cells, is_near_line) == sizes
    return np.asarray((has_rule | (has_rounded_rule & ~has_common_rounded_rule)) & ~has_common_rule)
