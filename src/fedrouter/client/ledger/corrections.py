"""Replaces the values of frozen cells whose rows were edited, if the old and new sums together reveal no row."""

import itertools

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.cells import CurrentValues
from fedrouter.client.ledger.dominance import find_dominant_members
from fedrouter.client.ledger.state import NO_INDEX, UNKNOWN_ROW_COUNT, Ledger
from fedrouter.formats.federation import MIN_CELL_SIZE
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
# A cell is left out if its common ratio would misstate a member's cost by more than this factor.
_MAX_FACTOR_ERROR = 1.5
# Likewise if it is not scaled, and new price factors change its mean log cost by more than this.
_MAX_UNSCALED_ERROR = 0.05
# The median or mean of ratios that differ is rounded, because its further digits would show single rows.
_RATIO_DIGIT_COUNT = 3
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


def mark_reweighted_cells(ledger: Ledger, change_counts: Array) -> None:
    """Allow only a common ratio, from now on, for the costs of each cell that spans a price change.

    A firm is likely to correct the costs on one side of that change, by a factor that the operator knows.
    """
    if not change_counts.any():
        return
    member_cells, cells = ledger.evaluations.values["cell"], ledger.cells.values
    # The spare last entry is for NO_INDEX.
    cell_change_counts = np.zeros(len(cells) + 1, change_counts.dtype)
    cell_change_counts[member_cells] = change_counts
    is_different = (cell_change_counts[member_cells] != change_counts) & (member_cells != NO_INDEX)
    cells["corrected_fields"][member_cells[is_different]] |= _COST_FIELD


def apply_corrections(
    ledger: Ledger, values: CurrentValues, has_price_change: Array, mix_ratios: Array, min_size: int
) -> NDArray[np.bool_]:
    """Replace the values of the cells that may be corrected. Return which evaluations still differ from the log.

    `has_price_change` marks the evaluations whose time is after a change of their model's price.
    """
    evaluations = ledger.evaluations.values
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
        _set_frozen_logged_costs(ledger, values, is_unset, has_price_change, min_size)
    # A logged cost that follows a new price factor is neither an edit nor a reason to scale its cell.
    follows_factor, follows_unclipped_factor = (
        np.abs(costs - evaluations["cost"]) <= _RELATIVE_COST_TOLERANCE * evaluations["cost"]
        for costs in (values.cost, values.unclipped_cost)
    )
    is_edited = is_comparable & (np.abs(logged_costs - frozen_costs) > _compute_cost_tolerances(frozen_costs))
    if (is_rescaled := is_comparable & (evaluations["frozen_mix_ratio"] != mix_ratios)).any():
        follows_unclipped_factor |= _find_recomputed_costs(evaluations, values.unclipped_cost, is_rescaled, is_edited)
    is_repriced = is_edited & (follows_factor | follows_unclipped_factor)
    frozen_costs[is_repriced], is_edited[is_repriced] = logged_costs[is_repriced], False
    is_in_repriced_cell = np.isin(evaluations["cell"], evaluations["cell"][is_repriced])
    evaluations["frozen_mix_ratio"][is_in_repriced_cell] = mix_ratios[is_in_repriced_cell]
    current_costs = np.where(follows_unclipped_factor, values.unclipped_cost, values.cost)
    mix_changes = evaluations["frozen_mix_ratio"] / mix_ratios
    is_different = _follow_price_factors(ledger, current_costs * mix_changes, is_comparable)
    # An edited cost keeps its price factor. The operator knows the factors, so new ones would give a new equation.
    edited_costs = np.divide(
        evaluations["cost"] * logged_costs.astype(np.float64),
        frozen_costs,
        values.cost.astype(np.float64),
        where=frozen_costs > 0,
    ).astype(np.float32)
    is_corrected = _correct_cells(ledger, "cost", edited_costs, is_edited, min_size)
    frozen_costs[is_corrected] = logged_costs[is_corrected]
    is_different |= is_edited & ~is_corrected
    is_edited = is_comparable & (np.abs(values.quality - evaluations["quality"]) > _QUALITY_TOLERANCE)
    is_different |= is_edited & ~_correct_cells(ledger, "quality", values.quality, is_edited, min_size)
    return is_different


def _find_recomputed_costs(evaluations: Array, costs: Array, is_rescaled: Array, is_edited: Array) -> Array:
    """Return the members of cells that were scaled for a backdated list price, which the logged costs now follow.

    Their current `costs` differ from the frozen ones by that scale alone.
    """
    members = np.flatnonzero(is_rescaled & (costs > 0) & (evaluations["cost"] > 0))
    indices = np.unique(evaluations["cell"][members], return_inverse=True)[1]
    costs, frozen_costs = costs[members], evaluations["cost"][members]
    scales = np.bincount(indices, frozen_costs) / np.bincount(indices, costs)
    logged_costs, errors = evaluations["logged_cost"][members], np.abs(costs * scales[indices] / frozen_costs - 1)
    is_near = errors <= _RELATIVE_COST_TOLERANCE + _compute_rounding_errors(logged_costs) / logged_costs
    is_recomputed, sizes = np.zeros_like(is_edited), np.bincount(indices)
    is_recomputed[members] = is_near & (2 * np.bincount(indices, is_near & is_edited[members]) > sizes)[indices]
    return is_recomputed


