"""Replaces the values of frozen cells whose rows were edited, if the old and new sums together reveal no row."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.cells import CurrentValues
from fedrouter.client.ledger.state import Ledger
from fedrouter.numerics.arrays import Array

# Smaller differences are rounding by another export format, not edits.
_QUALITY_TOLERANCE = 0.006
_RELATIVE_COST_TOLERANCE = 0.02
_ABSOLUTE_COST_TOLERANCE = 1e-6
_RATIO_TOLERANCE = 1e-3
_QUALITY_FIELD, _COST_FIELD = 1, 2


def apply_corrections(ledger: Ledger, values: CurrentValues, min_size: int) -> NDArray[np.bool_]:
    """Replace the values of the cells that may be corrected. Return which evaluations still differ from the log."""
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    # A mean over another number of rows is the effect of repeats or rotation, and is no edit.
    is_comparable = (evaluations["row_count"] > 0) & (evaluations["row_count"] == values.row_counts)
    # A token count is set once. Its cell has no net cost before every member has one.
    is_unset = is_comparable & np.isnan(evaluations["input_tokens"])
    evaluations["input_tokens"][is_unset] = values.input_tokens[is_unset]
    is_different = np.zeros(len(evaluations), np.bool_)
    for field, name, tolerance in (
        (_QUALITY_FIELD, "quality", _QUALITY_TOLERANCE),
        (_COST_FIELD, "cost", _ABSOLUTE_COST_TOLERANCE + _RELATIVE_COST_TOLERANCE * evaluations["cost"]),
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
        is_safe, is_proportional = _classify_corrections(old_values, new_values, sizes, min_size)
        # A second correction could revert all but one value of the first. A common factor reveals nothing new.
        is_first = (cells["corrected_fields"][candidates] & field) == 0
        is_accepted = is_proportional | (is_safe & is_first)
        cells["corrected_fields"][candidates[is_accepted & ~is_proportional]] |= field
        is_replaced = np.repeat(is_accepted, sizes)
        evaluations[name][members[is_replaced]] = new_values[is_replaced]
        is_edited[members[is_replaced]] = False
        is_different |= is_edited
    return is_different


def _classify_corrections(old_values: Array, new_values: Array, sizes: Array, min_size: int) -> tuple[Array, Array]:
    """Return, per cell, whether new sum - ratio * old sum isolates no fewer than `min_size` values, and whether all
    values changed by one ratio.

    If 5 of 6 costs are divided by 100, the two sums are two equations that give the sixth cost.
    """
    is_safe, is_proportional = np.ones(len(sizes), np.bool_), np.zeros(len(sizes), np.bool_)
    starts, member_cells = np.cumsum(sizes) - sizes, np.repeat(np.arange(len(sizes)), sizes)
    for position in range(sizes.max(initial=0)):
        references = starts + np.minimum(position, sizes - 1)
        has_ratio = (old_values[references] > 0) & (new_values[references] > 0)
        ratios = new_values[references] / np.where(has_ratio, old_values[references], 1)
        is_other = np.abs(new_values - ratios[member_cells] * old_values) > _RATIO_TOLERANCE * new_values
        other_counts = np.bincount(member_cells, is_other)
        is_proportional |= has_ratio & (other_counts == 0)
        # Any single value has some ratio, but an observer cannot know it.
        is_shared = has_ratio & ((other_counts < sizes - 1) | (ratios == 1))
        is_safe &= ~(is_shared & (other_counts > 0) & (other_counts < min_size))
    return is_safe, is_proportional
