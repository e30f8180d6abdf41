"""Replaces the values of frozen cells whose rows were edited, if the old and new sums together reveal no row."""

import itertools

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.cells import CurrentValues
from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.formats.federation import MIN_CELL_SIZE
from fedrouter.numerics.arrays import Array

# Smaller differences are rounding by another export format, not edits.
_QUALITY_TOLERANCE = 0.006
_RELATIVE_COST_TOLERANCE = 0.02
_ABSOLUTE_COST_TOLERANCE = 1e-6
_RATIO_TOLERANCE = 1e-3
_FLOAT32_TOLERANCE = 3e-7
# The median of ratios that differ is rounded, because it is the ratio of one row.
_RATIO_DIGIT_COUNT = 3
_QUALITY_FIELD, _COST_FIELD = 1, 2
ALL_FIELDS = _QUALITY_FIELD | _COST_FIELD


def compare_logged_values(evaluations: Array, others: Array) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which pairs of evaluations have the same logged score, and the same logged cost, up to rounding."""
    costs = others["logged_cost"]
    cost_tolerances = np.maximum(_ABSOLUTE_COST_TOLERANCE, _RELATIVE_COST_TOLERANCE * costs)
    has_same_score = np.abs(evaluations["logged_quality"] - others["logged_quality"]) <= _QUALITY_TOLERANCE
    return has_same_score, np.abs(evaluations["logged_cost"] - costs) <= cost_tolerances


def mark_reweighted_cells(ledger: Ledger, change_counts: Array) -> None:
    """Allow only a common ratio, from now on, for the costs of each cell that spans a price change."""
    if not change_counts.any():
        return
    member_cells, cells = ledger.evaluations.values["cell"], ledger.cells.values
    # The spare last entry is for NO_INDEX.
    cell_change_counts = np.zeros(len(cells) + 1, change_counts.dtype)
    cell_change_counts[member_cells] = change_counts
    is_different = (cell_change_counts[member_cells] != change_counts) & (member_cells != NO_INDEX)
    cells["corrected_fields"][member_cells[is_different]] |= _COST_FIELD


def apply_corrections(ledger: Ledger, values: CurrentValues, price_factors: Array, min_size: int) -> NDArray[np.bool_]:
    """Replace the values of the cells that may be corrected. Return which evaluations still differ from the log."""
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    # A mean over another number of rows is the effect of repeats or rotation, and is no edit.
    is_comparable = (evaluations["row_count"] > 0) & (evaluations["row_count"] == values.row_counts)
    # A token count is set once. Its cell has no net cost before every member has one.
    is_unset = is_comparable & np.isnan(evaluations["input_tokens"])
    evaluations["input_tokens"][is_unset] = values.input_tokens[is_unset]
    is_different = np.zeros(len(evaluations), np.bool_)
    # With a sum of the two, a price change would retire a cell exactly if its median cost exceeded a chosen value.
    cost_tolerances = np.maximum(
        _ABSOLUTE_COST_TOLERANCE / price_factors, _RELATIVE_COST_TOLERANCE * evaluations["cost"]
    )
    for field, name, tolerance in (
        (_QUALITY_FIELD, "quality", _QUALITY_TOLERANCE),
        (_COST_FIELD, "cost", cost_tolerances),
    ):
        is_edited = is_comparable & (np.abs(getattr(values, name) - evaluations[name]) > tolerance)
        if not is_edited.any():
            continue
        # The spare last entry is for NO_INDEX.
        is_candidate = np.bincount(evaluations["cell"][is_edited], minlength=len(cells) + 1) >= min_size
        members = np.flatnonzero(is_candidate[evaluations["cell"]] & (evaluations["row_count"] > 0))
        members = members[np.argsort(evaluations["cell"][members], kind="stable")]
        candidates = np.flatnonzero(is_candidate)
        sizes = cells["size"][candidates]
        old_values = evaluations[name][members]
        new_values = np.where(is_edited[members], getattr(values, name)[members], old_values)
        ratios = _find_common_ratios(old_values, new_values, sizes)
        is_proportional = ratios > 0
        # With the exact new values, new sum - ratio * old sum would hold only those that deviate from the ratio.
        is_scaled = is_proportional.repeat(sizes)
        new_values[is_scaled] = (old_values * ratios.repeat(sizes))[is_scaled]
        is_safe = ~is_proportional
        is_safe[is_safe.copy()] = ~_has_partial_rule(old_values[~is_scaled], new_values[~is_scaled], sizes[is_safe])
        # A second correction could revert all but one value of the first. A common factor reveals nothing new.
        is_first = (cells["corrected_fields"][candidates] & field) == 0
        is_accepted = is_proportional | (is_safe & is_first)
        cells["corrected_fields"][candidates[is_accepted & ~is_proportional]] |= field
        is_replaced = np.repeat(is_accepted, sizes)
        evaluations[name][members[is_replaced]] = new_values[is_replaced]
        is_edited[members[is_replaced]] = False
        is_different |= is_edited
    return is_different


def _find_common_ratios(old_values: Array, new_values: Array, sizes: Array) -> Array:
    """Return, per cell, the median ratio if all values changed by about that ratio, or else 0."""
    starts, member_cells = np.cumsum(sizes) - sizes, np.repeat(np.arange(len(sizes)), sizes)
    ratios = new_values / np.where(old_values > 0, old_values.astype(np.float64), np.nan)
    middles = starts + np.bincount(member_cells[old_values > 0], minlength=len(sizes)) // 2
    medians = np.nan_to_num(ratios[np.lexsort((ratios, member_cells))[middles]])
    deviations = np.abs(new_values - medians[member_cells] * old_values)
    is_inexact, is_different = (
        np.bincount(member_cells, deviations > tolerance * new_values) > 0
        for tolerance in (_FLOAT32_TOLERANCE, _RATIO_TOLERANCE)
    )
    steps = 10.0 ** (np.floor(np.log10(np.where(medians > 0, medians, 1))) + 1 - _RATIO_DIGIT_COUNT)
    return np.select([is_different, is_inexact], [0, np.rint(medians / steps) * steps], medians)


def _has_partial_rule(old_values: Array, new_values: Array, sizes: Array) -> NDArray[np.bool_]:
    """Return the cells in which several edited values, but not all values, follow one linear function.

    If 5 of 6 costs are divided by 100, or 5 of 6 scores move to another scale, the two sums give the sixth. Any one
    value has a ratio, and any two lie on a line, but an observer cannot know those.
    """
    (has_rule, has_common_rule), is_edited = np.zeros((2, len(sizes)), np.bool_), new_values != old_values
    starts, member_cells = np.cumsum(sizes) - sizes, np.repeat(np.arange(len(sizes)), sizes)
    tolerances = _RATIO_TOLERANCE * np.maximum(new_values, _RATIO_TOLERANCE * old_values)
    for position, step in itertools.product(range(sizes.max(initial=0)), range(MIN_CELL_SIZE)):
        first, second = starts + position % sizes, starts + (position + step) % sizes
        # At step 0, the line passes through the origin.
        old_spans, new_spans = (values[first] - bool(step) * values[second] for values in (old_values, new_values))
        slopes = new_spans / np.where(old_spans == 0, np.nan, old_spans.astype(np.float64))
        intercepts = new_values[first] - slopes * old_values[first]
        is_on_line = np.abs(new_values - slopes[member_cells] * old_values - intercepts[member_cells]) <= tolerances
        has_rule |= np.bincount(member_cells, is_on_line & is_edited) > 1 + bool(step)
        has_common_rule |= np.bincount(member_cells, is_on_line) == sizes
    return np.asarray(has_rule & ~has_common_rule)