def _compute_rounding_errors(values: Array) -> NDArray[np.float64]:
    """Return just under the unit of the last nonzero decimal digit of each float32 value >= 0. That of 0 is 1."""
    values = values.astype(np.float64)
    steps = 10.0 ** np.floor(np.log10(np.where(values > 0, values, 1) * (1 + _FLOAT32_EPSILON)))
    for _ in range(_FLOAT32_DIGIT_COUNT):
        steps[np.abs(np.rint(values / steps) * steps - values) > _FLOAT32_EPSILON * values] /= 10
    return np.asarray(_MAX_STEP_SHARE * steps)


def _compute_cost_tolerances(costs: Array, relative_tolerance: float = _RELATIVE_COST_TOLERANCE) -> Array:
    return np.asarray(np.maximum(_ABSOLUTE_COST_TOLERANCE, relative_tolerance * costs))


def _set_frozen_logged_costs(
    ledger: Ledger, values: CurrentValues, is_unset: Array, has_price_change: Array, min_size: int
) -> None:
    """Fill the field for a ledger before version 3, in which an edit and another price factor look alike.

    The current cost is right in both cases, so a cell takes it if that is safe. Any other cell follows its factors.
    """
    evaluations = ledger.evaluations.values
    costs, logged_costs = evaluations["cost"], evaluations["logged_cost"]
    # A cost that was frozen without a factor and still equals the logged one was not edited.
    is_edited = is_unset & (logged_costs != costs) & (np.abs(values.cost - costs) > _compute_cost_tolerances(costs))
    _correct_cells(ledger, "cost", values.cost, is_edited, min_size)
    has_price_factor = has_price_change | (values.cost != logged_costs)
    evaluations["frozen_logged_cost"][is_unset] = np.where(has_price_factor, logged_costs, costs)[is_unset]


def _correct_cells(ledger: Ledger, name: str, current_values: Array, is_edited: Array, min_size: int) -> Array:
    """Set the field `name` of the edited evaluations whose cells may be corrected, and return which those are."""
    evaluations, cells, field = ledger.evaluations.values, ledger.cells.values, _FIELDS_BY_NAME[name]
    is_corrected = np.zeros_like(is_edited)
    if not is_edited.any():
        return is_corrected
    # The spare last entry is for NO_INDEX.
    is_candidate = np.bincount(evaluations["cell"][is_edited], minlength=len(cells) + 1) >= min_size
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


def _follow_price_factors(ledger: Ledger, current_costs: Array, is_comparable: Array) -> NDArray[np.bool_]:
    """Scale each cell whose price factors have changed by one ratio. Return the members of those that no ratio fits."""
    evaluations, cell_sizes = ledger.evaluations.values, ledger.cells.values["size"]
    members = np.flatnonzero(is_comparable & (evaluations["cost"] > 0) & (evaluations["logged_cost"] > 0))
    ratios = current_costs[members].astype(np.float64) * evaluations["frozen_logged_cost"][members]
    ratios /= evaluations["cost"][members].astype(np.float64) * evaluations["logged_cost"][members]
    member_cells = evaluations["cell"][members]
    has_new_factor = np.abs(ratios - 1) > _RELATIVE_COST_TOLERANCE
    changed_counts = np.bincount(member_cells, has_new_factor, len(cell_sizes))
    # The spare last entries are for NO_INDEX.
    is_changed, cell_ratios = np.append(2 * changed_counts > cell_sizes, False), np.ones(len(cell_sizes) + 1)
    # The ratio of a cell with few changed members would show those rows, so such a cell is never scaled.
    member_errors = has_new_factor * np.log(current_costs[members] / evaluations["cost"][members])
    errors = np.bincount(member_cells, member_errors, len(cell_sizes))
    is_misfit = np.append(np.abs(errors) > _MAX_UNSCALED_ERROR * cell_sizes, False) & ~is_changed
    if not is_changed.any():
        return np.asarray(is_misfit[evaluations["cell"]])
    ratios, member_cells = ratios[is_changed[member_cells]], member_cells[is_changed[member_cells]]
    # The median would be the ratio of one row, and show that row's share of output tokens.
    indices = np.cumsum(is_changed)[member_cells] - 1
    means = np.exp(np.bincount(indices, np.log(ratios)) / np.bincount(indices))
    is_inexact = np.bincount(indices, np.abs(ratios - means[indices]) > _FLOAT32_TOLERANCE * ratios) > 0
    cell_ratios[is_changed] = np.where(is_inexact, _round_ratios(means), means)
    is_misfit[member_cells[np.abs(np.log(ratios / cell_ratios[member_cells])) > np.log(_MAX_FACTOR_ERROR)]] = True
    # Scaling again by the remainder of the rounding would show further digits of the mean ratio.
    is_unscaled = is_misfit | (np.abs(cell_ratios - 1) <= _RELATIVE_COST_TOLERANCE)
    evaluations["cost"] *= np.where(is_unscaled, 1, cell_ratios)[evaluations["cell"]]
    return np.asarray(is_misfit[evaluations["cell"]])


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
    return np.where(is_inexact, _round_ratios(medians), medians), ~is_different & (medians > 0)


def _round_ratios(ratios: Array) -> Array:
    steps = 10.0 ** (np.floor(np.log10(np.where(ratios > 0, ratios, 1))) + 1 - _RATIO_DIGIT_COUNT)
    return np.asarray(np.rint(ratios / steps) * steps)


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
